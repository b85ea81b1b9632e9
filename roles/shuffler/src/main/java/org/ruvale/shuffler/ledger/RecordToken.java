package org.ruvale.shuffler.ledger;

import java.nio.ByteBuffer;

/** The keyed hash of a site and a record id. All rows of one record have the same token. */
public record RecordToken(long high, long low) {
  public static RecordToken readToken(ByteBuffer buffer) {
    return new RecordToken(buffer.getLong(), buffer.getLong());
  }

  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(high).putLong(low);
  }
}

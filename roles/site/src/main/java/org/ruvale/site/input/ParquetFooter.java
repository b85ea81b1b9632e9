package org.ruvale.site.input;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;

/** The facts in a Parquet file's footer that DuckDB's column types lack. */
record ParquetFooter(FileMetaData metadata) {
  private static final int MAX_DECIMAL_PRECISION = 38;
  private static final int ARROW_CONTINUATION_MARKER = -1;

  /** Returns the indexes of the columns whose decimals DuckDB would read as inexact doubles. */
  BitSet findWideDecimalColumns() {
    Iterator<SchemaElement> elements = metadata.getSchema().iterator();
    int columnCount = elements.next().getNum_children();
    var columns = new BitSet();
    for (int column = 0; column < columnCount; column++) {
      // The schema is a tree in depth-first order.
      for (int pendingCount = 1; pendingCount > 0; pendingCount--) {
        SchemaElement element = elements.next();
        pendingCount += element.getNum_children();
        if (element.getPrecision() > MAX_DECIMAL_PRECISION) {
          columns.set(column);
        }
      }
    }
    return columns;
  }

  /** Returns the names of the timestamp columns to which the Arrow schema gives no time zone. */
  Set<String> findLocalTimestampColumns() {
    Set<String> names = new HashSet<>();
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      if (entry.getKey().equals("ARROW:schema") && entry.isSetValue()) {
        try {
          addLocalTimestampColumns(parseArrowSchema(entry.getValue()), names);
        } catch (RuntimeException e) {
          throw new InvalidBatchException(1, "malformed Parquet: its ARROW:schema is unreadable");
        }
      }
    }
    return names;
  }

  private static void addLocalTimestampColumns(Schema schema, Set<String> names) {
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Timestamp) {
        String timeZone = ((Timestamp) field.type(new Timestamp())).timezone();
        if (timeZone == null || timeZone.isEmpty()) {
          names.add(field.name());
        }
      }
    }
  }

  /** The message follows its length, and since Arrow 0.15 a marker before that. */
  private static Schema parseArrowSchema(String base64) {
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(base64));
    if (bytes.getInt() == ARROW_CONTINUATION_MARKER) {
      bytes.position(2 * Integer.BYTES);
    }
    return (Schema) Message.getRootAsMessage(bytes).header(new Schema());
  }
}

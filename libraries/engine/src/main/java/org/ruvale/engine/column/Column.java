package org.ruvale.engine.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.sharing.ColumnSharing;

/**
 * A record column that sites share 2-of-2.
 *
 * @param digest of the expression's text; the cache key
 * @param absentParty the operator that receives no share
 */
public record Column(RecordExpression expression, HashCode digest, int absentParty) {
  public static Column create(RecordExpression expression) {
    return new Column(
        expression,
        Hashing.sha256().hashString(expression.text(), UTF_8),
        Peer.PREVIOUS.getIndex(
            ColumnSharing.getSeedOperator(expression.text(), expression.getWidth())));
  }

  public int getPlaneCount() {
    return expression.getWidth();
  }

  /** Returns whether the column is cached at its first use. */
  public boolean isWide() {
    return expression.isWide();
  }
}

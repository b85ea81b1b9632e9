package org.ruvale.engine.schedule;

import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets one query at a time fetch and replicate a column. Later queries wait for it and then use the
 * cache, so after a start or a failover a column crosses the links once.
 */
final class ColumnClaims {
  private final Map<HashCode, Claim> claimsByColumn = new HashMap<>();

  /** One query's columns. It is closed when they are cached, or when the query has failed. */
  final class Claim implements AutoCloseable {
    private final Set<Claim> earlierClaims = new HashSet<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    /** Returns a future that completes when all earlier claims on its columns are closed. */
    CompletableFuture<?> joinEarlierClaims() {
      return CompletableFuture.allOf(
          earlierClaims.stream().map(claim -> claim.closed).toArray(CompletableFuture[]::new));
    }

    @Override
    public void close() {
      synchronized (ColumnClaims.this) {
        claimsByColumn.values().removeIf(this::equals);
      }
      closed.complete(true);
    }
  }

  /** Claims those of {@code columnDigests} that no other query has claimed. */
  synchronized Claim claimColumns(Set<HashCode> columnDigests) {
    Claim claim = new Claim();
    for (HashCode digest : columnDigests) {
      Claim earlierClaim = claimsByColumn.putIfAbsent(digest, claim);
      if (earlierClaim != null) {
        claim.earlierClaims.add(earlierClaim);
      }
    }
    return claim;
  }
}

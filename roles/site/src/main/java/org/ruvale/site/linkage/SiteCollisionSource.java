package org.ruvale.site.linkage;

import java.util.stream.Stream;
import org.ruvale.encoding.CollisionCounter;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.wire.SiteCollisionCounts;

/** Reduces a {@link CollisionCounter} of a site to the counts that the shuffler receives. */
public record SiteCollisionSource(EncodingSettings settings, NameCounts nameCounts) {
  /** Counts {@code identities}, which are those of {@code rowCount} rows. */
  public SiteCollisionCounts countCollisions(Stream<Identity> identities, long rowCount) {
    var collisionCounter = new CollisionCounter(settings, nameCounts);
    identities.forEachOrdered(collisionCounter::addIdentity);
    return SiteCollisionCounts.newBuilder()
        .setRowCount(rowCount)
        .setPersonCount(collisionCounter.getPersonCount())
        .setPersonsWithCollision(collisionCounter.countPersonsWithCollision())
        .setPersonsWithRelative(collisionCounter.countPersonsWithRelative())
        .build();
  }
}

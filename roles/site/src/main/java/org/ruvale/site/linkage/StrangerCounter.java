package org.ruvale.site.linkage;

import java.util.stream.Stream;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.StrangerSurvey;
import org.ruvale.protocol.wire.SiteStrangerCounts;

/** Reduces a {@link StrangerSurvey} of a site to the counts that the shuffler receives. */
public record StrangerCounter(EncodingSettings settings, NameCounts nameCounts) {
  /** Counts {@code identities}, which are those of {@code rowCount} rows. */
  public SiteStrangerCounts countStrangers(Stream<Identity> identities, long rowCount) {
    var survey = new StrangerSurvey(settings, nameCounts);
    identities.forEachOrdered(survey::addIdentity);
    return SiteStrangerCounts.newBuilder()
        .setRowCount(rowCount)
        .setPersonCount(survey.getPersonCount())
        .setPersonsWithStranger(survey.countPersonsWithStranger())
        .setPersonsWithRelative(survey.countPersonsWithRelative())
        .build();
  }
}

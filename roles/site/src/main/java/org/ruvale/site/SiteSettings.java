package org.ruvale.site;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.standby.StandbySettings;

/**
 * The {@code settings} of a site replica's configuration file. {@link InputFormat} describes the
 * first six, and {@link StandbySettings} those of standby shares.
 *
 * @param standbyShares lets queries go on while the whole site is offline. Off by default, as two
 *     colluding aggregator operators could then read every clinical column. Turn it on if the
 *     site's link is unreliable and it accepts that; see journal/decisions/standby-shares.md. Null
 *     is off, but does not overrule another replica.
 * @param standbyAlways answers from the standby shares also while the site is online, so that it
 *     receives no queries and an outage adds no timeout. Off by default, as the aggregators then
 *     send more for every query. Turn it on if the site's link is slow or mostly down; see
 *     journal/decisions/standby-shares.md.
 * @param ingestTokenVersion selects the only bearer token that the site accepts; the highest
 *     version that any replica has had counts
 * @param threadCount the parallelism of one upload, and of one pull of encodings
 */
public record SiteSettings(
    Map<String, String> columnNames,
    List<String> ignoredColumns,
    @Nullable String dateFormat,
    String charset,
    @Nullable String decimalSeparator,
    @Nullable String timeZone,
    @Nullable Boolean standbyShares,
    boolean standbyAlways,
    Map<String, Integer> standbyCodeSlots,
    int standbyCodeLength,
    int ingestTokenVersion,
    int threadCount) {
  public static final SiteSettings DEFAULT =
      new SiteSettings(
          Map.of(),
          List.of(),
          null,
          "UTF-8",
          null,
          null,
          null,
          false,
          Map.of(),
          7,
          1,
          Math.min(8, Runtime.getRuntime().availableProcessors()));

  public StandbySettings toStandbySettings() {
    return new StandbySettings(standbyShares, standbyAlways, standbyCodeSlots, standbyCodeLength);
  }

  public InputFormat toInputFormat() {
    return new InputFormat(
        columnNames, ignoredColumns, dateFormat, charset, decimalSeparator, timeZone);
  }
}

package org.ruvale.site.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a site writes its files. The constructor throws {@link IllegalArgumentException} for an
 * invalid option.
 *
 * @param columnNames the network's column name for each of the site's own header names
 * @param ignoredColumns header names whose cells are not stored
 * @param dateFormat a {@link java.time.format.DateTimeFormatter} pattern; null accepts only dates
 *     that have one reading
 * @param charset the character set of a file without a byte-order mark
 * @param decimalSeparator "." or ","; null accepts only numbers that have one reading
 * @param timeZone the zone in which a timestamp with an offset has its date; null refuses a UTC
 *     timestamp that is not at midnight
 */
public record InputFormat(
    Map<String, String> columnNames,
    List<String> ignoredColumns,
    @Nullable String dateFormat,
    String charset,
    @Nullable String decimalSeparator,
    @Nullable String timeZone) {
  public static final InputFormat DEFAULT =
      new InputFormat(Map.of(), List.of(), null, "UTF-8", null, null);

  public InputFormat {
    columnNames = ImmutableSortedMap.copyOf(columnNames);
    ignoredColumns = ignoredColumns.stream().sorted().toList();
    checkArgument(
        charset.matches("\\w[\\w:.+-]*") && Charset.isSupported(charset),
        "charset '%s' is unknown; examples: UTF-8, windows-1252",
        charset);
    checkArgument(
        decimalSeparator == null || decimalSeparator.matches("[.,]"),
        "decimal_separator is '%s'; expected '.' or ','",
        decimalSeparator);
    checkArgument(
        timeZone == null || ZoneId.getAvailableZoneIds().contains(timeZone),
        "time_zone '%s' is unknown; examples: Europe/Berlin, America/New_York, UTC",
        timeZone);
    if (dateFormat != null) {
      DateParser.checkPattern(dateFormat);
    }
  }

  /** Returns a stable text of the options that change the values read from given bytes. */
  public String formatOptions() {
    return String.join(
        "\n",
        columnNames.toString(),
        ignoredColumns.toString(),
        String.valueOf(dateFormat),
        Charset.forName(charset).name(),
        decimalSeparator + (timeZone == null ? "" : "\n" + timeZone));
  }
}

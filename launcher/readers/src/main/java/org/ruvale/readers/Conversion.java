package org.ruvale.readers;

import java.nio.file.Path;
import java.util.List;

/**
 * The result of a reader.
 *
 * @param file CSV in UTF-8 with a byte-order mark and decimal points
 * @param recordIdPrefixes the start of each {@code record_id}, for each table or resource type that
 *     the input has
 * @param lacksPatients whether a row names a patient by id alone, which the site must resolve
 * @param notes what was not converted, with counts
 */
public record Conversion(
    Path file,
    Origins origins,
    List<String> recordIdPrefixes,
    boolean lacksPatients,
    List<String> notes) {}

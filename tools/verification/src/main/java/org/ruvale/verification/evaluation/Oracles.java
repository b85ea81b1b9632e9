package org.ruvale.verification.evaluation;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.verification.oracle.ClinicalColumn;
import org.ruvale.verification.oracle.Oracle;

/** Creates oracles from a network's configuration, whose types the oracle itself may not use. */
public final class Oracles {
  private Oracles() {}

  public static Oracle createOracle(
      Path workDirectory, List<String> sites, DataDictionary dictionary) throws IOException {
    return new Oracle(
        workDirectory,
        sites,
        dictionary.columns().stream().map(Oracles::convertColumn).toList(),
        dictionary.codeLists());
  }

  private static ClinicalColumn convertColumn(DataDictionary.Column column) {
    return new ClinicalColumn(
        column.name(),
        ClinicalColumn.Kind.valueOf(column.kind().name()),
        requireNonNullElse(column.levels(), List.of()),
        column.kind() == DataDictionary.Kind.NUMBER ? ColumnEncoding.getScale(column) : 0,
        column.getCodeSystem().getLabel());
  }
}

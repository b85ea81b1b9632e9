package org.ruvale.site.standby;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.circuit.expression.SlotFormat;
import org.ruvale.config.NetworkConfig;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.schema.CodeRange;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyColumnOrBuilder;
import org.ruvale.wire.StandbyState;

/**
 * Whether a site keeps standby shares, and the sizes to which its code lists are padded. The
 * constructor throws {@link IllegalArgumentException} for an invalid value.
 *
 * @param setting the value of {@code standby_shares}; null if the configuration has none
 * @param alwaysUsed the aggregators use the shares also while the site is online
 * @param codeSlots the most codes in a cell, for the columns that differ from the default
 * @param codeLength the most letters and digits in a code
 */
public record StandbySettings(
    @Nullable Boolean setting, boolean alwaysUsed, Map<String, Integer> codeSlots, int codeLength) {
  private static final int DEFAULT_DIAGNOSIS_SLOTS = 24;
  private static final int DEFAULT_SLOTS = 8;

  // A chunk of this many planes still fits in one gRPC message.
  private static final int MAX_PLANE_COUNT = 7500;

  public StandbySettings {
    checkArgument(
        Boolean.TRUE.equals(setting) || !alwaysUsed,
        "standby_always requires standby_shares: true");
    checkArgument(
        codeSlots.values().stream().allMatch(count -> count >= 1 && count <= 200),
        "standby_code_slots must be from 1 to 200 for each column: %s",
        codeSlots);
    checkArgument(
        codeLength >= 1 && codeLength <= CodeRange.MAX_CODE_LENGTH,
        "standby_code_length is %s; expected 1 to %s",
        codeLength,
        CodeRange.MAX_CODE_LENGTH);
  }

  public boolean enabled() {
    return Boolean.TRUE.equals(setting);
  }

  /** Returns the clinical and derived columns, never an identifier; none if not enabled. */
  StandbyLayout createLayout(ColumnStore.Snapshot snapshot, NetworkConfig network) {
    StandbyLayout marked = createLayout(snapshot, network, true);
    // Markers widen the slots, which must not put a site's settings above the limit.
    StandbyLayout layout =
        marked.getPlaneCount() <= MAX_PLANE_COUNT ? marked : createLayout(snapshot, network, false);
    checkArgument(
        layout.getPlaneCount() <= MAX_PLANE_COUNT,
        "standby shares would take %s bits a record, above %s; lower standby_code_slots",
        layout.getPlaneCount(),
        MAX_PLANE_COUNT);
    return layout;
  }

  private StandbyLayout createLayout(
      ColumnStore.Snapshot snapshot, NetworkConfig network, boolean allowsMarkers) {
    List<Column> columns =
        enabled() ? ColumnEncoding.listColumns(snapshot.dictionary()) : List.of();
    var state = StandbyState.newBuilder().addAllOperators(network.getOperators().listActive());
    columns.stream()
        // The principal diagnosis is the first slot of the diagnoses.
        .filter(column -> !column.equals(ColumnEncoding.PRINCIPAL_DIAGNOSIS))
        .forEach(column ->
            state.addColumns(
                describeColumn(column, allowsMarkers).toBuilder()
                    .setDiscardedRowCount(snapshot.discardedRowCount())
                    .setErasedRowCount(snapshot.erasedRowCount())));
    return new StandbyLayout(state.build(), network.aggregatorOperators());
  }

  /** Adds the columns that the shares gain with the first value, whose codes must fit too. */
  List<StandbyColumn> addOptionalColumns(List<StandbyColumn> columns) {
    return Stream.concat(
            columns.stream(),
            DataDictionary.OPTIONAL_COLUMNS.stream()
                .filter(
                    column -> columns.stream().noneMatch(x -> x.getName().equals(column.name())))
                .map(column -> describeColumn(column, false)))
        .toList();
  }

  private StandbyColumn describeColumn(Column column, boolean allowsMarkers) {
    StandbyColumn.Builder description =
        StandbyColumn.newBuilder()
            .setName(column.name())
            .setDefinition(StandbyLayout.formatDefinition(column));
    if (column.kind() == DataDictionary.Kind.CODES) {
      int defaultSlots =
          column.name().equals("diagnoses") ? DEFAULT_DIAGNOSIS_SLOTS : DEFAULT_SLOTS;
      description
          .setSlotCount(codeSlots.getOrDefault(column.name(), defaultSlots))
          .setCodeLength(codeLength);
      return setSlotFormat(
          description,
          column.getCodeSystem().keepsSpelling()
              ? codeLength + CodeLimits.MAX_PUNCTUATION_COUNT
              : 0,
          allowsMarkers
              && column.getCodeSystem().isIcd10()
              && codeLength >= SlotFormat.MAX_MARKED_LENGTH);
    }
    return description.setWidth(ColumnEncoding.getRange(column).getWidth()).build();
  }

  /** Returns the columns of {@code layout} as release 0.3.0 shared them. */
  static List<StandbyColumn> listColumnsOfRelease030(StandbyLayout layout) {
    return layout.getColumns().stream()
        .map(column ->
            column.getSlotCount() > 0 ? setSlotFormat(column.toBuilder(), 0, false) : column)
        .toList();
  }

  static SlotFormat getSlotFormat(StandbyColumnOrBuilder column) {
    return new SlotFormat(
        column.getCodeLength(), column.getSpellingLength(), column.getHasMarkers());
  }

  private static StandbyColumn setSlotFormat(
      StandbyColumn.Builder column, int spellingLength, boolean hasMarkers) {
    column.setSpellingLength(spellingLength).setHasMarkers(hasMarkers);
    return column.setWidth(getSlotFormat(column).getWidth()).build();
  }
}

package org.ruvale.sharing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.config.Committee;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyState;

/**
 * The planes of a chunk of standby shares. Each column has its presence plane, and then its value
 * or its code slots, least significant plane first. No size depends on a record. The planes have
 * one XOR share for each of the layout's operators, and operator i holds all but share i + 1.
 */
public final class StandbyLayout {
  private final StandbyState definition;
  private final List<String> operators;
  private final Map<String, Placement> placements = new HashMap<>();
  private final int planeCount;
  private final String id;

  /** A column and the index of its first plane. */
  public record Placement(StandbyColumn column, int presencePlane) {
    /** Returns the first plane of a code slot; slot 0 of another column is its value. */
    public int getFirstPlane(int slot) {
      return presencePlane + 1 + slot * column.getWidth();
    }

    int getEndPlane() {
      return getFirstPlane(Math.max(1, column.getSlotCount()));
    }
  }

  /**
   * Creates the layout of a register's {@code state}.
   *
   * @param admittedOperators all that the network has had, in the order of admission
   */
  public StandbyLayout(StandbyState state, List<String> admittedOperators) {
    this(
        state.getColumnsList(),
        state.getOperatorsCount() == 0 ? listFounders(admittedOperators) : state.getOperatorsList(),
        listFounders(admittedOperators));
  }

  /** Creates a layout that only describes the planes of {@code columns}, and has no operators. */
  public StandbyLayout(List<StandbyColumn> columns) {
    this(columns, List.of(), List.of());
  }

  private StandbyLayout(
      List<StandbyColumn> columns, List<String> operators, List<String> founders) {
    this.operators = List.copyOf(operators);
    definition =
        StandbyState.newBuilder()
            .addAllColumns(columns)
            .addAllOperators(
                operators.equals(founders) || columns.isEmpty() ? List.of() : operators)
            .build();
    int nextPlane = 0;
    for (StandbyColumn column : columns) {
      Placement placement = new Placement(column, nextPlane);
      placements.put(column.getName(), placement);
      nextPlane = placement.getEndPlane();
    }
    planeCount = nextPlane;
    id = Hashing.sha256().hashBytes(definition.toByteArray()).toString().substring(0, 16);
  }

  private static List<String> listFounders(List<String> admittedOperators) {
    return admittedOperators.subList(0, Committee.SIZE);
  }

  /** Returns the {@code definition} of a column of the data dictionary. */
  public static String formatDefinition(Column column) {
    return "%s %s %s %s".formatted(column.kind(), column.levels(), column.min(), column.max())
        + (column.system() == null ? "" : " " + column.system());
  }

  public List<StandbyColumn> getColumns() {
    return definition.getColumnsList();
  }

  /** Returns the state of a register that has this layout and no durable batch. */
  public StandbyState getDefinition() {
    return definition;
  }

  public List<String> getOperators() {
    return operators;
  }

  public int getShareCount() {
    return operators.size();
  }

  /** Returns the one share that {@code operator}, which is one of the layout's, must not have. */
  public int getMissingShare(String operator) {
    checkArgument(operators.contains(operator), "%s is not one of %s", operator, operators);
    return (operators.indexOf(operator) + 1) % operators.size();
  }

  public boolean holdsShare(String operator, int shareIndex) {
    return operators.contains(operator)
        && shareIndex >= 0
        && shareIndex < operators.size()
        && shareIndex != getMissingShare(operator);
  }

  /** Returns the share of a chunk that is stored as planes. The others are seeds. */
  public int getExplicitShare(int chunkIndex) {
    return chunkIndex % operators.size();
  }

  /**
   * Returns the shares whose XOR is share {@code index} of the 2-of-3 replicated sharing of {@code
   * committee}, in which party p holds shares p and p - 1. All three parties have the share that an
   * absent operator lacks, and it becomes a part of share 0.
   */
  public List<Integer> listShares(List<String> committee, int index) {
    List<Integer> shares = new ArrayList<>();
    shares.add(getMissingShare(committee.get(Math.floorMod(index - 1, committee.size()))));
    operators.stream()
        .filter(operator -> index == 0 && !committee.contains(operator))
        .forEach(operator -> shares.add(getMissingShare(operator)));
    return shares;
  }

  public Optional<Placement> findColumn(String name) {
    return Optional.ofNullable(placements.get(name));
  }

  public int getPlaneCount() {
    return planeCount;
  }

  /** Returns a digest of the columns and the operators, in hexadecimal digits. */
  public String getId() {
    return id;
  }
}

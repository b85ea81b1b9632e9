package org.ruvale.sharing;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyState;

/**
 * The planes of a chunk of standby shares. Each column has its presence plane, and then its value
 * or its code slots, least significant plane first. No size depends on a record.
 */
public final class StandbyLayout {
  private final List<StandbyColumn> columns;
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

  public StandbyLayout(List<StandbyColumn> columns) {
    this.columns = List.copyOf(columns);
    int nextPlane = 0;
    for (StandbyColumn column : columns) {
      Placement placement = new Placement(column, nextPlane);
      placements.put(column.getName(), placement);
      nextPlane = placement.getEndPlane();
    }
    planeCount = nextPlane;
    byte[] definition = StandbyState.newBuilder().addAllColumns(columns).build().toByteArray();
    id = Hashing.sha256().hashBytes(definition).toString().substring(0, 16);
  }

  /** Returns the {@code definition} of a column of the data dictionary. */
  public static String formatDefinition(Column column) {
    return "%s %s %s %s".formatted(column.kind(), column.levels(), column.min(), column.max())
        + (column.system() == null ? "" : " " + column.system());
  }

  public List<StandbyColumn> getColumns() {
    return columns;
  }

  public Optional<Placement> findColumn(String name) {
    return Optional.ofNullable(placements.get(name));
  }

  public int getPlaneCount() {
    return planeCount;
  }

  /** Returns a digest of the columns, in hexadecimal digits. */
  public String getId() {
    return id;
  }
}

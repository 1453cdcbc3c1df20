package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Hop;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lists of edges that a hop follows from one of its ends: each type in each direction. */
final class Legs {
  private final @Nullable Name[] types;
  private final Direction[] directions;
  private final boolean goesBothWays;

  Legs(Hop hop, boolean fromLeft) {
    List<Direction> ways = directions(hop, fromLeft);
    goesBothWays = ways.size() > 1;
    types = new Name[ways.size() * Math.max(1, hop.types().size())];
    directions = new Direction[types.length];
    for (int i = 0; i < types.length; i++) {
      types[i] = hop.types().isEmpty() ? null : Name.of(hop.types().get(i / ways.size()));
      directions[i] = ways.get(i % ways.size());
    }
  }

  static List<Direction> directions(Hop hop, boolean fromLeft) {
    if (hop.direction() == Hop.Direction.EITHER) {
      return List.of(Direction.OUT, Direction.IN);
    }
    boolean isOut = fromLeft == (hop.direction() == Hop.Direction.LEFT_TO_RIGHT);
    return List.of(isOut ? Direction.OUT : Direction.IN);
  }

  int size() {
    return types.length;
  }

  /** Null for any. */
  @Nullable Name type(int leg) {
    return types[leg];
  }

  Direction direction(int leg) {
    return directions[leg];
  }

  long key(int leg, int near) {
    return Keys.edges(near, types[leg], directions[leg]);
  }

  /** Whether all their far ends are known to have this first label. */
  boolean leadOnlyTo(Name label, Snapshot graph) {
    for (int leg = 0; leg < types.length; leg++) {
      Name type = types[leg];
      if (type == null || !graph.leadsOnlyTo(type, directions[leg], label)) {
        return false;
      }
    }
    return true;
  }

  /** Adds a vertex's edges to the frame's: all, or those to one vertex. */
  void find(RowFrame frame, FoundVertex near, int only) {
    LongArrayList edges = frame.edges;
    for (int leg = 0; leg < types.length; leg++) {
      int start = edges.size();
      HandOver.unless(
          frame.records.edges(
              near.record(), types[leg], directions[leg], only, frame.workLeft(), edges),
          "many edges");
      frame.charge(1 + (edges.size() - start) / 2);
      if (goesBothWays && directions[leg] == Direction.IN) {
        dropLoops(edges, start, near.vertex);
      }
    }
  }

  /** A self-loop matches only once. */
  private static void dropLoops(LongArrayList edges, int start, int near) {
    for (int at = edges.size() - 2; at >= start; at -= 2) {
      if (edges.getLong(at + 1) == near) {
        edges.removeElements(at, at + 2);
      }
    }
  }

  /** Notes a read of all these lists of a vertex. */
  void watch(RowFrame frame, FoundVertex near, Site site) {
    for (int leg = 0; !site.isOfSource && leg < types.length; leg++) {
      frame.read(key(leg, near.vertex), site, site.isFixed);
    }
  }

  /**
   * Notes a read of the edges between two vertices. Where the near one is the same for all units,
   * and is no hub, one watch on its list serves them all.
   */
  void watchBetween(RowFrame frame, FoundVertex near, int far, Site site) {
    for (int leg = 0; !site.isOfSource && leg < types.length; leg++) {
      Name type = types[leg];
      if (near.site.isFixed
          && !site.isFixed
          && type != null
          && frame.records.hasFewEdges(near.record(), type, directions[leg])) {
        frame.read(key(leg, near.vertex), site, true);
      } else {
        boolean isOut = directions[leg] == Direction.OUT;
        long key = Keys.between(isOut ? near.vertex : far, type, isOut ? far : near.vertex);
        frame.read(key, site, site.isFixed);
      }
    }
  }
}

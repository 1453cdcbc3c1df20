package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A square grid of depots, with a road each way between neighbours, for tests of searches. */
final class Roads implements AutoCloseable {
  static final String ROUTE =
      "MATCH p = ANY CHEAPEST (:Depot {id: $from})"
          + " (()-[r:ROAD]->(stop) WHERE NOT stop.closed COST r.km)+ (:Depot {id: $to})"
          + " RETURN [d IN nodes(p) | d.id] AS stops";

  final Graph graph = new Graph();
  final Planner planner = new Planner(ViewLimits.DEFAULT);
  final Random random = new Random(1);
  final int side;

  private final int mostKm;

  Roads(int side, int mostKm) {
    this.side = side;
    this.mostKm = mostKm;
    for (int row = 0; row < side; row++) {
      List<Change> depots = new ArrayList<>();
      List<Change> roads = new ArrayList<>();
      for (int id = row * side; id < (row + 1) * side; id++) {
        depots.add(setClosed(id, false));
        for (int other : new int[] {id % side == 0 ? -1 : id - 1, id - side}) {
          if (other >= 0) {
            roads.add(road(id, other, anyKm()));
            roads.add(road(other, id, anyKm()));
          }
        }
      }
      depots.addAll(roads);
      commit(depots.toArray(Change[]::new));
    }
  }

  static VertexId depot(long id) {
    return new VertexId("Depot", id);
  }

  static Change road(long from, long to, Object km) {
    return new Change.Link(
        new EdgeId(depot(from), "ROAD", depot(to)), Update.setting(Map.of("km", km)));
  }

  static Change setClosed(long id, boolean closed) {
    return Warehouse.put(depot(id), Map.of("closed", closed));
  }

  static Member between(String query, long from, long to) {
    return new Member(query, Map.of("from", from, "to", to));
  }

  long anyKm() {
    return random.nextInt(mostKm + 1);
  }

  /** The two ends of a road, which may have been removed. */
  int[] anyRoad() {
    int from = random.nextInt(side - 1) * side + random.nextInt(side - 1);
    int to = from + (random.nextBoolean() ? 1 : side);
    return random.nextBoolean() ? new int[] {from, to} : new int[] {to, from};
  }

  void changeACost() {
    int[] ends = anyRoad();
    commit(road(ends[0], ends[1], anyKm()));
  }

  void commit(Change... changes) {
    assertThat(graph.apply(1000, Commit.of(changes))).isInstanceOf(Committed.class);
  }

  Watched watch(Member member) {
    Watched watched = new Watched(planner, planner.key(member), graph);
    watched.catchUp();
    return watched;
  }

  Result read(Member member) {
    return Watched.read(planner, planner.key(member), graph.pinNewest());
  }

  @Override
  public void close() {
    graph.close();
  }
}

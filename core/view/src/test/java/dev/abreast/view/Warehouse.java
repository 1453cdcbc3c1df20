package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A graph of any size in one shape, for tests of what a view costs.
 *
 * <pre>
 * (Site 1)-[:HAS {rank}]->(Item {price, kind, bin, due})-[:IN]->(Bin {size})    four items a bin
 * </pre>
 */
final class Warehouse implements AutoCloseable {
  static final VertexId SITE = new VertexId("Site", 1);
  static final long START_MILLIS = 1_000_000;

  final Graph graph = new Graph();
  final Planner planner;
  long timeMillis = START_MILLIS;

  private final int items;
  private final Random random = new Random(1);
  private int changes;
  private int moved;

  Warehouse(int items) {
    this(items, new Planner(ViewLimits.DEFAULT));
  }

  Warehouse(int items, Planner planner) {
    this.items = items;
    this.planner = planner;
    commit(put(SITE, Map.of("name", "north")));
    List<Change> batch = new ArrayList<>();
    for (int i = 0; i < items; i++) {
      long due = START_MILLIS + 1_000_000 + 10L * i;
      batch.add(put(bin(i / 4), Map.of("size", 4L)));
      batch.add(
          put(item(i), Map.of("price", (long) i, "kind", "k" + i % 3, "bin", i / 4L, "due", due)));
      batch.add(stock(i));
      batch.add(link(item(i), "IN", bin(i / 4)));
      if (batch.size() > 10_000 || i + 1 == items) {
        commit(batch.toArray(Change[]::new));
        batch.clear();
      }
    }
  }

  static VertexId item(int id) {
    return new VertexId("Item", id);
  }

  static VertexId bin(int id) {
    return new VertexId("Bin", id);
  }

  static Change put(VertexId vertex, Map<String, Object> properties) {
    return new Change.Put(vertex, Update.setting(properties));
  }

  static Change link(VertexId from, String type, VertexId to) {
    return new Change.Link(new EdgeId(from, type, to), Update.NONE);
  }

  static Change unlink(VertexId from, String type, VertexId to) {
    return new Change.Unlink(new EdgePattern(from, type, to));
  }

  private static Change stock(int item) {
    return new Change.Link(
        new EdgeId(SITE, "HAS", item(item)), Update.setting(Map.of("rank", (long) item)));
  }

  void commit(Change... batch) {
    assertThat(graph.apply(timeMillis, Commit.of(batch))).isInstanceOf(Committed.class);
  }

  /** Commits one change: in turn a price, a bin's size, and each of an item's edges out and in. */
  void changeALittle() {
    moved = changes % 6 == 0 ? random.nextInt(items) : moved;
    commit(
        switch (changes++ % 6) {
          case 0 -> put(item(moved), Map.of("price", (long) random.nextInt(items)));
          case 1 -> put(bin(moved / 4), Map.of("size", (long) random.nextInt(100)));
          case 2 -> unlink(item(moved), "IN", bin(moved / 4));
          case 3 -> link(item(moved), "IN", bin(moved / 4));
          case 4 -> unlink(SITE, "HAS", item(moved));
          default -> stock(moved);
        });
  }

  /** A view that has had its first evaluation. */
  Watched watch(String query) {
    Watched watched = new Watched(planner, key(query), graph);
    watched.buildIndexes();
    watched.catchUp();
    return watched;
  }

  Result read(String query) {
    return Watched.read(planner, key(query), graph.pinNewest());
  }

  ViewKey key(String query) {
    return planner.key(new Member(query));
  }

  @Override
  public void close() {
    graph.close();
  }
}

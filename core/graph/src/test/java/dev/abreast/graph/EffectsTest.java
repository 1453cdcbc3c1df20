package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EffectsTest {
  private static final VertexId DEPOT = new VertexId("Depot", 0);
  private static final int TRUCKS = 200_000;

  @Test
  void aLargeRevisionIsReadInPartsWithEachSubjectOnceAndBoundedMemory() {
    List<Change> commit = new ArrayList<>(List.of(put(DEPOT, "first", 1L)));
    List<Change> net = new ArrayList<>();
    net.add(new Change.Put(DEPOT, Update.setting(Map.of("first", 1L, "last", 2L))));
    List<Change> links = new ArrayList<>();
    for (int i = 0; i < TRUCKS; i++) {
      net.add(put(truck(i)));
      links.add(new Change.Link(new EdgeId(truck(i), "AT", DEPOT, ""), Update.setting(Map.of())));
      commit.addAll(List.of(net.getLast(), links.getLast()));
    }
    commit.add(put(DEPOT, "last", 2L));
    net.addAll(links);
    Graph graph = new Graph();
    graph.apply(0, Commit.of(put(DEPOT)));
    graph.apply(0, new Commit(List.of(), commit));

    List<Change> read = new ArrayList<>();
    long next = 0;
    int parts = 0;
    do {
      var charged = new AtomicLong();
      next =
          graph.effectsOf(
              2, next, charged::addAndGet, change -> read.add(change) && read.size() % 90_000 != 0);
      assertThat(charged).hasValueLessThanOrEqualTo(8 << 20);
      parts++;
    } while (next != 0);

    assertThat(parts).isEqualTo(5);
    assertThat(read.equals(net)).isTrue();
    assertThat(graph.effectsOf(2).equals(net)).isTrue();
  }
}

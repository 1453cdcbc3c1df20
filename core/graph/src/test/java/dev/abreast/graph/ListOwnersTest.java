package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Types;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Failure;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListOwnersTest {
  private static final VertexId LOAD = new VertexId("Load", 1);
  private static final Name ON = Name.of("ON");

  @Test
  void nothingThatWasLearnedDuringARefusedCommitOutlastsIt() {
    try (Graph graph = new Graph()) {
      graph.apply(0, Commit.of(put(LOAD)));
      StoreSnapshot at = (StoreSnapshot) graph.pinNewest();
      Store store = at.store;
      store.beginStep();
      int code = EdgeLists.code(store.types.add("ON").number, Direction.OUT);
      store.owners.note(code, at.read(Graphs.find(at, LOAD), new Entity()));
      store.propertyTypes.note(store.propertyNames.add("late").number, Values.TRUE);
      long version = at.schemaVersion();
      assertThat(at.leadsOnlyTo(ON, Direction.IN, Name.of("Load"))).isTrue();
      boolean knewTheType = at.holdsOnly(Name.of("late"), Types.BOOLEAN);

      store.undoStep();

      assertThat(at.schemaVersion()).isGreaterThan(version);
      assertThat(knewTheType).isFalse();
    }
  }

  @Test
  void thePoliciesNeverTakeARefusedLabelForTheOneThatGetsItsNumber() throws IOException {
    var misspelt = new VertexId("Trcuk", 1);
    Map<String, Definition> policy = Map.of("on", new Definition.Policy(true, "ON", "true"));
    try (Graph first = new Graph()) {
      first.apply(0, List.of(CommitCodec.defining(policy, true)));
      first.apply(0, Commit.of(put(LOAD), link(LOAD, "ON", LOAD)));
      first.apply(0, Commit.of(new Change.Unlink(new EdgePattern(LOAD, "ON", null))));
      // The copy knows the type, and none of its ends.
      try (Graph graph = Graphs.load(Graphs.bytes(first.checkpoint(false)), GraphOptions.DEFAULT)) {
        Commit refused =
            Commit.of(put(misspelt), link(LOAD, "ON", misspelt), link(LOAD, "ON", truck(1)));
        assertThat(graph.apply(0, refused)).isInstanceOf(Failure.class);
        assertThat(graph.definitions().policies().ends().from()).containsEntry("ON", "Load");

        graph.apply(0, Commit.of(put(truck(1)), link(LOAD, "ON", truck(1))));

        assertThat(graph.definitions().policies().ends().to()).containsEntry("ON", "Truck");
      }
    }
  }

  @Test
  void aGraphAndItsCheckpointKnowWhichEndsOfATypeHaveOneLabel() throws IOException {
    try (Graph graph = new Graph()) {
      graph.apply(
          0, Commit.of(put(LOAD), put(truck(1)), put(truck(2)), link(LOAD, "ON", truck(1))));
      assertThat(graph.pinNewest().leadsOnlyTo(ON, Direction.IN, Name.of("Load"))).isTrue();
      graph.apply(0, Commit.of(link(truck(2), "ON", truck(1))));

      try (Graph loaded =
          Graphs.load(Graphs.bytes(graph.checkpoint(false)), GraphOptions.DEFAULT)) {
        for (Snapshot each : List.of(graph.pinNewest(), loaded.pinNewest())) {
          assertThat(each.leadsOnlyTo(ON, Direction.OUT, Name.of("Truck"))).isTrue();
          assertThat(each.leadsOnlyTo(ON, Direction.OUT, Name.of("Load"))).isFalse();
          assertThat(each.leadsOnlyTo(ON, Direction.IN, Name.of("Load"))).isFalse();
          assertThat(each.leadsOnlyTo(ON, Direction.IN, Name.of("Truck"))).isFalse();
        }
      }
    }
  }
}

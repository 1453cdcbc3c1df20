package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OtherLabelsTest {
  private static final VertexId BOAT = new VertexId("Boat", 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void aLabelIsNoPropertyAndOutlivesAReplace(int chars) {
    Map<String, Object> properties = Map.of("note", "x".repeat(chars));
    try (Graph graph = new Graph()) {
      graph.apply(0, put(Update.setting(properties).addingLabels(List.of("Old", "Ferry", "Boat"))));
      assertThat(boat(graph)).isEqualTo(new Vertex(BOAT, properties, List.of("Ferry", "Old")));

      graph.apply(0, put(new Update(Map.of(), Map.of(), true, false, Map.of("Old", false))));
      assertThat(boat(graph)).isEqualTo(new Vertex(BOAT, Map.of(), List.of("Ferry")));

      graph.apply(
          0,
          new Commit(
              List.of(), List.of(new Change.Delete(BOAT), new Change.Put(BOAT, Update.NONE))));
      assertThat(boat(graph)).isEqualTo(new Vertex(BOAT, Map.of()));
    }
  }

  @Test
  void aRefusedCommitLeavesNoCarrier() {
    Change labelled = new Change.Put(BOAT, Update.NONE.addingLabels(List.of("Ferry")));
    Change dangling = new Change.Link(new EdgeId(BOAT, "AT", new VertexId("Dock", 1)), Update.NONE);
    try (Graph graph = new Graph()) {
      graph.apply(0, new Commit(List.of(), List.of(labelled, dangling)));
      assertThat(graph.pinNewest().otherLabelsInUse().isEmpty()).isTrue();

      graph.apply(0, new Commit(List.of(), List.of(labelled)));
      assertThat(graph.pinNewest().otherLabelsInUse().carriersOf("Ferry")).containsExactly("Boat");
    }
  }

  @Test
  void theFirstLabelStaysAndNoPropertyPosesAsALabel() {
    Update posing = Update.setting(Map.of(OtherLabels.property("Boat", "Ferry"), 7L));
    assertThatThrownBy(() -> CommitCodec.encode(put(posing))).hasMessageContaining("cannot start");
    assertThatThrownBy(() -> CommitCodec.encode(put(posing.addingLabels(List.of("Ferry")))))
        .hasMessageContaining("cannot start");
    assertThatThrownBy(() ->
            CommitCodec.encode(
                put(new Update(Map.of(), Map.of(), false, false, Map.of("Boat", false)))))
        .hasMessageContaining("cannot be removed");
  }

  @Test
  void noLabelOrTypeIsSpelledLikeTheHiddenProperty() {
    String hidden = OtherLabels.property("Boat", "Ferry");
    Change labelled = new Change.Put(BOAT, Update.NONE.addingLabels(List.of("Ferry")));
    for (Change posing :
        List.of(Graphs.put(new VertexId(hidden, 1)), Graphs.link(BOAT, hidden, BOAT))) {
      assertThatThrownBy(() -> CommitCodec.encode(Commit.of(labelled, posing)))
          .hasMessageContaining("cannot start");
    }
  }

  @Test
  void labelsCannotMakeACommitManyTimesItsRequest() {
    List<String> labels = IntStream.range(0, 70_000).mapToObj(Integer::toString).toList();
    Change many =
        new Change.Put(new VertexId("L".repeat(250), 1), Update.NONE.addingLabels(labels));
    assertThatThrownBy(() -> CommitCodec.encode(Commit.of(many))).hasMessageContaining("16 MiB");
  }

  @Test
  void labelsAndCompoundValuesNeedTheSecondLevel() {
    for (Update update :
        List.of(
            Update.NONE.addingLabels(List.of("Ferry")),
            Update.setting(Map.of("days", List.of(LocalDate.EPOCH))))) {
      assertThat(Envelope.levelNeeded(CommitCodec.encode(put(update)))).isEqualTo(2);
    }
  }

  private static Commit put(Update update) {
    return new Commit(List.of(), List.of(new Change.Put(BOAT, update)));
  }

  private static Vertex boat(Graph graph) {
    Snapshot snapshot = graph.pinNewest();
    return snapshot.vertex(snapshot.findVertex(Name.of("Boat"), 1L));
  }
}

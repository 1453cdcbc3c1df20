package dev.abreast.graph.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Takes an entry out of an index, as a bug would. */
final class IndexGapTest {
  private static final Name TRUCK = Name.of("Truck");
  private static final IndexDefinition PLATES = IndexDefinition.ofValues(TRUCK, Name.of("plate"));
  private static final long LOST = 700;

  private final Graph graph = new Graph();

  @BeforeEach
  void fill() {
    for (long id = 0; id < 1000; id++) {
      givePlate(id, id);
    }
  }

  @AfterEach
  void close() {
    graph.close();
  }

  @Test
  void aConstraintDoesNotTrustAReadersIndex() {
    while (!graph.buildIndex(PLATES)) {}
    loseEntry();
    adoptConstraint();
    assertThat(givePlate(-1, LOST)).isInstanceOf(Failure.class);
  }

  @Test
  void anAuditFindsAGapAndHasTheIndexBuiltAgain() {
    adoptConstraint();
    givePlate(-1, -1);
    assertThat(audit()).isEmpty();
    loseEntry();
    assertThat(audit()).containsExactly(PLATES);
    assertThat(givePlate(-1, LOST)).isInstanceOf(Failure.class);
    assertThat(graph.builtIndexes(0)).containsExactly(PLATES);
  }

  private List<IndexDefinition> audit() {
    return Stream.generate(graph::auditIndexes).limit(10).flatMap(Optional::stream).toList();
  }

  private void loseEntry() {
    StoreSnapshot data = (StoreSnapshot) graph.pinNewest();
    PropertyIndex index = data.store.indexes.find(PLATES, data.revision());
    IndexEntry entry = new IndexEntry();
    index.file(_ -> LOST, data.findVertex(TRUCK, LOST), entry);
    index.move(entry.vertex, entry, null);
  }

  private void adoptConstraint() {
    Constraint unique =
        ConstraintStatement.parse("CREATE CONSTRAINT FOR (t:Truck) REQUIRE t.plate IS UNIQUE")
            .constraint();
    var add = new ConstraintCommand.Add("plate", unique, false, graph.revision() + 1, "");
    graph.apply(
        0,
        List.of(
            new ConstraintCommand.Try(unique).asCommit(Commit.of()), add.asCommit(Commit.of())));
  }

  private Outcome givePlate(long id, long plate) {
    Update update = Update.setting(Map.of("plate", plate));
    return graph.apply(0, Commit.of(new Change.Put(new VertexId("Truck", id), update)));
  }
}

package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement may still ask of a vertex that it has deleted. */
final class DeletedVertexTest {
  private static final String DELETION =
      "CREATE (a:Account:Held {id: 1, open: true})-[:OWNS]->(f:File) DETACH DELETE a RETURN ";

  @AutoClose private final Statements store = new Statements();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:Held",
        "[a][0]:Held",
        "EXISTS { (a:Held) }",
        "EXISTS { (a:Account:Held) }",
        "EXISTS { (a:Held|Frozen)-->(f) }",
        "EXISTS { (a {open: true}) }",
        "EXISTS { MATCH (a), (f) WHERE 'Held' IN labels(a) }"
      })
  void itsFurtherLabelsAndPropertiesAreRefusedExceptInAnOldLog(String test) {
    assertThat(store.refusalOf(DELETION + test).message()).contains("that it has deleted");

    try (Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX)) {
      Stamp stamp = new Stamp(FeatureLevel.SIX, 0, 0, Stamp.NO_LIMIT);
      byte[] commit = CommitCodec.encode(Statements.commitOf(DELETION + test));
      var outcome = graph.apply(stamp, List.of(commit), () -> {}).outcomes().getFirst();
      assertThat(Statements.column(outcome)).containsExactly(false);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:Account AND a.id = 1",
        "NOT EXISTS { (a:Account {id: 1}) }",
        "NOT (a)--()",
        "NOT EXISTS { (a)-->(b) WHERE b.open = a.open }"
      })
  void itKeepsItsNameAndMatchesNoPattern(String test) {
    assertThat(store.run(DELETION + test)).containsExactly(true);
  }
}

package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An export of what version 0.3.0 could store, but no request can hold. */
class OmissionsTest extends WithFiles {
  private final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWO);
  private final List<String> said = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeGraph() {
    graph.close();
  }

  @Test
  void eachEmptyNameIsNamedAndTheRestIsCarried() throws IOException {
    String statement =
        """
        CREATE (a:A:``:B {id: 1, km: 4, ``: 0})-[:R {w: 2, ``: 0}]->(b:A {id: 'x'}),
          (a)-[:``]->(b), (a)-[:R]->(:`` {id: 3})
        """;
    apply(new Change.Cypher(new Member(statement, Map.of())));

    assertThat(exportAndImport())
        .contains("{'put':['A',1],'set':{'km':4},'add_labels':['B']}", "{'put':['A','x']}")
        .containsOnlyOnce("'link'")
        .contains("'set':{'w':2}");
    assertThat(said)
        .hasSize(6)
        .contains(
            "Left out property \"\" of vertex [\"A\",1]: its name is empty",
            "Left out label \"\" of vertex [\"A\",1]: its name is empty",
            "Left out vertex [\"\",3]: its label is empty");
  }

  @Test
  void aValueThatIsTooLongAsJsonIsNamedAndItsVertexIsCarried() throws IOException {
    String log = "\u0001".repeat(3 << 20);
    apply(new Change.Put(new VertexId("A", 1), Update.setting(Map.of("log", log))));
    apply(new Change.Put(new VertexId("A", 2), Update.setting(Map.of("log", log, "km", 4L))));

    assertThat(exportAndImport())
        .isEqualTo("{'do':[{'put':['A',1]},{'put':['A',2],'set':{'km':4}}]}\n");
    assertThat(said).hasSize(2).allMatch(line -> line.contains("property \"log\" of vertex"));
  }

  private void apply(Change change) {
    assertThat(graph.apply(0, Commit.of(change))).isInstanceOf(Committed.class);
  }

  private String exportAndImport() throws IOException {
    var out = new ByteArrayOutputStream();
    Export export = new Export(graph, said::add);
    export.writeTo(out);
    said.removeIf(line -> !line.startsWith("Left out"));
    assertThat(said).hasSize((int) export.leftOut());
    commits.add(write(out.toString(UTF_8)));
    return loaded();
  }
}

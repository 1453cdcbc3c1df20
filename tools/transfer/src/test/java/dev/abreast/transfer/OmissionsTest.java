package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Point;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An export of what an earlier release could store, but an ordinary request could not hold. */
class OmissionsTest extends WithFiles {
  private final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWO);
  private final List<String> said = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeGraph() {
    graph.close();
  }

  @Test
  void emptyNamesAreCarriedButOnlyByAnExport() throws IOException {
    String statement =
        """
        CREATE (a:A:``:B {id: 1, km: 4, ``: 0})-[:R {w: 2, ``: 0}]->(b:A {id: 'x'}),
          (a)-[:``]->(b), (a)-[:R]->(:`` {id: 3})
        """;
    apply(new Change.Cypher(new Member(statement, Map.of())));

    assertThat(exportAndImport())
        .contains(
            "{'put':['A',1],'set':{'':0,'km':4},'add_labels':['','B']}",
            "{'put':['A','x']}",
            "{'put':['',3]}",
            "'set':{'':0,'w':2}",
            "[['A',1],'R',['A','x']",
            "[['A',1],'',['A','x']",
            "[['A',1],'R',['',3]")
        .satisfies(text -> assertThat(text.split("'link'", -1)).hasSize(1 + 3));
    assertThat(said).isEmpty();
    check().requireWhole();

    commits.add(write("{\"do\":[{\"put\":[\"\",3]}]}"));
    assertRefused("line 1", "empty name");
  }

  @Test
  void wholeCoordinatesAreSpeltBrieflyWhereTheyMustBe() throws IOException {
    var points = Collections.nCopies(620_000, Point.cartesian(1, 0));
    apply(new Change.Put(new VertexId("A", 1), Update.setting(Map.of("points", points))));

    assertThat(exportAndImport().split("'x':1,'y':0}", -1).length).isEqualTo(1 + points.size());
    assertThat(said).isEmpty();
  }

  @Test
  void placesOnTheEarthAreSpeltBrieflyWhereTheyMustBe() throws IOException {
    var places = new ArrayList<>(Collections.nCopies(440_000, Point.geographic(2, 1)));
    places.add(new Point(true, -1.5, 2, 3.0));
    apply(new Change.Put(new VertexId("A", 1), Update.setting(Map.of("places", places))));

    String loaded = exportAndImport();
    assertThat(said).isEmpty();
    assertThat(loaded.split("'x':1,'y':2,'srid':4326}", -1).length).isEqualTo(places.size());
    assertThat(loaded.endsWith("{'x':-1.5,'y':2,'z':3,'srid':4979}}]}}]}\n")).isTrue();
  }

  @Test
  void aValueThatIsTooLongAsJsonIsNamedAndItsVertexIsCarried() throws IOException {
    String log = "\u0001".repeat(3 << 20);
    apply(new Change.Put(new VertexId("A", 1), Update.setting(Map.of("log", log))));
    apply(new Change.Put(new VertexId("A", 2), Update.setting(Map.of("log", log, "km", 4L))));

    assertThat(exportAndImport())
        .isEqualTo("{'do':[{'put':['A',1]},{'put':['A',2],'set':{'km':4}}]}\n");
    assertThat(said).hasSize(2).allMatch(line -> line.contains("property \"log\" of vertex"));
    assertThatThrownBy(check()::requireWhole).hasMessageContaining("left out");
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

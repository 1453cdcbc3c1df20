package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CoverageTest {
  private static final Definition LOADS = new Definition.Policy(false, "Load", "this.open");
  private static final Definition PARKING = new Definition.Policy(true, "AT", "true");
  private static final Policies POLICIES = Policies.among(List.of(LOADS, PARKING));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:X) RETURN 1",
        "MATCH (:`X`) RETURN 1",
        "MATCH (:Load:X) RETURN 1",
        "MATCH (:Load|(Load&!X)) RETURN 1",
        "MATCH (l) WHERE l:X RETURN 1",
        "MATCH (l:Load) OPTIONAL MATCH (l)-[:AT]->(:X) RETURN 1",
        "MATCH (l:Load) WHERE NOT (l)-[:AT]->(:X) RETURN 1",
        "MATCH (l:Load) RETURN [(l)-[:AT]->(x:X) | x.n]",
        "MATCH (l:Load) RETURN 1 ORDER BY COUNT { (:X) }",
        "CALL { RETURN 1 AS n UNION MATCH (:X) RETURN 2 AS n } RETURN n",
        "MATCH p = ANY SHORTEST (:Load)((:X)-[:AT]->())+(:Load) RETURN p",
        "CREATE (:X)",
        "MERGE (l:Load) ON CREATE SET l:X",
        "MATCH (l:Load) REMOVE l:X",
        "FOREACH (i IN [1] | CREATE (:Load:X))"
      })
  void aLabelIsFoundWhereverItIsNamed(String text) {
    assertThat(gapsOf(statement(text)).message()).isEqualTo("there is no policy for the label `X`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Load)-[:X]->() RETURN 1",
        "MATCH (:Load)-[e:AT|X*1..2]->() WHERE e[0]:X RETURN 1",
        "MATCH (:Load)(()-[:X]->()){1,2}() RETURN 1",
        "MATCH (a:Load), (b:Load) RETURN shortestPath((a)-[:X*]-(b))",
        "MATCH (l:Load) CREATE (l)-[:X]->(l)"
      })
  void soIsAnEdgeType(String text) {
    assertThat(gapsOf(statement(text)).message())
        .isEqualTo("there is no policy for the edge type `X`");
  }

  @Test
  void aPolicyForALabelDoesNotCoverTheTypeOfThatName() {
    assertThat(gapsOf(statement("MATCH (:AT)-[:Load]->(l) SET l:B")).message())
        .isEqualTo("there is no policy for the labels `AT`, `B`, or for the edge type `Load`");
    assertThat(gapsOf(statement("MATCH (l)-[e]->() WHERE l:Load AND e:AT RETURN 1")).isEmpty())
        .isTrue();
  }

  @Test
  void plainGuardsAndChangesCountAndMarkedGuardsDoNot() {
    var load = new VertexId("Load", 1L);
    var commit =
        new Commit(
            List.of(
                new Guard.Absent(new VertexId("A", 1L)),
                new Guard.Exists(new EdgePattern(null, "S", new VertexId("B", 1L)), Map.of()),
                new Guard.None(new Member("MATCH (:C) RETURN 1")),
                new Guard.None(new Member("MATCH (:Marked) RETURN 1"))),
            List.of(
                new Change.Put(load, Update.NONE.addingLabels(List.of("D"))),
                new Change.Delete(new VertexId("E", 1L)),
                new Change.Link(new EdgeId(load, "T", new VertexId("F", 1L)), Update.NONE),
                new Change.Unlink(new EdgePattern(load, "U", null))));

    var gaps =
        gapsOf(new Definition.Write(commit, true, Set.of(3), Map.of(), Map.of(), false, false));

    assertThat(gaps.labels()).containsExactly("A", "B", "C", "D", "E", "F");
    assertThat(gaps.types()).containsExactly("S", "T", "U");
  }

  @Test
  void onlyUnmarkedDefinitionsForConsolesNeedPolicies() {
    var text = new Member("MATCH (:X) RETURN 1");
    Map<String, Definition> all =
        Map.of(
            "open", new Definition.Query(text, true),
            "marked", new Definition.Query(text, true).marked(),
            "internal", new Definition.Query(text, false),
            "covered", statement("CREATE (:Load)"),
            "policy", new Definition.Policy(false, "Load", "(this)-[:T]->(:X)"));

    assertThat(Coverage.uncovered(all)).containsOnlyKeys("open");
  }

  @Test
  void aPatternWithNoNameIsRefusedWhereItCouldFindNothing() {
    Definition all = statement("MATCH (a)-->() RETURN a");

    assertThat(Coverage.gapsOf(all, Policies.NONE).message())
        .isEqualTo("there is no policy for any label, or for any edge type");
    assertThat(gapsOf(all).isEmpty()).isTrue();
    assertThat(Coverage.gapsOf(statement("RETURN 1"), Policies.NONE).isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          (a:A)-[:T|U]->(:B|C), (a) @ false @ false
          (a:A)-[:T]->(b) @ true @ false
          (a:!A) @ true @ false
          (:A)-[:T*1..2]->(:A) @ true @ false
          (:A)-->(:A) @ false @ true
          (:A)-[:!T]->(:A) @ false @ true
          """)
  void itTellsWhichPatternsMayComeToAnyName(String pattern, boolean anyLabel, boolean anyType) {
    Subjects subjects = Subjects.of("MATCH " + pattern + " RETURN 1", false);

    assertThat(List.of(subjects.hasAnyLabel(), subjects.hasAnyType()))
        .containsExactly(anyLabel, anyType);
  }

  private static Definition statement(String text) {
    return new Definition.Write(Commit.of(new Change.Cypher(new Member(text))), true);
  }

  private static Coverage.Gaps gapsOf(Definition definition) {
    return Coverage.gapsOf(definition, POLICIES);
  }
}

package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which edges the rows of a table make. */
class CsvEdgesTest extends WithFiles {
  @Test
  void everyRowIsAnEdgeUnlessMergingIsAskedFor() throws IOException {
    addVertices("A", "id\n1\n2");
    addEdges("PAID", "from,to,sum\n1,2,30\n2,1,5\n1,2,30");
    addEdges("PAID", "from,to,sum\n1,2,45");
    assertThat(loaded())
        .contains(
            "['A',2]],'set':{'sum':30}",
            "['A',1]],'set':{'sum':5}",
            "'#2'],'set':{'sum':30}",
            "'#3'],'set':{'sum':45}");
    assertNoted("PAID: 4 edges (2 are parallel");
    mergeParallel = true;
    assertThat(loaded()).contains("['A',2]],'set':{'sum':45}").doesNotContain("#");
  }

  @Test
  void anIdColumnIsTheKey() throws IOException {
    addVertices("A", "id\n1\n2");
    addEdges("PAID", "id,from,to\n71,1,2\n72,1,2");
    assertThat(loaded()).contains("'71'],'set':{'id':71}", "'72'],'set':{'id':72}");
    mergeParallel = true;
    assertThat(loaded()).contains("'71'],'set':{'id':71}", "'72'],'set':{'id':72}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"site_id,staff_id,ward_id", "site_id,staff_id,to_ward"})
  void theFirstColumnsAreNotTakenForTheEndsIfAnotherNamesALabel(String header) throws IOException {
    for (String label : List.of("Site", "Staff", "Ward")) {
      addVertices(label, "id\n1");
    }
    addEdges("WORKS", header + "\n1,1,1");
    assertRefused("staff_id", ":START_ID");
  }

  @Test
  void aDanglingEdgeIsRefusedFirstOrSkipped() throws IOException {
    addVertices("A", "id\n1\n2");
    addEdges("R", "from,to\n1,2\n1,9\n2,1");
    assertThatThrownBy(this::load).hasMessageContaining("line 3: [\"A\",9] is neither");
    assertThat(check().findDanglingEdges((_, ids) -> ids)).as("the graph has it").isEmpty();
    skipDangling = true;
    assertThat(loaded()).contains("[['A',1],'R',['A',2]]", "[['A',2],'R',['A',1]]");
  }

  @Test
  void anEndInNoneOfSeveralLabelsIsDanglingToo() throws IOException {
    addVertices("", ":ID,:LABEL\na,A\nb,B");
    addEdges("R", ":START_ID,:END_ID\nc,b\na,b\na,");
    assertRefused("line 2", "--skip-dangling-edges");
    skipDangling = true;
    assertThat(loaded()).contains("{'do':[{'link':[['A','a'],'R',['B','b']]}]}");
    assertNoted("2 rows are skipped");
  }

  @Test
  void aForeignKeyMakesEdges() throws IOException {
    addVertices("Truck", "id\n17");
    addVertices("Load", "id,tons,truck_id,after\n1,5,17,\n2,6,,1\n3,7,NULL,\\N");
    edges.add(new Import.Csv("ON", vertices.getLast().files(), List.of()));
    foreignKeys.add(new Import.ForeignKey("Load", List.of("after"), "AFTER", "Load"));
    assertThat(loaded())
        .endsWith(
            "{'do':[{'link':[['Load',1],'ON',['Truck',17]]},{'link':[['Load',2],'AFTER',['Load',1]]}]}\n");
  }

  @Test
  void oneOfSeveralForeignKeysIsNotGuessed() throws IOException {
    addVertices("Truck", "id\n1");
    addVertices("Dock", "id\n1");
    addVertices("Load", "id,truck_id,dock_id\n1,1,1");
    edges.add(new Import.Csv("ON", vertices.getLast().files(), List.of()));
    assertRefused("--foreign-key Load.");
  }

  @Test
  void compositeIdsStayApartAndAreFoundByEdges() throws IOException {
    addVertices("A", "zone:ID,n:ID\na:1,1\na,1:1\neu,17");
    addEdges("R", ":START_ID,:START_ID,:END_ID,:END_ID\na,1:1,eu,17");
    assertThat(loaded()).contains("'n':17", "'zone':'eu'", "[['A','a:1\\\\:1'],'R',['A','eu:17']]");
    assertNoted("A: 3 vertices;");
  }
}

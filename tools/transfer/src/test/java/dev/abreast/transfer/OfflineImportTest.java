package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link WithFiles#load} compares an offline import with commits, here and in the other tests. */
class OfflineImportTest extends WithFiles {
  private static final String UNIQUE_PLATE =
      "CREATE CONSTRAINT plates FOR (t:Truck) REQUIRE t.plate IS UNIQUE";

  private Path addLines(String... lines) throws IOException {
    commits.add(write(String.join("\n", lines).replace('\'', '"')));
    return commits.getLast();
  }

  /** Enough lines for several chunks. */
  private static String trucks(String lineEnd) {
    return IntStream.range(0, 20_000)
        .mapToObj("{'do':[{'put':['Truck',%d],'set':{'plate':'é%<d'}}]}"::formatted)
        .collect(Collectors.joining(lineEnd));
  }

  private void assertRefusedOffline(ErrorCode code, List<String> constraints, String... words) {
    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(() -> loadOffline(constraints))
        .withMessageContainingAll(words)
        .matches(refusal -> refusal.code() == code);
  }

  @Test
  void aSmallHeapLimitsTheThreads() {
    assertThat(OfflineImport.coresToUse(32, 64L << 20)).isOne();
    assertThat(OfflineImport.coresToUse(32, 512L << 20)).isEqualTo(4);
    assertThat(OfflineImport.coresToUse(32, 30L << 30)).isEqualTo(32);
  }

  @Test
  void linesThatCannotBeSortedApplyInTheirTurn() throws IOException {
    addVertices("Truck", "id,tons\n1,5\n2,6\n");
    addLines(
        trucks("\n"),
        "{'do':[{'link':[['Truck',1],'TOWS',['Truck',2]],'add':{'times':1}}]}",
        "{'if':[{'exists':['Truck',2],'with':{'tons':6}}],'do':[{'delete':['Truck',3]}]}",
        "{'do':[{'put':['Truck',3],'set':{'tons':1}}]}");
    addLines(
        "{'do':[{'cypher':'MATCH (t:Truck {tons: 6}) SET t.heavy = true'}]}",
        "{'do':[{'put':['Truck',-1],'if_exists':true},{'put':['Truck',1],'add':{'tons':2}}]}");
    assertThat(loaded())
        .contains("{'put':['Truck',3],'set':{'tons':1}}", "'tons':7", "'heavy':true")
        .doesNotContain("-1");
  }

  @Test
  void aLineMayBeLongerThanAChunk() throws IOException {
    String text = "x".repeat(3 << 20);
    addLines("\uFEFF{'do':[{'put':['Truck',1],'set':{'log':'" + text + "'}}]}", trucks("\n"));
    assertThat(load()).contains(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aRefusalNamesItsLine(String lineEnd) throws IOException {
    addVertices("Depot", "id\n1\n2\n");
    Path file =
        addLines(
            trucks(lineEnd),
            "",
            "{'do':[{'link':[['Truck',1],'AT',['Depot',3]]}]}",
            "{'do':[{'put':['Depot',3]}]}");
    assertRefusedOffline(
        ErrorCode.MISSING_VERTEX, List.of(), file + ", line 20002: [\"Depot\",3] does not exist");
  }

  @Test
  void soDoesThatOfAGuard() throws IOException {
    Path file = addLines(trucks("\n"), "{'if':[{'absent':['Truck',2]}],'do':[]}");
    assertRefusedOffline(ErrorCode.GUARD_FAILED, List.of(), file + ", line 20001: ");
  }

  @Test
  void andThatOfAChangeWhichNoCommitMayHave() throws IOException {
    Path file =
        addLines(
            trucks("\n"), "{'do':[{'put':['Truck',1],'remove_labels':['Truck']}]}", trucks("\n"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadOffline(List.of()))
        .withMessageStartingWith(file + ", line 20001: the first label");
  }

  @Test
  void aDanglingEdgeIsRefusedOrSkipped() throws IOException {
    addVertices("Truck", "id\n1\n2\n");
    addEdges("TOWS", "from,to\n1,2\n1,2\n1,3\n");
    assertRefusedOffline(ErrorCode.MISSING_VERTEX, List.of(), "line 4", "--skip-dangling-edges");
    skipDangling = true;
    assertThat(loaded()).contains("'#2'").doesNotContain("3");
  }

  @Test
  void anExportThatIsCutShortIsRefused() throws IOException {
    addLines(ExportMarks.FIRST, trucks("\n"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadOffline(List.of()))
        .withMessageContaining("cut short");
  }

  @Test
  void theGraphHasItsConstraints() throws IOException {
    addLines(trucks("\n"));
    try (Graph graph = loadOffline(List.of(UNIQUE_PLATE))) {
      assertThat(graph.definitions().constraints()).containsOnlyKeys("plates");
    }
  }

  @Test
  void aViolationNamesItsRows() throws IOException {
    addVertices("Truck", "id,plate\na,X\nb,é7\n");
    Path table = vertices.getFirst().files().getFirst();
    Path file = addLines(trucks("\n"));
    assertRefusedOffline(
        ErrorCode.BAD_VALUE,
        List.of(UNIQUE_PLATE),
        table + ", line 3; " + file + ", line 8: the constraint \"plates\" does not hold",
        "[\"Truck\",\"b\"]",
        "[\"Truck\",7]");
    try (var files = Files.list(folder)) {
      assertThat(files).containsExactlyInAnyOrder(table, file);
    }
  }

  @Test
  void onlyAStatementThatCreatesAConstraintIsTaken() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadOffline(List.of("DROP CONSTRAINT plates")))
        .withMessageContaining("CREATE CONSTRAINT");
  }
}

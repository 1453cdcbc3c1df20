package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.model.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each form of files and options that Neo4j's import tutorial teaches gives the same graph. */
class BulkImportTest extends InShell {
  private static final String SHIPS =
      """
      shipId:ID,title,built:int,:LABEL
      imo0041,"Grey Heron",1988,Ship
      imo0042,"Grey Heron II",2004,Ship;Ferry
      """;
  private static final String CREW =
      """
      sailorId:ID,name,:LABEL
      ines,"Ines Duarte",Sailor
      olek,"Olek Nowak, Jr.",Sailor
      """;
  private static final String POSTS =
      """
      :START_ID,post,:END_ID,:TYPE
      ines,"Master",imo0041,SERVED_ON
      ines,"Pilot",imo0042,SERVED_ON
      olek,"Cook",imo0042,SERVED_ON
      """;
  private static final String FILES =
      "--nodes=in/ships.csv --nodes=in/crew.csv --relationships=in/posts.csv";
  private static final String VERTICES =
      "MATCH (v) RETURN labels(v), coalesce(v.shipId, v.sailorId), coalesce(v.title, v.name) AS name,"
          + " v.built + 1 ORDER BY name";
  private static final String EDGES =
      "MATCH (a)-[e]->(b) RETURN a.name, type(e), e.post, b.title ORDER BY a.name, b.title";
  private static final String GRAPH =
      "[[[Ship], imo0041, Grey Heron, 1989], [[Ship, Ferry], imo0042, Grey Heron II, 2005],"
          + " [[Sailor], ines, Ines Duarte, null], [[Sailor], olek, Olek Nowak, Jr., null]]"
          + "[[Ines Duarte, SERVED_ON, Master, Grey Heron], [Ines Duarte, SERVED_ON, Pilot, Grey Heron II],"
          + " [Olek Nowak, Jr., SERVED_ON, Cook, Grey Heron II]]";

  private Client client;

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    client = Client.connect("http://127.0.0.1:" + port);
    Files.createDirectory(shell.folder.resolve("in"));
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void plainFilesOtherDelimitersAndLists() throws Exception {
    write(SHIPS, CREW, POSTS);
    assertThat(load(FILES)).isEqualTo(GRAPH);

    write(otherDialect(SHIPS), otherDialect(CREW), otherDialect(POSTS));
    assertThat(load("--delimiter=; --array-delimiter=U+007C --quote=' " + FILES)).isEqualTo(GRAPH);

    write(
        SHIPS, CREW, POSTS.replace(",post,", ",post:string[],").replace("Cook", "Cook;Deck hand"));
    assertThat(load(FILES))
        .isEqualTo(GRAPH.replaceAll("Master|Pilot", "[$0]").replace("Cook", "[Cook, Deck hand]"));
  }

  @Test
  void headersAndPartsInFilesOfTheirOwn() throws Exception {
    for (var table : Map.of("ships", SHIPS, "crew", CREW, "posts", POSTS).entrySet()) {
      String[] lines = table.getValue().split("(?<=\n)", 3);
      Files.writeString(file(table.getKey() + "-header.csv"), lines[0]);
      Files.writeString(file(table.getKey() + "-part1.csv"), lines[1]);
      Files.writeString(file(table.getKey() + "-part2.csv"), lines[2]);
      Files.writeString(file(table.getKey() + ".csv"), lines[1] + lines[2]);
      try (var zip = new ZipOutputStream(Files.newOutputStream(file(table.getKey() + ".zip")))) {
        zip.putNextEntry(new ZipEntry("rows.csv"));
        zip.write((lines[1] + lines[2]).getBytes(UTF_8));
        zip.putNextEntry(new ZipEntry("__MACOSX/._rows.csv"));
      }
    }
    for (String rows : List.of("$1.csv", "$1-part1.csv,$1-part2.csv", "$1-part.*", "$1.zip")) {
      assertThat(load(FILES.replaceAll("(in/\\w+)\\.csv", "$1-header.csv," + rows)))
          .as(rows)
          .isEqualTo(GRAPH);
    }
  }

  @Test
  void labelsAndTypesOnTheCommandLineAndIdSpaces() throws Exception {
    String[] ships = withoutLastColumn(SHIPS).split("(?<=\n)", -1);
    write(ships[0] + ships[1], withoutLastColumn(CREW), POSTS);
    Files.writeString(file("ferries.csv"), ships[0] + ships[2]);
    assertThat(
            load(
                "--nodes=Ship=in/ships.csv --nodes=Ship:Ferry=in/ferries.csv"
                    + " --nodes=Sailor=in/crew.csv --relationships=in/posts.csv"))
        .isEqualTo(GRAPH);

    String typed = FILES.replace("=in/posts", "=SERVED_ON=in/posts");
    write(SHIPS, CREW, withoutLastColumn(POSTS));
    assertThat(load(typed)).isEqualTo(GRAPH);

    write(
        numbered(SHIPS).replace(":ID", ":ID(Ship-ID)"),
        numbered(CREW).replace(":ID", ":ID(Sailor-ID)"),
        numbered(withoutLastColumn(POSTS))
            .replace(":START_ID", ":START_ID(Sailor-ID)")
            .replace(":END_ID", ":END_ID(Ship-ID)"));
    assertThat(load(typed)).isEqualTo(numbered(GRAPH));
  }

  @Test
  void danglingEdgesAndRepeatedIds() throws Exception {
    write(SHIPS, CREW, POSTS + "nemo,\"Guest\",imo0041,SERVED_ON\n");
    Shell.Program refused = start(FILES);
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains("posts.csv, line 5", "nemo");
    assertThat(takeGraph()).isEqualTo("[][]");
    assertThat(load("--skip-bad-relationships " + FILES)).isEqualTo(GRAPH);

    write(SHIPS, CREW + "ines,\"Ines Other\",Sailor\n", POSTS);
    assertThat(start(FILES).result()).contains("1 duplicate rows are merged");
    assertThat(takeGraph()).isEqualTo(GRAPH.replace("Duarte", "Other"));
    assertThat(load("--skip-duplicate-nodes=true " + FILES)).isEqualTo(GRAPH);
  }

  private static String otherDialect(String table) {
    return table.replace(';', '|').replaceAll(",(?! )", ";").replace('"', '\'');
  }

  private static String withoutLastColumn(String table) {
    return table.replaceAll(",[^,\n]*\n", "\n");
  }

  /** Gives ships and sailors the same ids. */
  private static String numbered(String text) {
    return text.replaceAll("imo0041|ines", "1").replaceAll("imo0042|olek", "2");
  }

  private Path file(String name) {
    return shell.folder.resolve("in").resolve(name);
  }

  private void write(String ships, String crew, String posts) throws IOException {
    Files.writeString(file("ships.csv"), ships);
    Files.writeString(file("crew.csv"), crew);
    Files.writeString(file("posts.csv"), posts);
  }

  private Shell.Program start(String options) throws IOException {
    List<String> command = new ArrayList<>(List.of("import", url));
    command.addAll(List.of(options.split(" ")));
    return shell.abreast(command.toArray());
  }

  private String load(String options) throws Exception {
    start(options).result();
    return takeGraph();
  }

  /** Prints the graph, and empties it. */
  private String takeGraph() {
    var state = client.query(Map.of("v", new Member(VERTICES), "e", new Member(EDGES))).join();
    client.commit(new CommitBuilder().cypher("MATCH (v) DETACH DELETE v", Map.of()).build()).join();
    return state.rows("v").toString() + state.rows("e");
  }
}

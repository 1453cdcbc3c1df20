package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files go through an import into a graph, and are read back as its export. */
class ImportTest extends WithFiles {
  private static final String TRUCKS =
      """
      {"do":[{"put":["Truck",17],"set":{"kg":1.5,"name":"Zoë, \\"Z\\""}},\
      {"put":["Truck","007"],"set":{"kg":2.0}}]}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,kg\n17,\"Zoë, \"\"Z\"\"\",1.5\n007,,2\n",
        "id:ID(Truck),name:string,kg:double\n17,\"Zoë, \"\"Z\"\"\",1.5\n007,,2",
        "\uFEFFID,name,kg:FLOAT\r\n17,\"Zoë, \"\"Z\"\"\",1.5\r\n\r\n007,,2\r\n,,\r\n",
        "\n\n:id;name;kg;\n17;Zoë, \"Z\";1.5;\n007;;2;\n",
        "sep=;\nid;name;kg\n17;Zoë, \"Z\";1.5\n007;;2",
        "Truck ID:IGNORE\tid\tname\tkg\nx\t17\tZoë, \"Z\"\t1.5\ny\t007\t\t2.0\n",
        "# Trucks, \"all\n#\nid,name,kg\n17,\"Zoë, \"\"Z\"\"\",1.5\n# a, b, c\n007,\\N,2\n",
        "id,name,kg\n17,\"Zoë, \"\"Z\"\"\", 1.5\n# sold\n 007 ,,2 \n",
        "id, name, kg\n17, \"Zoë, \"\"Z\"\"\", 1.5\n007, , 2\n",
        "\"id\",\"name\",\"kg\"\n\"17\",\"Zoë, \"\"Z\"\"\",\"1.5\"\n\"007\",\"\",\"2\"\n",
        "id | name | kg\r17 | Zoë, \"Z\" | 1.5\r007 | | 2\r"
      })
  void aFileAsPeopleSaveItReadsLikeACleanOne(String text) throws IOException {
    addVertices("Truck", text);
    assertThat(load()).isEqualTo(TRUCKS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                              | 1 | empty
          name,kg/a,1                     | 1 | no id column
          Trucks of 2026//id,kg/1,2       | 1 | no id column
          id,kg,kg/1,2,3                  | 1 | two columns
          id,:TYPE/1,2                    | 1 | no place
          id,name/1,'a'/2,'b c'           | 2 | --quote
          'id','name'/1,a                 | 1 | --quote
          id,name/1,'a, b'                | 2 | --quote
          id,kg/1,10/2,20/Total,30        | 4 | totals
          id,kg/1,10/2,20/Alle,30         | 4 | totals
          id,kg/a,1.5/b,2/Grand Total,3.5 | 4 | totals
          id,due:date/1,2026-11-31        | 2 | is not a date
          id,:LABEL/1,"A,B"               | 2 | --array-delimiter
          plate:ID,id/1,2                 | 1 | only the id column
          id,kg/1,2/2,3,4                 | 3 | 3 fields
          id,kg/1,2/2                     | 3 | 1 fields
          id,kg/1,2/id,kg                 | 3 | repeated
          id,,kg/1,x,2                    | 2 | no name
          id,kg:long/1,2//2,heavy         | 4 | "heavy" in column "kg" is not a long
          id;kg/1;2/2;1,5                 | 3 | --decimal-comma
          id,kg/1,"1,234"                 | 2 | several ways
          id,n/1,0.5/2,9007199254740993   | 3 | lose digits
          id,name/1,"two/lines"/,b        | 4 | an id is empty
          id,name/1,a/2,"open/3,c         | 3 | never closes
          id,name/1,a/2,"x"y              | 2 | not well-formed
          id,name/1.23457E+11,a           | 2 | spreadsheet
          id:long,name/A7,a               | 2 | not a 64-bit integer
          """)
  void aFaultyFileIsRefusedWithItsLineAndCause(String text, int line, String cause)
      throws IOException {
    addVertices("Truck", text.replace('/', '\n'));
    assertRefused("0, line " + line + ": ", cause);
  }

  @Test
  void anotherEncodingIsNamed() throws IOException {
    addVertices("Truck", "");
    Files.writeString(vertices.getFirst().files().getFirst(), "id,name\n1,a\n2,Zoë\n", ISO_8859_1);
    assertRefused("line 3", "save the file as UTF-8");
    Files.writeString(vertices.getFirst().files().getFirst(), "id,name\n1,a\n", UTF_16);
    assertRefused("line 1", "save the file as UTF-8");
  }

  @Test
  void aPlainColumnTakesTheTypeThatAllItsValuesFit() throws IOException {
    addVertices(
        "A",
        "id,n,zip,ok,big,tags:long[],note\n1,-5,02134,TRUE,12345678901234567890,1;2,\"a\nb\"\n2,7,10001,false,1,,\n");
    assertThat(load())
        .contains(
            """
            {"big":"12345678901234567890","n":-5,"note":"a\\nb","ok":true,"tags":[1,2],"zip":"02134"}\
            """,
            """
            {"big":"1","n":7,"ok":false,"zip":"10001"}\
            """);
    assertThat(summary).contains("  note: \"zip\" is text, because line 2 has \"02134\"");
  }

  @Test
  void namesThatAreEasyToMisspellAreShownAsAQueryWritesThem() throws IOException {
    addVertices("Ward", "id,Floor,beds,Ward name\n1,2,3,East");
    load();
    assertThat(summary).anyMatch(line -> line.endsWith("must write x.Floor, x.`Ward name`"));
  }

  @Test
  void decimalCommasAreReadWhenAskedFor() throws IOException {
    dialect = new Dialect(null, null, null, ';', List.of(), false, true);
    addVertices("A", "id;kg;n:double\n1;1.234,5;0,5\n");
    assertThat(load()).contains("{\"kg\":1234.5,\"n\":0.5}");
  }

  @Test
  void aPointThatCannotPartThousandsIsADecimalOne() throws IOException {
    dialect = new Dialect(null, null, null, ';', List.of(), false, true);
    addVertices("A", "id;n:double\n1;0.125\n");
    assertThat(load()).contains("{\"n\":0.125}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lat", "lat:double", "lat:double[]"})
  void aColumnWhosePointsMeanTwoThingsIsRefused(String heading) throws IOException {
    dialect = new Dialect(null, null, null, ';', List.of(), false, true);
    addVertices("A", "id;" + heading + "\n1;40.12\n2;40.123\n");
    assertRefused("line 3", "\"40.123\"", "line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":START_ID(L),:END_ID(truck),since:long\n5,17,9",
        "since,load_id,truck_id\n9,5,17",
        "load_id,since,truck_id\n5,9,17",
        "to_truck,since,from_load_id\n17,9,5",
        "since,:end_id,:Start_Id\n9,17,5",
        "from,to,since\n5,17,9",
        "load_id,Truck,since\n5,17,9"
      })
  void theEndsOfEdgesAreFoundByGroupLabelOrId(String text) throws IOException {
    addVertices("Load", ":ID(L)\n5");
    addVertices("", "id:ID(Truck)\n17");
    addEdges("ON", text);
    assertThat(load())
        .contains("{\"link\":[[\"Load\",5],\"ON\",[\"Truck\",17]],\"set\":{\"since\":9}}");
  }

  @Test
  void anIdThatTwoLabelsHaveIsNotGuessed() throws IOException {
    addVertices("", ":ID,:LABEL\n1,Load\n1,Truck");
    addEdges("ON", "source,target\n1,1");
    assertRefused("line 2", "is in Load and Truck");
  }

  @Test
  void stringIdsAreStringsInEveryFile() throws IOException {
    addVertices("Load", "ref:ID(Load){id-type:string}\n5");
    addEdges("", ":START_ID(Load),:END_ID(Load),:TYPE\n5,5,NEXT");
    String expected = load();
    assertThat(expected)
        .contains("{\"ref\":\"5\"}", "[[\"Load\",\"5\"],\"NEXT\",[\"Load\",\"5\"]]");
    Files.writeString(vertices.getFirst().files().getFirst(), "ref:ID\n5");
    idType = IdType.STRING;
    assertThat(load()).isEqualTo(expected);
  }

  @Test
  void mergedDuplicatesAreCounted() throws IOException {
    addVertices("A", "id,x,y\n1,1,1\nb,1,1\n1,2,");
    addEdges("R", "from,to,:KEY\n1,b,\n1,b,k\n1,b,\nb,1,");
    assertThat(load()).contains("{\"x\":2,\"y\":1}");
    assertThat(String.join("\n", summary))
        .contains(
            "A: 2 vertices (1 duplicate rows", "R: 3 edges (1 duplicate rows", "1 are strings");
  }

  @Test
  void anExportIsImportedAsItWas() throws IOException {
    String export =
        """
        {"do":[{"put":["A","17"],"set":{"big":{"$int":"9007199254740993"},"l":[1,2.0,"x",true],\
        "nan":{"$double":"NaN"},"z":-0.0}},{"put":["A",17]}]}
        {"do":[{"link":[["A","17"],"R",["A",17]]},{"link":[["A","17"],"R",["A",17],"k"],"set":{"id":1}}]}
        """;
    commits.add(write("\uFEFF\n" + export.replace("\n", "\r\n\r\n")));
    assertThat(load()).isEqualTo(export);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void aCompressedExportIsImportedWhole(int count) throws IOException {
    Path file = folder.resolve("graph.jsonl.gz");
    try (Graph graph = new Graph();
        OutputStream out = Files.newOutputStream(file)) {
      for (long id = 0; id < count; id++) {
        graph.apply(0, Commit.of(new Change.Put(new VertexId("A", id), Update.NONE)));
      }
      new Export(graph, _ -> {}).writeCompressedTo(out);
    }
    commits.add(file);
    assertThat(check().changes()).isEqualTo(count);
  }

  @Test
  void aVertexThatIsLongerThanARequestIsExportedInParts() throws IOException {
    String line =
        "{\"do\":[{\"put\":[\"A\",1],\"set\":{\"%s\":\"" + "\\n".repeat(5 << 20) + "\"}}]}\n";
    String export = line.formatted("a") + line.formatted("b");
    commits.add(write(export));
    assertThat(load().equals(export)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1700000000000000001", "1e6"})
  void aListThatFilledARequestIsExportedAsOne(String element) throws IOException {
    int count = (Limits.REQUEST_BYTES - 1000) / (element.length() + 1);
    String line =
        "{\"do\":[{\"put\":[\"A\",1],\"set\":{\"l\":[%s]}}]}\n"
            .formatted(String.join(",", Collections.nCopies(Math.min(count, 1_700_000), element)));
    commits.add(write(line));
    assertThat(load().equals(line)).isTrue();
  }

  @Test
  void aFaultyCommitIsRefusedWithItsLine() throws IOException {
    commits.add(write("{\"do\":[]}\n\n{\"do\":[{\"put\":[\"A\",1],\"sett\":{}}]}"));
    assertRefused("line 3", "sett");
    commits.set(0, write("[\n{\"do\":[]}\n]"));
    assertRefused("line 1", "each line must be one commit");
  }
}

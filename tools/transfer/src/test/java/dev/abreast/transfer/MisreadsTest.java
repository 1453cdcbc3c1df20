package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Limits;
import dev.abreast.protocol.RequestJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that could be taken for something else: each loads as it is meant, or is refused. */
class MisreadsTest extends WithFiles {
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aCarriageReturnInQuotesIsText(String end) throws IOException {
    addVertices("A", String.join(end, "id,s", "1,\"a\rb\"", "2,", "3,\"c\r\"", ""));
    assertThat(loaded()).contains("1],'set':{'s':'a\\rb'}", "['A',2]", "3],'set':{'s':'c\\r'}");
  }

  @Test
  void aSpaceMayBeTheSeparator() throws IOException {
    dialect = new Dialect(' ', null, null, ';', List.of(), false, false);
    addVertices("A", "id x y\n1 2 3\n");
    assertThat(loaded()).isEqualTo("{'do':[{'put':['A',1],'set':{'x':2,'y':3}}]}\n");
  }

  @Test
  void withNoHeaderTheSeparatorIsTheOneThatFits() throws IOException {
    headerless("id,s", "1\tSmith, John\n");
    assertThat(loaded()).contains("['A',1],'set':{'s':'Smith, John'}");
    headerless("id,s", "1;a, b, c\n2;d\n");
    assertThat(loaded()).contains("['A',1],'set':{'s':'a, b, c'}");
    headerless("id,x,y", "1;52,5;13,4\n");
    assertRefused("line 1", "--delimiter");
    dialect = new Dialect(null, null, null, ';', List.of(), false, true);
    assertThat(loaded()).contains("['A',1],'set':{'x':52.5,'y':13.4}");
  }

  @Test
  void aRowThatStartsWithAHashIsNoComment() throws IOException {
    headerless("id", "# tags\n#java\n##\u00e9\ngo\n#zig\n# end\n");
    assertThat(loaded()).contains("'#java'", "'##\u00e9'", "'#zig'").doesNotContain("tags", "end");
    headerless("id,n", "#generated\n#java,1\n");
    assertThat(loaded()).contains("'#java'").doesNotContain("generated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,b,a\n2,y,\"x\"", "ID,A,B\n2,x,y", "2,x,y", "b,a,id:ID\ny,x,2"})
  void aLaterFilesColumnsGoByItsOwnHeader(String later) throws IOException {
    vertices.add(new Import.Csv("A", List.of(write("id,a,b\n1,p,q"), write(later)), List.of()));
    assertThat(loaded()).contains("['A',2],'set':{'a':'x','b':'y'}");
    assertNoted("A: 2 vertices");
  }

  @Test
  void aLaterFileMayHaveItsEndsTheOtherWayRound() throws IOException {
    addVertices("A", "id\n1\n2");
    var files = List.of(write(":START_ID,:END_ID\n"), write(":END_ID,:START_ID\n1,2"));
    edges.add(new Import.Csv("R", files, List.of()));
    assertThat(loaded()).contains("[['A',2],'R',['A',1]]");
  }

  @Test
  void anotherHeaderIsNoRow() throws IOException {
    vertices.add(new Import.Csv("A", List.of(write("id,a\n1,p"), write("id,c\n2,x")), List.of()));
    assertRefused("1, line 1", "looks like a header");
    for (String repeat : List.of("\uFEFFid,a", "A,ID")) {
      vertices.clear();
      addVertices("A", "id,a\n1,p\n" + repeat + "\n2,q");
      assertRefused("line 3", "header is repeated");
    }
    vertices.clear();
    addVertices("State", "id\nHI\nID\n\uFEFFIL");
    assertThat(loaded()).contains("'ID'", "'IL'");
  }

  @Test
  void aFilesOwnHeaderIsNoRowUnderAGivenOne() throws IOException {
    vertices.add(new Import.Csv("A", List.of(write("id,title\n1,p")), List.of("id:ID", "name")));
    assertRefused("line 1", "looks like a header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,due:datetime{timezone:America/New_York},note",
        "id:ID{label:Van},due,note",
        "id,due,note:IGNORE",
        "id,due,note:string[]"
      })
  void aLaterHeaderMayNotSayMoreThanTheFirst(String later) throws IOException {
    Path first = write("id,due:datetime{timezone:Europe/Berlin},note\n");
    vertices.add(new Import.Csv("A", List.of(first, write(later + "\n")), List.of()));
    assertRefused("1, line 1", "the table's first has");
  }

  @Test
  void aLaterHeaderWithMostNamesChangedIsNoRow() throws IOException {
    var files = List.of(write("id,a,b,c,d\n1,2,3,4,5"), write("id,w,x,y,z\n2,3,4,5,6"));
    vertices.add(new Import.Csv("A", files, List.of()));
    assertRefused("1, line 1", "looks like a header");
  }

  @Test
  void aFileWithNoHeaderMayQuoteEveryField() throws IOException {
    List<String> header = List.of("id", "name");
    vertices.add(new Import.Csv("A", List.of(write("\"1\",\"\"\n\"2\",\"p\"\n")), header));
    vertices.add(new Import.Csv("B", List.of(write("\"1\",\"\"\n2,p\n")), header));
    assertThat(loaded()).contains("{'put':['A',1]}", "['B',1],'set':{'name':''}");
  }

  @Test
  void aQuoteInACommentHidesNoRow() throws IOException {
    addVertices("A", "# sizes\nid,a\n1,p\n# wide,\"3\n2,q\n3,4\"\n");
    assertRefused("line 4", "--comment");
  }

  @Test
  void aQuotedHeaderDoesNotMakeAFileThatQuotesEveryField() throws IOException {
    addVertices("A", "'id','note','depot'\n'a','','north'\n'b','x',\n".replace('\'', '"'));
    assertThat(loaded()).contains("'note':''");
    vertices.clear();
    addVertices("A", "'id','note',\n'a','',\n# north, east, west\n'b','x',\n".replace('\'', '"'));
    assertThat(loaded()).doesNotContain("'note':''");
  }

  @Test
  void anIdNeverOverwritesAnotherValueOfItsName() throws IOException {
    addVertices("A", "plate:ID,plate\nB1,B1\nB2,\n");
    assertThat(loaded()).contains("'plate':'B1'", "'plate':'B2'");
    addVertices("B", "plate:ID,plate\nB1,B 1\n");
    assertRefused("line 2", "two columns are called");
  }

  @Test
  void aKeyCalledNullLinksOnlyIfTheFilesHaveSuchAVertex() throws IOException {
    addVertices("Customer", "id\nNull\n");
    addVertices("Load", "id,customer\n1,Null\n2,null\n3,NULL\n4,\n");
    foreignKeys.add(new Import.ForeignKey("Load", List.of("customer"), "FOR", "Customer"));
    assertThat(loaded()).containsOnlyOnce("'FOR'").contains("['Load',1],'FOR',['Customer','Null']");
  }

  @Test
  void aLaterHeaderThatNamesTheKeyInAnotherCaseIsNoRow() throws IOException {
    var files = List.of(write("id,lat,lon\n1,52,13\n"), write("ID,Latitude,Longitude\n2,48,11\n"));
    vertices.add(new Import.Csv("Depot", files, List.of()));
    assertRefused("looks like a header");
  }

  @Test
  void aCommentSaysNothingOfEscapes() throws IOException {
    addVertices("A", "id\ts\n1\tC:\\\\in\n% note\n2\t\\N\n");
    dialect = new Dialect(null, null, '%', ';', List.of(), false, false);
    assertThat(loaded()).contains("'s':'C:\\\\in'");
  }

  @Test
  void aCallOfANamedWriteIsRefusedAsThat() throws IOException {
    commits.add(write("{\"name\":\"trip\",\"params\":{}}"));
    assertRefused("line 1", "named write");
  }

  @Test
  void theTextOfPostgresCopyIsReadWithItsEscapes() throws IOException {
    addVertices("A", "id\ts\n1\tC:\\\\in\n2\ta\\nb\n3\t\"H\"\n4\t\"\n5\t\"\n6\t\\N\n7\t\\\\N\n");
    assertThat(loaded())
        .contains("'s':'C:\\\\in'", "'s':'a\\nb'", "'s':'\\'H\\''", "5],'set':{'s':'\\''}")
        .contains("{'put':['A',6]}", "'s':'\\\\N'");
    assertNoted("backslash escapes");
  }

  @Test
  void tabsThatMayBeEitherFormatAreRefusedUntilTheQuoteIsNamed() throws IOException {
    addVertices("A", "id\ts\n1\tC:\\new\n");
    assertRefused("line 2", "--quote '\\'");
    dialect = new Dialect(null, '"', null, ';', List.of(), false, false);
    assertThat(loaded()).contains("'C:\\\\new'");
    dialect = new Dialect(null, '\\', null, ';', List.of(), false, false);
    assertThat(loaded()).contains("'C:\\new'");
  }

  @Test
  void tabsThatPostgresCannotHaveWrittenAreCsv() throws IOException {
    addVertices("A", "id\ts\n1\tC:\\new\\data\n2\t\\N\n");
    addVertices("B", "id\ts\n1\t\"a\nb\"\n2\t\\N\n");
    assertThat(loaded()).contains("'C:\\\\new\\\\data'", "'s':'a\\nb'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"string", "long"})
  void aForeignKeysTypeLeavesItsTargetsIdsAlone(String type) throws IOException {
    addVertices("Truck", "id\n7\n007\nA7");
    addVertices("Load", "id,truck_id:" + type + "\n5,7");
    foreignKeys.add(new Import.ForeignKey("Load", List.of("truck_id"), "ON", "Truck"));
    assertThat(loaded()).contains("'007'", "'A7'", "'ON',['Truck',7]");
  }

  @Test
  void aLaterHeadingCannotChangeIdsThatAreChecked() throws IOException {
    addVertices("Truck", "id\n7");
    addVertices("Truck", "id:long\n8");
    assertThat(loaded()).contains("['Truck',7]", "['Truck',8]");
    vertices.removeLast();
    addVertices("Truck", "id:ID{id-type:string}\n8");
    assertRefused("line 1", "--id-type Truck=string");
  }

  @Test
  void aPropertyIsNotTakenForAnEnd() throws IOException {
    addVertices("Person", "id\n7\n2001\n2005");
    addVertices("Company", "id\n3");
    for (String rest : List.of("source\n7,3,2001", "from:date,to:date\n7,3,2001,2005")) {
      addEdges("AT", "person_id,company_id," + rest);
      assertThat(loaded()).contains("[['Person',7],'AT',['Company',3]]");
      edges.clear();
    }
    addEdges("AT", "person_id,company_id,from,to\n7,3,2001,2005");
    assertRefused("line 1", "\"person_id\" and \"company_id\", or in \"from\" and \"to\"");
  }

  @Test
  void aSkippedDuplicateMakesNoEdge() throws IOException {
    skipDuplicates = true;
    addVertices("Truck", "id\n1\n2");
    addVertices("Load", "id,truck_id\n5,1\n5,2\n6,");
    addVertices("Load", "id,truck_id\n6,2\n5,9");
    foreignKeys.add(new Import.ForeignKey("Load", List.of("truck_id"), "ON", "Truck"));
    assertThat(loaded()).endsWith("{'do':[{'link':[['Load',5],'ON',['Truck',1]]}]}\n");
    assertNoted("ON: 1 edges");
  }

  @ParameterizedTest
  @ValueSource(strings = {"person_id,company_id,n", "person_id,n,company_id"})
  void aFlatFileKeepsTheEdgesOfRepeatedVertices(String header) throws IOException {
    skipDuplicates = true;
    List<Path> flat = List.of(write(header + "\n1,10,10\n1,11,11\n2,10,10"));
    vertices.add(new Import.Csv("Person", flat, List.of()));
    vertices.add(new Import.Csv("Company", flat, List.of()));
    edges.add(new Import.Csv("AT", flat, List.of()));
    assertThat(loaded()).contains("[['Person',1],'AT',['Company',11]]");
  }

  @Test
  void edgesWithBothEndsStatedAreNoForeignKey() throws IOException {
    skipDuplicates = true;
    addVertices("Company", "id\n10\n11");
    addVertices("Person", "person_id,company_id\n1,10\n1,11");
    edges.add(new Import.Csv("AT", vertices.getLast().files(), List.of()));
    assertThat(loaded()).contains("[['Person',1],'AT',['Company',11]]");
  }

  @Test
  void aColumnOfWordsThatMayBeTextIsNotDropped() throws IOException {
    addVertices("A", "id,hazard\n1,\"None\"");
    assertThat(loaded()).contains("'hazard':'None'");
    addVertices("B", "id,region\n1,NULL\n2,NA");
    assertRefused("line 3", "region:string", "--null \"NA\"");
    dialect = new Dialect(null, null, null, ';', List.of("NA"), false, false);
    assertThat(loaded()).contains("{'put':['B',2]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id:anne,role:eng", "1,role:admin", "ID,Idaho"})
  void aFirstRowThatResemblesTheGivenHeaderIsLoaded(String row) throws IOException {
    headerless("id,role", row + "\nTX,Texas");
    assertThat(loaded()).contains("'role':'" + row.substring(row.indexOf(',') + 1) + "'");
  }

  @Test
  void totalsMayBeAloneInTheLastFile() throws IOException {
    var files = List.of(write("id,n\n1,10\n2,20"), write("Total,30"));
    vertices.add(new Import.Csv("A", files, List.of()));
    assertRefused("1, line 1", "totals");
  }

  @Test
  void aColumnOfNothingButNullsSetsNothing() throws IOException {
    addVertices("A", "id,tons,land:string\n1,NULL,NA\n2,NULL,NA");
    assertThat(loaded()).contains("['A',1],'set':{'land':'NA'}").doesNotContain("NULL");
    assertNoted("\"tons\" has no value");
  }

  @Test
  void aWordOfAVocabularyIsAPropertyAndAnotherRoleIsNoted() throws IOException {
    addVertices("A", "id,rdfs:label,kind:label\n1,Berlin,City");
    addEdges("R", "from,to,dc:type\n1,1,ring");
    assertThat(loaded()).contains("'rdfs:label':'Berlin'", "['City']", "'R'", "'dc:type':'ring'");
    assertNoted("\"kind:label\" gives each row's label");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{time-zone:Europe/Berlin}", "{timezone=Europe/Berlin}", "(CET)"})
  void aMisspeltOptionIsRefused(String option) throws IOException {
    addVertices("A", "id,due:datetime" + option + "\n1,2027-07-05 14:30");
    assertRefused("line 1", "unknown option");
  }

  @Test
  void eachFileMayEndInTotals() throws IOException {
    var files = List.of(write("id,n\n1,10\n2,20\nAlle,30"), write("id,n\n4,1\n5,2\nAlle,3"));
    vertices.add(new Import.Csv("A", files, List.of()));
    assertRefused("0, line 4", "totals");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9007199254740993.00", "1.5e400"})
  void aDecimalThatADoubleCannotHoldIsRefused(String number) throws IOException {
    addVertices("A", "id,n\n1,1.5e30\n2,9007199254740994.00\n3," + number);
    assertRefused("line 4", "lose digits");
  }

  @Test
  void aDateOfSixDigitsIsRefused() throws IOException {
    addVertices("A", "id,due:date\n1,20240105\n2,240105");
    assertRefused("line 3", "several ways");
  }

  @Test
  void aWildcardThatWouldLeaveFilesOutIsRefused() throws IOException {
    Files.writeString(folder.resolve("trucks.csv"), "");
    Files.writeString(folder.resolve("trucks2.csv"), "");
    assertThat(FileList.expand(folder + "/trucks.*")).hasSize(2);
    assertThatThrownBy(() -> FileList.expand(folder + "/trucks*.csv"))
        .hasMessageContaining("trucks2.csv");
  }

  @Test
  void aGzipFileIsReadWholeOrNotAtAll() throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (int i = 0; i < 2; i++) {
      try (var out = new GZIPOutputStream(bytes)) {
        out.write("{\"do\":[{\"put\":[\"A\",1]}]}\n".getBytes(UTF_8));
      }
    }
    byte[] whole = bytes.toByteArray();
    commits.add(Files.write(folder.resolve("a.GZ"), whole));
    assertThat(check().changes()).isEqualTo(2);
    Files.write(commits.getFirst(), Arrays.copyOf(whole, whole.length / 2 + 6));
    assertThatThrownBy(this::check).isInstanceOf(IOException.class);
    whole[whole.length / 2 + 1] ^= 4;
    Files.write(commits.getFirst(), whole);
    assertThatThrownBy(this::check).hasMessageContaining("damaged");
  }

  @Test
  void aZipFromWindowsIsRead() throws IOException {
    Path archive = folder.resolve("CITIES.ZIP");
    try (var zip = new ZipOutputStream(Files.newOutputStream(archive), ISO_8859_1)) {
      zip.putNextEntry(new ZipEntry("st\u00e4dte.csv"));
      zip.write("id\n1".getBytes(UTF_8));
    }
    vertices.add(new Import.Csv("A", List.of(archive), List.of()));
    assertThat(loaded()).contains("['A',1]");
  }

  @Test
  void thePartsOfACompositeIdAreChecked() throws IOException {
    addVertices("A", "name:ID,version:ID\nparser,2.0");
    assertRefused("line 2", "--id-type string");
    idType = IdType.STRING;
    assertThat(loaded()).contains("'version':'2.0'");
  }

  @Test
  void aKeyThatPandasWroteAsAFloatIsAnIntegerUnlessItMayBeRounded() throws IOException {
    addVertices("A", "id\n7.0\n-8.00");
    assertRefused("line 2", "--id-type integer");
    idType = IdType.INTEGER;
    assertThat(loaded()).contains("['A',7]", "['A',-8]");
    for (String inexact : List.of("7.5", "9007199254740992.0", "1e+16")) {
      assertThatThrownBy(() -> IdType.INTEGER.parse(inexact)).hasMessageContaining("not a 64-bit");
    }
  }

  @Test
  void theBatchesOfAWideFileFitInARequest() throws IOException {
    String names =
        IntStream.range(0, 150).mapToObj(i -> ",q" + i + "x".repeat(200)).collect(joining());
    addVertices("A", "id" + names + ("\n1" + ",5".repeat(150)).repeat(1000));
    check()
        .read(batch ->
            assertThat(RequestJson.encodeCommit(batch.commit()).length)
                .isLessThan(Limits.REQUEST_BYTES));
  }

  @Test
  void aNumberedKeyTakesNoOtherRows() throws IOException {
    addVertices("A", "id\n1");
    addEdges("R", "from,to,id,n\n1,1,PO,5\n1,1,PO,6\n1,1,PO#2,7");
    assertThat(loaded()).contains("'n':5", "'n':6", "'n':7");
  }

  @Test
  void anEndIsNotFoundInAnotherIdSpace() throws IOException {
    addVertices("Person", ":ID(Staff)\n1\n3");
    addVertices("Person", ":ID(Customer)\n2");
    addEdges("R", ":START_ID(Staff),:END_ID(Customer)\n3,2\n3,1");
    assertRefused("line 3", "not in :ID(Customer)");
    skipDangling = true;
    assertThat(loaded()).endsWith("{'do':[{'link':[['Person',3],'R',['Person',2]]}]}\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,balance,note\n1,20,late\n2,1,234.50,\n",
        "id,balance,note\n\n2,1,234.50,\n1,20,late\n",
        "id,balance,note,\n1,20,late,\n2,1,234.50,,\n",
        "id,balance,note\n1,20,late,\n2,1,234.50,,\n"
      })
  void aStraySeparatorIsRefusedThoughTheLastColumnIsEmpty(String text) throws IOException {
    addVertices("Customer", text);
    assertRefused("line 3", "put quotes around");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"2\",\"y\",", "2,\"y\",", "\"2\",\"y\",,", "\"2\",\"y\",\"\""})
  void aNeedlessSeparatorIsFineWhereQuotesShowThatNoValueHasShifted(String row) throws IOException {
    addVertices("A", "id,name\n1,x\n" + row + "\n3,z\n");
    assertThat(loaded()).contains("{'put':['A',2],'set':{'name':'y'}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,y,\"z\",", "\"2\",\"y\",z,"})
  void butNotIfTwoOfItsFieldsMayBeOneValue(String row) throws IOException {
    addVertices("A", "id,name,note\n\"1\",\"x\",\"x\"\n" + row + "\n");
    assertRefused("line 3", "put quotes around");
  }

  private void headerless(String header, String rows) throws IOException {
    vertices.clear();
    vertices.add(new Import.Csv("A", List.of(write(rows)), List.of(header.split(","))));
  }
}

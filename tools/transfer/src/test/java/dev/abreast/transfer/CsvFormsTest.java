package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** Tables as databases and other tools write them. */
class CsvFormsTest extends WithFiles {
  @Test
  void aZipMustBeWholeAndHoldOneFile() throws IOException {
    Path archive = folder.resolve("trucks.zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(archive))) {
      zip.putNextEntry(new ZipEntry("trucks.csv"));
      zip.putNextEntry(new ZipEntry("more/trucks.csv"));
    }
    vertices.add(new Import.Csv("Truck", List.of(archive), List.of()));
    assertRefused("trucks.zip holds 2 files");

    Files.write(archive, Arrays.copyOf(Files.readAllBytes(archive), 60));
    assertThatIOException().isThrownBy(this::check).withMessageContaining("trucks.zip");
  }

  @Test
  void aWordForNullLeavesAColumnOfNumbersOne() throws IOException {
    addVertices("A", "id,n,d:double,land\n1,7,NaN,NA\n2,\\N,NULL,\\N\n3,NA,1,\"\\N\"\n");
    assertThat(loaded())
        .contains("'d':{'$double':'NaN'}", "'land':'NA'", "'n':7", "{'put':['A',2]}")
        .contains("'land':'\\\\N'");
    assertNoted("\"n\" has no value where, as on line 4, it has \"NA\"", "--null");
    dialect = new Dialect(null, null, null, ';', List.of("NA"), false, false);
    assertThat(loaded()).doesNotContain("'NA'");
  }

  @Test
  void aWordForNullIsTextInAListOfText() throws IOException {
    addVertices("A", "id,lands:string[]\n1,NA\n");
    assertThat(loaded()).contains("'lands':['NA']");
  }

  @Test
  void textKeepsItsSpaceAndItsEmptiness() throws IOException {
    addVertices("A", "id,s,n\n1,ahoy ,5 \n2,\"\",\"\"\n");
    assertThat(loaded()).contains("'s':'ahoy '", "'n':5", "['A',2],'set':{'s':''}");
    assertNoted("--trim");
    dialect = new Dialect(null, null, null, ';', List.of(), true, false);
    assertThat(loaded()).contains("'s':'ahoy'");
  }

  @Test
  void whatMayBeMeantAsAnotherTypeIsNoted() throws IOException {
    addVertices("A", "id;price;kg;due\n1;$30;30;31.01.2027\n2;$45;1.500;01.02.2027\n");
    load();
    assertNoted("\"price\" is text, because", "\"kg\" has decimals", "\"due\" is text, though");
  }

  @Test
  void postgresBooleansAreBooleans() throws IOException {
    addVertices("A", "id,a:boolean,b,sex\n1,t,f,f\n2,,t,m\n");
    assertThat(loaded()).contains("'a':true", "'b':false", "'sex':'f'");
  }

  @Test
  void aColonThatStartsNoTypeIsPartOfTheName() throws IOException {
    addVertices("A", "id,dc:creator,dc:date,og:type\n1,Yard,1999,boat\n");
    assertThat(loaded()).contains("'dc:creator':'Yard'", "'dc:date':1999", "'og:type':'boat'");
    assertNoted("\"dc:creator\" is taken as a name");
  }

  @Test
  void aHeaderMayStartWithAHash() throws IOException {
    addVertices("A", "#,id\n1,#a\n");
    assertThat(loaded()).contains("['A','#a'],'set':{'#':1}");
  }

  @Test
  void otherQuotesDelimitersAndCommentsAreReadWhenNamed() throws IOException {
    dialect = new Dialect('~', '\'', '%', '|', List.of(), false, false);
    addVertices("A", "%x\nid~s~l:int[]\n%1~a~1\n2~'it''s ~'~1|2\n");
    assertThat(load()).contains("\"s\":\"it's ~\"", "\"l\":[1,2]").doesNotContain("%");
  }

  @Test
  void aTableMayBeInSeveralFilesOrHaveNoHeader() throws IOException {
    Files.writeString(folder.resolve("head"), "id:ID;n:int\n");
    Files.writeString(folder.resolve("part-10"), "id;n\n1;10\n");
    Files.writeString(folder.resolve("part-9"), "1;9\n2;9\n");
    var files = FileList.expand(folder.resolve("head") + "," + folder.resolve("part-.*"));
    vertices.add(new Import.Csv("A", files, List.of()));
    vertices.add(new Import.Csv("B", List.of(folder.resolve("part-9")), List.of("id", "m")));
    assertThat(loaded())
        .contains("['A',1],'set':{'n':10}", "['A',2],'set':{'n':9}", "['B',1],'set':{'m':9}");
    Files.writeString(folder.resolve("part-10"), "1;10\n3\n");
    assertRefused("part-10, line 2: this row has 1 fields");
  }

  @Test
  void aVertexCalledTotalIsNoRowOfTotals() throws IOException {
    addVertices("Firm", "id,staff\nShell,10\nEni,20\nTotal,25\n");
    assertThat(loaded()).contains("'Total'");
  }

  @Test
  void aLabelMayStandInTheIdsHeading() throws IOException {
    addVertices("", "id:ID(people){label:Person}\n1\n");
    assertThat(loaded()).contains("['Person',1]");
  }

  @Test
  void theFirstOfSeveralLabelsNamesTheVertex() throws IOException {
    addVertices("Ferry:Boat", "id,:LABEL\n1,Old;Ferry\n");
    assertThat(loaded()).contains("['Ferry',1],'add_labels':['Boat','Old']");
  }

  @Test
  void oneIdInTwoSpacesIsNotMerged() throws IOException {
    addVertices("Person", ":ID(Staff)\n1\n");
    addVertices("Person", ":ID(Customer)\n2\n1\n");
    assertRefused("line 3", ":ID(Staff) and :ID(Customer)");
  }

  @Test
  void onlyTheFirstOfDuplicatesLoadsWhenAskedFor() throws IOException {
    skipDuplicates = true;
    addVertices("A", "id,n\n1,1\n2,2\n1,3\n");
    assertThat(loaded()).contains("['A',1],'set':{'n':1}", "['A',2]");
  }

  @Test
  void timesAndPointsLoadAsTheirTypes() throws IOException {
    addVertices(
        "A",
        """
        id,a:datetime,b:datetime{timezone:Europe/Berlin},c:date[],d:duration,e:point,f:point{crs:WGS-84}
        1,2026-11-03 08:15:00+00,2026-07-01T09:00,2026-11-03;2026-W01-1,P1DT2H,"{latitude: 1.5, longitude: 2}","point({x:2,y:1})"
        """);
    assertThat(loaded())
        .contains(
            "'a':{'$datetime':'2026-11-03T08:15Z'}",
            "'b':{'$datetime':'2026-07-01T09:00+02:00[Europe/Berlin]'}",
            "'c':[{'$date':'2026-11-03'},{'$date':'2025-12-29'}]",
            "'d':{'$duration':'P1DT2H'}",
            "'e':{'$point':{'longitude':2.0,'latitude':1.5}}",
            "'f':{'$point':{'longitude':2.0,'latitude':1.0}}");
  }
}

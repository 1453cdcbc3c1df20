package dev.abreast.server.page;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The schema and the notices, on a few trucks and more loads than are sampled. */
class NamesOfAGraphTest {
  private static final int LOADS = 3 * SchemaScan.SAMPLED_VERTICES;

  private final Graph graph = new Graph();

  @BeforeEach
  void fill() {
    write(
        "CREATE (:Truck:Chilled {id: 1, plate: 'A', date: 1})-[:BASED_AT {since: 3}]->(:Depot {id: 1})");
    write("CREATE (:Van {id: 1})-[:TOWS]->(:Van {id: 2})");
    write("MATCH (v:Van) DETACH DELETE v");
    put(LOADS, id -> new VertexId("Load", id), _ -> "eta");
    write("MATCH (t:Truck), (l:Load) WHERE l.id < 1500 CREATE (l)-[:ON]->(t)");
  }

  @AfterEach
  void close() {
    graph.close();
  }

  @Test
  void theSchemaHasWhatExistsNow() {
    Schema schema = Schema.of(graph.pinNewest());
    assertThat(schema.labels())
        .containsExactly(
            new Schema.Label("Depot", 1, List.of(), List.of(), false),
            new Schema.Label("Load", LOADS, List.of("eta"), List.of(), true),
            new Schema.Label("Truck", 1, List.of("date", "plate"), List.of("Chilled"), false));
    assertThat(schema.types())
        .containsExactly(
            new Schema.Type(
                "BASED_AT", 1, List.of("since"), List.of(new Schema.Ends("Truck", "Depot"))),
            new Schema.Type("ON", 1500, List.of(), List.of(new Schema.Ends("Load", "Truck"))));
    assertThat(schema.properties()).containsExactly("date", "eta", "plate", "since");
    assertThat(schema.truncated()).isFalse();
  }

  @Test
  void theSchemaDecodesNoValueOfAnEdge() {
    int length = 1_000_000;
    var edge = new EdgeId(new VertexId("Depot", 1), "TRACKS", new VertexId("Truck", 1), "");
    Update trace = Update.setting(Map.of("trace", Collections.nCopies(length, 1000L)));
    apply(List.of(new Change.Link(edge, trace)));
    // The first run loads classes, and makes room for a copy of the stored bytes.
    assertThat(Schema.of(graph.pinNewest()).types().getLast().properties())
        .containsExactly("trace");
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(Schema.of(graph.pinNewest()).types()).hasSize(3);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16L * length);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '%',
      textBlock =
          """
          MATCH (t:Truk) RETURN t.id                            % no vertex has the label `Truk`; the nearest is `Truck`
          MATCH (t:truck) RETURN 1                              % no vertex has the label `truck`; the nearest is `Truck`
          MATCH (t:Truck:Chiled) RETURN 1                       % no vertex has the label `Chiled`; the nearest is `Chilled`
          MATCH (t) WHERE t:Depot|Laod RETURN 1                 % no vertex has the label `Laod`; the nearest is `Load`
          MATCH (v:Van) RETURN 1                                % no vertex has the label `Van`
          MATCH ()-[:TOWS]->() RETURN 1                         % no edge has the type `TOWS`
          MATCH ()-[:ON|BASEDAT]->() RETURN 1                   % no edge has the type `BASEDAT`; the nearest is `BASED_AT`
          MATCH (t) WHERE NOT (t)<-[:on]-() RETURN 1            % no edge has the type `on`; the nearest is `ON`
          MATCH (t:Truck {plaet: 'A'}) RETURN 1                 % no Truck has the property `plaet`; the nearest is `plate`
          MATCH (t:Truck) RETURN t.plate, t.pate + t.pate       % no Truck has the property `pate`; the nearest is `plate`
          MATCH (t:Truck) RETURN t.since                        % no Truck has the property `since`
          MATCH (t:Truck) RETURN t {.ID}                        % no Truck has the property `ID`; the nearest is `id`
          MATCH (l:Load) WITH l AS m RETURN 1 ORDER BY m.etta   % no vertex or edge has the property `etta`; the nearest is `eta`
          MATCH ()-[r]->() RETURN max(r.snice)                  % no vertex or edge has the property `snice`; the nearest is `since`
          MATCH p = ()-->() RETURN [n IN nodes(p) | n.plat]     % no vertex or edge has the property `plat`; the nearest is `plate`
          MATCH (l:Load) WITH collect(l) AS all UNWIND all AS x RETURN x.ETA % no vertex or edge has the property `ETA`; the nearest is `eta`
          RETURN 1 AS n UNION MATCH (d:Depo) RETURN 2 AS n      % no vertex has the label `Depo`; the nearest is `Depot`
          MATCH (t:Truck) SET t.km = t.plates                   % no Truck has the property `plates`; the nearest is `plate`
          """)
  void aNameThatIsMissingGetsOneNotice(String query, String message) {
    assertThat(notices(query)).map(Notice::message).containsExactly(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load)-[:ON]->(t:Chilled)-[b:BASED_AT]->() RETURN l.id, l.eta, t.plate, b.since",
        "MATCH (l:Load) RETURN l.eta.year, date().month, $row.any, {key: 1}.key",
        "UNWIND $rows AS row WITH row, {other: row} AS map RETURN row.any, map.other",
        "MATCH (t:Truck) SET t.km = coalesce(t.km, 0) + 1 MERGE (t)-[:HAS]->(n:Note {a: 1}) RETURN t.km",
        "MATCH (t:Truk RETURN t",
        // Only some loads were read, so others may have it.
        "MATCH (l:Load) RETURN l.plate"
      })
  void otherQueriesGetNone(String query) {
    assertThat(notices(query)).isEmpty();
  }

  @Test
  void aNameThatAnotherMemberWritesCountsAsKnown() {
    String read = "MATCH (k:Booking)-[:OF]->() RETURN k.hours";
    assertThat(notices(read)).map(Notice::kind).containsExactly("label", "type", "property");
    assertThat(notices(read, "MATCH (t:Truck) CREATE (:Booking {hours: 1})-[:OF]->(t)")).isEmpty();
  }

  @Test
  void answersStayShortWhereNamesAreMany() {
    put(5000, id -> new VertexId("Kind" + id, id), id -> "field" + id);
    Schema schema = Schema.of(graph.pinNewest());
    assertThat(schema.truncated()).isTrue();
    assertThat(schema.labels()).hasSize(Schema.MOST_LISTED);
    assertThat(schema.properties()).hasSize(Schema.MOST_LISTED);
    String[] queries =
        IntStream.range(0, 100)
            .mapToObj(i -> "MATCH (n:Knid" + i + ") RETURN n")
            .toArray(String[]::new);
    assertThat(notices(queries)).hasSize(NameChecker.MOST_NOTICES);
  }

  @Test
  void wideVerticesLeaveStepsForTheLabelsAfterThem() {
    Map<String, Object> wide =
        IntStream.range(0, 400).boxed().collect(toMap(i -> "column" + i, _ -> true));
    apply(
        IntStream.range(0, SchemaScan.SAMPLED_VERTICES)
            .<Change>mapToObj(i -> new Change.Put(new VertexId("Account", i), Update.setting(wide)))
            .toList());
    assertThat(Schema.of(graph.pinNewest()).labels())
        .map(label -> label.properties().size())
        .containsExactly(400, 0, 1, 2);
  }

  @Test
  void queriesThatAreTooLongTogetherAreRefused() {
    String half = "MATCH (t:Truk) RETURN '" + "x".repeat(NameChecker.MOST_CHARS / 2) + "'";
    assertThat(notices(half)).hasSize(1);
    assertThatThrownBy(() -> notices(half, half)).hasMessageContaining("at most 65536 characters");
  }

  private List<Notice> notices(String... queries) {
    Map<String, Member> members = new LinkedHashMap<>();
    for (String query : queries) {
      members.put("m" + members.size(), new Member(query));
    }
    return NameChecker.check(NameChecker.textsOf(members, graph.definitions()), graph.pinNewest());
  }

  private void put(int count, IntFunction<VertexId> vertex, IntFunction<String> property) {
    apply(
        IntStream.range(0, count)
            .<Change>mapToObj(
                i -> new Change.Put(vertex.apply(i), Update.setting(Map.of(property.apply(i), 1L))))
            .toList());
  }

  private void write(String statement) {
    apply(List.of(new Change.Cypher(new Member(statement))));
  }

  private void apply(List<Change> changes) {
    assertThat(graph.apply(1000 * graph.revision(), new Commit(List.of(), changes)))
        .isInstanceOf(Committed.class);
  }
}

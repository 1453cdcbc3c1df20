package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.Path;
import dev.abreast.model.Rows;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ResponseJsonTest {
  static final List<String> VALID =
      """
      {"op":"hello","protocol":1,"cluster":"c","node":"n","revision":5,"nodes":["http://b:1"]}
      {"op":"hello","protocol":1,"cluster":"c","node":"n","revision":5,"time":9,"epoch":2,"features":["parts"]}
      {"op":"alive"}
      {"op":"alive","epoch":3}
      {"op":"committed","id":1,"revision":1042,"time":1799000000123}
      {"op":"result","id":2,"revision":1,"time":2,"members":{"a":{"columns":["x"],"rows":[[9007199254740992],[{"$int":"-9007199254740993"}],[40.0],[{"$double":"-Infinity"}],[null]]}}}
      {"op":"subscribed","id":3}
      {"op":"snapshot","id":3,"revision":5,"time":2,"fingerprint":"f","members":{"a":{"error":{"code":"too_many_rows","message":"m"}}}}
      {"op":"delta","id":{"$int":"9007199254740993"},"revision":7,"base":5,"first":6,"time":2,"version":1,"fingerprint":"g","members":{"a":{"remove":[0],"add":[[0,[9]]],"count":1},"\\"":{"columns":[],"rows":[]}}}
      {"op":"delta","id":3,"revision":8,"base":7,"time":2,"members":{}}
      {"op":"lagging","id":3,"ms":1200}
      {"op":"lagging","id":3,"ms":1200,"member":"routes"}
      {"op":"unsubscribed","id":3}
      {"op":"changed","id":4,"revisions":[{"revision":1,"time":2,"do":[{"delete":["T",1]}]}]}
      {"op":"changed","id":4,"revisions":[{"revision":1,"time":2,"do":[{"put":["",1],"set":{"":0}},{"link":[["",1],"",["",1]]}]}]}
      {"op":"explained","id":5,"plans":{"a":{"steps":["scan"]}}}
      {"op":"error","id":1,"code":"guard_failed","index":0,"revision":0,"message":"m"}
      {"op":"error","request":"modify","code":"overloaded","retry_after_ms":5,"message":"m","nodes":["u"]}
      """
          .lines()
          .toList();

  @Test
  void rowsThatRepeatWithoutEndAreRefusedWithoutBeingWalked() {
    List<Object> row = List.of(Collections.nCopies(1_000_000, Collections.nCopies(1_000_000, "x")));
    var rows = new Rows(List.of("a"), Collections.nCopies(100_000, row));

    assertThatThrownBy(() -> MemberJson.encode(rows)).hasMessageContaining("past the limit");
  }

  @Test
  void aRevisionOfTheFeedMayHaveMoreChangesThanARequest() {
    Change delete = new Change.Delete(new VertexId("T", 1));
    var stage =
        new Response.Revision(1, 2, Collections.nCopies(Limits.CHANGES_IN_COMMIT + 1, delete));

    var read =
        (Response.Changed) decode(ResponseJson.encode(new Response.Changed(4, List.of(stage))));

    assertThat(read.revisions().get(0).changes().size()).isEqualTo(Limits.CHANGES_IN_COMMIT + 1);
  }

  private static Response decode(byte[] json) {
    return ResponseJson.decode(json, 0, json.length);
  }

  @ParameterizedTest
  @FieldSource("VALID")
  void aResponseIsWrittenAsItWasRead(String json) {
    assertThat(new String(ResponseJson.encode(decode(json.getBytes(UTF_8))), UTF_8))
        .isEqualTo(json);
  }

  @Test
  void anHttpBodyIsKnownByItsFields() {
    var committed = new Response.Committed(Protocol.NO_ID, 4, 5);
    var result = new Response.Result(Protocol.NO_ID, 4, 5, Map.of());
    for (Response response : List.of(committed, result)) {
      assertThat(ResponseJson.decodeBody(ResponseJson.encodeBody(response))).isEqualTo(response);
    }
  }

  @Test
  void verticesEdgesAndPathsComeBackAsThemselves() {
    var from = new Vertex(new VertexId("Load", 5), Map.of("eta", 1L));
    var to = new Vertex(new VertexId("Truck", "17"), Map.of());
    var edge = new Edge(new EdgeId(from.id(), "ON", to.id(), "k"), Map.of());
    var values = List.of(from, edge, new Path(List.of(from, to), List.of(edge)), Map.of("id", 1L));
    assertThat(ValueJson.decode(ValueJson.encode(values))).isEqualTo(values);
  }

  @Test
  void encodingStopsAtTheLimitOfAPush() {
    var rows = Collections.nCopies(100_000, "x".repeat(1 << 20));
    assertThatThrownBy(() -> ValueJson.encode(rows)).hasMessageContaining("past the limit");
  }

  @Test
  void everyMutatedResponseIsReadOrIsAViolation() {
    int violations = 0;
    for (int seed = 0; seed < 50_000; seed++) {
      var random = new SplittableRandom(seed);
      try {
        decode(RequestJsonTest.mutate(VALID.get(random.nextInt(VALID.size())), random));
      } catch (ProtocolViolation expected) {
        violations++;
      }
    }
    assertThat(violations).isBetween(1, 49_999);
  }

  @Test
  void anEditEqualsRemovingAndThenInsertingOneByOne() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < 5000; run++) {
      var old = new ArrayList<List<Object>>();
      var expected = new ArrayList<List<Object>>();
      var remove = new ArrayList<Integer>();
      var add = new ArrayList<MemberUpdate.Insert>();
      for (int i = random.nextInt(10); i > 0; i--) {
        List<Object> row = List.of(i);
        int fate = random.nextInt(3);
        if (fate == 0) {
          remove.add(old.size());
        } else if (fate == 1) {
          add.add(new MemberUpdate.Insert(expected.size(), row));
        }
        if (fate != 0) {
          expected.add(row);
        }
        if (fate != 1) {
          old.add(row);
        }
      }
      var edit = new MemberUpdate.Edit(remove, add, expected.size());
      assertThat(edit.applyTo(new Rows(List.of(), old)).rows()).isEqualTo(expected);
    }
  }

  @Test
  void anEditWhosePositionsDoNotAscendIsAViolation() {
    var rows = new Rows(List.of(), List.of(List.of(1), List.of(2), List.of(3)));
    for (List<Integer> remove : List.of(List.of(1, 0), List.of(1, 1), List.of(0, 3))) {
      assertThatThrownBy(() -> new MemberUpdate.Edit(remove, List.of(), 1).applyTo(rows))
          .isInstanceOf(ProtocolViolation.class);
    }
  }

  @Test
  void aMapWithTheFieldsOfAVertexAnEdgeOrAPathStaysAMap() {
    List<Object> end = List.of("Truck", 17L);
    var vertex = new Vertex(new VertexId("Truck", 17), Map.of());
    List<Map<String, Object>> maps =
        List.of(
            Map.of("label", "Truck", "id", 17L, "properties", Map.of()),
            Map.of("label", "A", "id", 1L, "labels", List.of("A", "B"), "properties", Map.of()),
            Map.of("type", "ON", "from", end, "to", end, "properties", Map.of()),
            Map.of("vertices", List.of(vertex), "edges", List.of()));
    for (Map<String, Object> map : maps) {
      assertThat(ValueJson.decode(ValueJson.encode(new TreeMap<>(map)))).isEqualTo(map);
    }
  }
}

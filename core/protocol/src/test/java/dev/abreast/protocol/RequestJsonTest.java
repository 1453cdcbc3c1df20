package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.MemoryCharge;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

class RequestJsonTest {
  static final List<String> VALID =
      """
      {"op":"commit","id":1,"writer":"w","seq":12,"follows":9,"deadline":99,"if":[{"exists":[["Load",5],"ON",["Truck",9]],"with":{"a":null}},{"absent":[null,"ON",["Truck","17"],"k"]},{"exists":["Truck",1]}],"do":[{"unlink":[["Load",5],"ON",null]},{"delete":["T",{"$int":"9007199254740993"}]},{"link":[["Load",5],"ON",["Truck",17],"k"],"set":{"id":[1,2.5,"é😀",true,{"$double":"NaN"}]}},{"put":["Truck",17],"replace":true,"if_exists":true,"set":{"note":null},"add":{"trips":1}}]}
      {"op":"query","id":2,"min":3,"wait_ms":5,"members":{"a":{"query":"Q","params":{"p":{"k":[1,null,40.0]}}}}}
      {"op":"query","id":2,"at":0,"members":{}}
      {"op":"subscribe","id":3,"min":1,"after":2,"fingerprint":"f","members":{"b":{"query":"Q"},"a":{"query":"R"}}}
      {"op":"subscribe","id":3,"every_ms":250,"members":{"a":{"query":"Q"}}}
      {"op":"sync","id":3,"min":7}
      {"op":"modify","id":3,"set":{"a":{"query":"Q"}},"drop":["b"]}
      {"op":"modify","id":3,"set":{"a":{"query":"Q"}},"drop":[],"skipped":[{"name":"q"}]}
      {"op":"unsubscribe","id":-3}
      {"op":"changes","id":4,"after":0}
      {"op":"explain","id":5,"members":{"a":{"query":"Q"}}}
      {"op":"auth","token":"t"}
      """
          .lines()
          .toList();

  private static final List<String> FRAGMENTS =
      List.of(
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          "\"",
          "null",
          "true",
          "-1",
          "1e999",
          "0.5",
          "\\ud800",
          "\\",
          "{}",
          "[]",
          "\"id\":1,",
          "\"$int\"",
          "99999999999999999999",
          "\"op\":\"sync\",",
          "\0");

  private static Request decode(String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return RequestJson.decode(bytes, 0, bytes.length, "here");
  }

  private static Request.Invalid refusal(String json) {
    return (Request.Invalid) decode(json);
  }

  @Test
  void aRefusalHasTheIdThatStandsAfterTheFault() {
    String deep = "[".repeat(5000) + "]".repeat(5000);
    for (String set :
        List.of(
            "{\"a\\ud83d\":1}",
            "{\"\\ude00\":1}",
            "{\"a\":NaN}",
            "{\"a\":\"\n\\q\"}",
            "{\"a\":1,}",
            "{\"a\":" + "9".repeat(5000) + "}",
            "{\"a\":" + deep + "}")) {
      Request.Invalid refused =
          refusal("{\"do\":[{\"put\":[\"A\",1],\"set\":" + set + "}],\"op\":\"commit\",\"id\":7}");
      assertThat(refused.id()).as(refused.toString()).isEqualTo(7);
    }
    byte[] latin = "{\"op\":\"auth\",\"token\":\"é\",\"id\":{\"$int\":\"7\"}}".getBytes(ISO_8859_1);
    assertThat(RequestJson.decode(latin, 0, latin.length, "here"))
        .isInstanceOfSatisfying(Request.Invalid.class, it -> assertThat(it.id()).isEqualTo(7));
  }

  @Test
  void decodingStopsAtTheValueThatItsChargeRefuses() {
    String rows = "[" + "[],".repeat(100_000) + "broken]";
    byte[] json =
        ("{\"op\":\"query\",\"id\":7,\"members\":{\"m\":{\"params\":{\"p\":" + rows + "}}}}")
            .getBytes(UTF_8);
    var charged = new AtomicLong();
    MemoryCharge tight =
        bytes -> {
          if (charged.addAndGet(bytes) > 10L * json.length) {
            throw new AbreastException(ErrorCode.OVERLOADED, "full");
          }
        };

    assertThat(RequestJson.decode(json, 0, json.length, "here", tight, null))
        .isEqualTo(new Request.Invalid(7, "query", new Failure(ErrorCode.OVERLOADED, "full")));
  }

  @ParameterizedTest
  @FieldSource("VALID")
  void aRequestIsWrittenAsItWasRead(String json) {
    assertThat(new String(RequestJson.encode(decode(json)), UTF_8)).isEqualTo(json);
  }

  @Test
  void wrappedNumbersAreAcceptedWhereverANumberIs() {
    var request =
        (Request.Commit)
            decode(
                """
                {"do":[{"add":{"n":{"$double":"40"}},"put":["T",{"$int":"7"}]}],
                 "id":{"$int":"9"},"cluster":"here","op":"commit"}\
                """);
    var put = (Change.Put) request.commit().changes().getFirst();
    assertThat(request.id()).isEqualTo(9);
    assertThat(put.vertex()).isEqualTo(new VertexId("T", 7));
    assertThat(put.update().add()).isEqualTo(Map.of("n", 40.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          "iff":[],"do":[]                                  | "iff" is not a known field
          "do":[],"do":[]                                   | "do" is given twice
          "do":[],"min":1                                   | "min" is not a field of commit
          "writer":"w"                                      | "do" is missing
          "do":[],"writer":"w"                              | "seq" is missing
          "do":[],"follows":0                               | "writer" is missing
          "do":[],"writer":"w","seq":2,"follows":2          | "follows" must be below "seq"
          "do":{}                                           | "do" must be a list, not an object
          "do":[{"put":["T",1],"sett":{}}]                  | "do[0].sett" is not a known field
          "do":[{"put":["T",1],"set":{"a":1,"a":2}}]        | "do[0].set.a" is given twice
          "do":[{"put":["T",1],"set":{"id":2}}]             | "do[0]" changes the property "id"
          "do":[{"put":["T",1],"add":{"id":2}}]             | "do[0]" changes the property "id"
          "do":[{"put":["T",1],"add":{"a":"2"}}]            | "do[0].add.a" must be a number
          "do":[{"put":["T",1],"set":{"a":{"b":1}}}]        | "do[0].set.a" must be a boolean
          "do":[{"put":["T",1],"set":{"a":[[1]]}}]          | "do[0].set.a[0]" must be a boolean
          "do":[{"put":["T",1],"set":{"a":[null]}}]         | "do[0].set.a[0]" must be a boolean
          "do":[{"put":["T",1],"set":{"a":"\\ud800"}}]      | "do[0].set.a" is not Unicode
          "do":[{"put":["T",1],"set":{"a":1e999}}]          | "do[0].set.a" does not fit
          "do":[{"put":["T",1],"set":{"":1}}]               | has an empty name
          "do":[{"put":["T",9223372036854775808]}]          | "do[0].put[1]" does not fit
          "do":[{"put":["T",1.0]}]                          | must be a string or an integer, not 1.0
          "do":[{"put":["T"]}]                              | "do[0].put" is too short
          "do":[{"put":["T",1,2]}]                          | "do[0].put[2]" is one element too many
          "do":[{"put":["T",1],"delete":["T",1]}]           | "do[0].delete" is a second action
          "do":[{"delete":["T",1],"if_exists":true}]        | go only with put and link
          "do":[{"link":[null,"E",["T",1]]}]                | "do[0].link" needs both ends
          "do":[{"unlink":[null,"E",null]}]                 | "do[0].unlink" needs a vertex
          "do":[],"if":[{"absent":["T",1],"with":{}}]       | "if[0]" has "with"
          "do":[],"if":[{}]                                 | "if[0]" needs "exists"
          """)
  void aFaultyCommitIsRefusedByFieldAndKeepsItsId(String fields, String message) {
    Request.Invalid invalid = refusal("{\"op\":\"commit\"," + fields + ",\"id\":7}");
    assertThat(invalid.failure().code()).isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(invalid.failure().message()).contains(message);
    assertThat(invalid.id()).isEqualTo(7);
  }

  @Test
  void brokenJsonIsRefusedByLineAndColumn() {
    Request.Invalid invalid = refusal("{\"op\":\"modify\",\"id\":3,\n  \"set\":{]}");
    assertThat(invalid.failure().message()).contains("line 2, column 10").doesNotContain("Source");
    assertThat(invalid.answer().id()).isEqualTo(3);
    assertThat(invalid.answer().isModify()).isTrue();
    assertThat(refusal("").id()).isEqualTo(Protocol.NO_ID);
    assertThat(refusal("{\"op\":\"unsubscribe\",\"id\":3}{}").failure().message()).contains("more");
  }

  @Test
  void anotherClusterIsRefused() {
    var invalid = refusal("{\"op\":\"unsubscribe\",\"id\":3,\"cluster\":\"there\"}");
    assertThat(invalid.failure().code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
  }

  @Test
  void inputPastALimitIsTooLarge() {
    String members =
        IntStream.rangeClosed(0, Limits.MEMBERS_IN_GROUP)
            .mapToObj(i -> "\"m" + i + "\":{\"query\":\"Q\"}")
            .collect(Collectors.joining(","));
    String query = "{\"op\":\"query\",\"id\":1,\"members\":{%s}}";
    for (String json :
        List.of(
            query.formatted(members),
            query.formatted("\"a\":{\"params\":{\"p\":" + "[".repeat(100_000)),
            query.formatted(" ".repeat(Limits.REQUEST_BYTES)),
            query.formatted("\"" + "é".repeat(Limits.NAME_BYTES) + "\":{\"query\":\"Q\"}"))) {
      assertThat(refusal(json).failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
      assertThat(refusal(json).failure().message()).hasSizeLessThan(200).doesNotContain("`");
      assertThat(refusal(json).id()).isEqualTo(1);
    }
  }

  @Test
  void anHttpBodyMayStartWithAByteOrderMarkButNamesNoOp() {
    byte[] marked = "\ufeff{\"do\":[]}\r\n".getBytes(UTF_8);
    assertThat(RequestJson.decodeCommit(marked, 0, marked.length, null).changes()).isEmpty();
    byte[] withOp = "{\"op\":\"query\",\"do\":[]}".getBytes(UTF_8);
    assertThatThrownBy(() -> RequestJson.decodeCommit(withOp, 0, withOp.length, null))
        .hasMessageContaining("\"op\" is not a known field");
  }

  /** Scale it with {@code -Dfuzz.runs=N}. */
  @Test
  void everyMutatedRequestIsReadOrCleanlyRefused() {
    int runs = Integer.getInteger("fuzz.runs", 100_000);
    int accepted = 0;
    for (int seed = 0; seed < runs; seed++) {
      var random = new SplittableRandom(seed);
      byte[] json = mutate(VALID.get(random.nextInt(VALID.size())), random);
      Request request = RequestJson.decode(json, 0, json.length, "here");
      if (request instanceof Request.Invalid invalid) {
        byte[] answer = ResponseJson.encode(invalid.answer());
        assertThat(ResponseJson.decode(answer, 0, answer.length))
            .as("seed %d", seed)
            .isInstanceOf(Response.Refused.class);
      } else {
        byte[] again = RequestJson.encode(request);
        assertThat(RequestJson.decode(again, 0, again.length, "here"))
            .as("seed %d", seed)
            .isEqualTo(request);
        accepted++;
      }
    }
    assertThat(accepted).isBetween(runs / 100, runs / 2);
  }

  static byte[] mutate(String json, SplittableRandom random) {
    var text = new StringBuilder(json);
    for (int edits = 1 + random.nextInt(2); edits > 0 && !text.isEmpty(); edits--) {
      int from = random.nextInt(text.length());
      int to = Math.min(text.length(), from + random.nextInt(12));
      switch (random.nextInt(3)) {
        case 0 -> text.delete(from, to);
        case 1 -> text.replace(from, to, FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
        default -> text.insert(random.nextInt(text.length()), text.substring(from, to));
      }
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    if (bytes.length > 0 && random.nextInt(4) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
    }
    return bytes;
  }
}

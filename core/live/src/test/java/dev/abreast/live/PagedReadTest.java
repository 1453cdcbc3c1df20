package dev.abreast.live;

import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Account;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PagedReadTest {
  private static final Freshness LATEST = new Freshness.Latest();
  private static final Freshness FIRST = new Freshness.Exactly(1);

  @AutoClose private final TestNode node = new TestNode(LiveOptions.forHeap(256 << 20));
  private Caller caller = Caller.ANONYMOUS;
  private @Nullable Map<String, @Nullable Object> as;

  @BeforeEach
  void commit() {
    node.commit(truck(1, 50), truck(2, 40), truck(3, 40), truck(4, 40), truck(5, 10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " LIMIT 150000", " SKIP 0 LIMIT 2000000"})
  void aResultMayPassTheLimitOfAMember(String end) {
    var member =
        new Member(
            "UNWIND range(0, 499) AS a UNWIND range(0, 299) AS b"
                + " RETURN a * 300 + b AS n ORDER BY n DESC"
                + end);
    assertThat(allPages(member, 40_000, false))
        .isEqualTo(LongStream.range(0, 150_000).mapToObj(n -> List.of(149_999 - n)).toList());
    assertThat(node.engine.context.memory.bytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (t:Truck) RETURN t.fuel",
        "MATCH (t:Truck) RETURN t ORDER BY t.fuel DESC",
        "MATCH (a:Truck), (b:Truck) RETURN a.fuel, b.id ORDER BY a.id % 2 SKIP 3 LIMIT 20"
      })
  void pagesMakeUpThePlainReadEvenIfEachIsEvaluatedAnew(String query) {
    var member = new Member(query);
    var whole = rowsOf(read(member, LATEST, null));
    for (int size = 1; size <= 6; size++) {
      assertThat(allPages(member, size, false)).isEqualTo(whole);
    }
    assertThat(allPages(member, 2, true)).isEqualTo(whole);
  }

  @Test
  void aSlowReaderOutlastsTheHistoryButOneThatHasGoneIsForgotten() {
    page(TRUCKS, LATEST, 0, 1);
    for (long id = 2; id <= 4; id++) {
      node.commit(truck((int) id, 0));
      node.pass(40_000);
      node.commit();
      assertThat(rowsOf(page(TRUCKS, FIRST, id - 1, 1))).containsExactly(List.of(id, 40L));
    }
    assertThat(node.engine.context.memory.bytes()).isPositive();

    node.pass(61_000);
    assertThat(node.engine.context.memory.bytes()).isZero();
    assertThat(codeOf(page(TRUCKS, FIRST, 4, 1))).isEqualTo(ErrorCode.COMPACTED);
  }

  @Test
  void oneReaderThatEndsLeavesTheResultToAnother() {
    page(TRUCKS, LATEST, 0, 1);
    page(TRUCKS, LATEST, 0, 1);
    page(TRUCKS, FIRST, 1, 9);
    assertThat(node.engine.context.memory.bytes()).isPositive();
    page(TRUCKS, FIRST, 1, 9);
    assertThat(node.engine.context.memory.bytes()).isZero();
  }

  @Test
  void longRowsMakeShortPages() {
    var member =
        new Member("UNWIND range(1, 12) AS n RETURN $text", Map.of("text", "x".repeat(1 << 20)));
    assertThat(rowsOf(page(member, LATEST, 0, 500))).hasSizeBetween(1, 4);
  }

  @Test
  void resultsThatAreInUseKeepTheirRoomAndIdleOnesGiveItUp() {
    Response answer;
    long seed = 0;
    do {
      String text = "x".repeat(1 << 20) + seed++;
      var member = new Member("UNWIND range(1, 8) AS n RETURN $text + n", Map.of("text", text));
      answer = page(member, LATEST, 0, 1);
      assertThat(node.engine.context.memory.bytes()).isLessThanOrEqualTo(64 << 20);
    } while (answer instanceof Response.Result);
    assertThat(seed).isGreaterThan(2);
    assertThat(codeOf(answer)).isEqualTo(ErrorCode.OVERLOADED);

    node.pass(10_000);
    assertThat(rowsOf(page(TRUCKS, LATEST, 0, 1))).hasSize(1);
  }

  @Test
  void aQueryThatFailsOnTheDataGivesItsError() {
    var answer =
        (Response.Result) page(new Member("MATCH (t:Truck) RETURN 1 / (t.id - 5)"), LATEST, 0, 1);
    assertThat(answer.members().get("m"))
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.code()).isEqualTo(ErrorCode.QUERY_FAILED));
  }

  @Test
  void nobodyIsServedFromAResultThatWasHeldForOtherClaims() {
    node.define(
        Map.of(
            "ids", new Definition.Query(new Member("MATCH (t:Truck) RETURN t.id"), true),
            "own", new Definition.Policy(false, "Truck", "this.fuel <= $auth.fuel")));
    Member ids = Member.named("ids");
    var second = new Freshness.Exactly(2);
    assertThat(rowsOf(page(ids, second, 0, 1))).containsExactly(List.of(1L));

    as = Map.of("sub", "ann", "fuel", 40L);
    assertThat(rowsOf(page(ids, second, 0, 1))).containsExactly(List.of(2L));
    as = Map.of("sub", "ann", "fuel", 10L);
    assertThat(rowsOf(page(ids, second, 0, 1))).containsExactly(List.of(5L));

    as = null;
    caller = new Caller(Map.of("sub", "ann", "fuel", 40L), true);
    assertThat(codeOf(page(ids, second, 1, 1))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(codeOf(page(ids, LATEST, 0, 1))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  private List<List<@Nullable Object>> allPages(Member member, int size, boolean isEachAnew) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Response.Result page;
    do {
      page = (Response.Result) page(member, rows.isEmpty() ? LATEST : FIRST, rows.size(), size);
      assertThat(rowsOf(page)).hasSizeBetween(1, size);
      rows.addAll(rowsOf(page));
      node.pass(isEachAnew ? 61_000 : 0);
    } while (rows.size() < page.total());
    return rows;
  }

  private Response page(Member member, Freshness freshness, long from, int rows) {
    return read(member, freshness, new Request.Page(from, rows));
  }

  private Response read(Member member, Freshness freshness, Request.@Nullable Page page) {
    List<Response> answers = new ArrayList<>();
    var query = new Request.Query(1, Map.of("m", member), freshness, 0, null, as, page);
    var _ = node.engine.read(query, caller, new Account(), answers::add);
    node.settle();
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  private static List<List<@Nullable Object>> rowsOf(Response answer) {
    assertThat(answer).isInstanceOf(Response.Result.class);
    return List.copyOf(
        ((Rows) ((Response.Result) answer).members().values().iterator().next()).rows());
  }

  private static ErrorCode codeOf(Response answer) {
    return ((Response.Refused) answer).failure().code();
  }
}

package dev.abreast.view.tck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.ThreeWays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries that the checker accepts but nobody would write must still agree three ways. */
final class OddQueriesTest {
  /** No query of these may be too expensive. */
  private static final long USUAL_SEEDS = 1500;

  /** The three that are named list more paths than the limit on work allows. */
  private static final long[] SEEDS =
      Seeds.of(USUAL_SEEDS, 340830039, 940297496, 668258828).toArray();

  @Test
  void damagedQueriesAreRefusedOrAgree() {
    for (long seed : SEEDS) {
      RandomQueries queries = new RandomQueries(seed);
      assertAgree(
          Stream.generate(queries::nextDamaged)
              .filter(OddQueriesTest::isAccepted)
              .findFirst()
              .orElseThrow(),
          seed);
    }
  }

  static Stream<String> largestAllowed() {
    int operands = QueryLimits.OPERANDS / 2 - 10;
    int nesting = QueryLimits.NESTING / 2 - 2;
    return Stream.of(
        "MATCH (v) RETURN v.n" + " + v.n".repeat(QueryLimits.EXPRESSION_DEPTH - 5),
        "MATCH (v) WHERE v.n = 9" + " OR v.n = v.f".repeat(operands) + " RETURN v",
        "MATCH (v) WHERE v.n < 9" + " AND v.n <> v.f".repeat(operands) + " RETURN v",
        "MATCH (v) RETURN [" + numbered("v.p#", operands) + "]",
        "MATCH (v) RETURN " + numbered("v.p#", QueryLimits.VARIABLES - 10),
        "MATCH (v) " + "WITH DISTINCT v ".repeat(QueryLimits.STAGES - 5) + "RETURN v",
        "MATCH (v) "
            + "OPTIONAL MATCH (v)-[:T]->() ".repeat(QueryLimits.STAGES / 2 - 5)
            + "RETURN v",
        "MATCH (v)" + "-[:T]->()".repeat(QueryLimits.EDGES) + " RETURN v",
        "MATCH (v)" + "-[:T*0..32]->()".repeat(QueryLimits.EDGES / 32) + " RETURN v",
        "MATCH "
            + numbered("(v#:A {id: 1})", QueryLimits.VARIABLES - 10).replace(":A", ":Z")
            + " RETURN v1",
        "MATCH (v) WHERE "
            + "EXISTS { MATCH (v) WHERE ".repeat(nesting)
            + "v.n > 1"
            + " }".repeat(nesting)
            + " RETURN v",
        "MATCH (v) RETURN v" + " UNION MATCH (v:A) RETURN v".repeat(QueryLimits.STAGES - 5));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("largestAllowed")
  void theLargestQueriesRunWithoutOverflowingTheStack(String query) {
    assertAgree(new Member(query), 1);
  }

  private static String numbered(String item, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> item.replace("#", "" + i))
        .collect(Collectors.joining(", "));
  }

  private static boolean isAccepted(Member member) {
    try {
      Cypher.parse(member.query()).arguments(member.params());
      return true;
    } catch (AbreastException _) {
      return false;
    }
  }

  private static void assertAgree(Member member, long seed) {
    RandomCommits random = new RandomCommits(seed);
    NaiveStore store = new NaiveStore();
    List<Commit> commits = new ArrayList<>(List.of(random.population(ThreeWays.TIME_MILLIS)));
    for (int i = 0; i < 8; i++) {
      store.apply(ThreeWays.TIME_MILLIS, commits.getLast());
      commits.add(random.next(store.newest()));
    }
    try {
      List<MemberResult> results = ThreeWays.results(member, commits);
      assertThat(results).containsOnly(results.getFirst());
    } catch (RuntimeException | AssertionError | BrokenInvariant e) {
      if (!(seed >= USUAL_SEEDS
          && e instanceof AbreastException refused
          && refused.code() == ErrorCode.TOO_EXPENSIVE
          && listsUnboundedChain(Cypher.parse(member.query()).shape()))) {
        throw new AssertionError("seed " + seed + ": " + member, e);
      }
    }
  }

  /** Even a small graph may have millions of paths. */
  private static boolean listsUnboundedChain(Block block) {
    return block.clauses().stream().anyMatch(OddQueriesTest::listsUnboundedChain)
        || Parts.of(block)
            .anyMatch(
                part -> part instanceof Expr.Subquery inner && listsUnboundedChain(inner.body()));
  }

  private static boolean listsUnboundedChain(Clause clause) {
    return switch (clause) {
      case Clause.Match match ->
          match.hops().stream()
              .filter(hop -> hop.length() != null && hop.length().isUnbounded())
              .anyMatch(hop -> hop.search() == null || hop.search().goal() == Search.Goal.EVERY);
      case Clause.Apply apply -> listsUnboundedChain(apply.body());
      case Clause.Union union ->
          union.branches().stream().anyMatch(OddQueriesTest::listsUnboundedChain);
      default -> false;
    };
  }
}

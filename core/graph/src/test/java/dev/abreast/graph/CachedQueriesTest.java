package dev.abreast.graph;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.model.Member;
import dev.abreast.transaction.Program;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A short text can have a tree of a megabyte, and only a few of those may stay cached. */
final class CachedQueriesTest {
  @Test
  void cachedQueriesKeepNoCopiesOfThePoliciesThatCameWithThem() {
    var policies = new Policies(Map.of("Load", "this.depot = 'north'"), Map.of());
    List<WeakReference<String>> copies = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      String copy = new String(requireNonNull(policies.parameter(Policies.Use.OWN)).toCharArray());
      var member = new Member("MATCH (l:Load) RETURN " + i, Map.of(Policies.PARAMETER, copy));
      var again = policies.applyTo(new Member(member.query()), Policies.Use.OWN);
      assertThat(Program.parse(member, false)).isSameAs(Program.parse(again, false));
      assertThat(Cypher.parse(member)).isSameAs(Cypher.parse(again));
      copies.add(new WeakReference<>(copy));
    }
    System.gc();

    assertThat(copies).filteredOn(copy -> !copy.refersTo(null)).hasSizeLessThan(5);
  }

  @Test
  void theSearchedFormOfAQueryIsCachedApartFromTheListedOne() {
    var member =
        new Member(
            "MATCH (:A)-[r:R*1..3]->(b) WHERE all(e IN r WHERE 1 / e.n > 0) RETURN DISTINCT b.id");

    assertThat(Cypher.parse(member).hasSearchedForm()).isTrue();
    assertThat(Cypher.parseSearched(member).hasSearchedForm()).isFalse();
    assertThat(Cypher.parse(member).hasSearchedForm()).isTrue();
  }

  private static final String DOUBLING = "(1 < ".repeat(11) + "n.x" + " < 2)".repeat(11);

  @Test
  void largeProgramsPushEachOtherOut() {
    assertThat(keepsFirstOfMany(text -> Program.parse(new Member(text), true))).isFalse();
  }

  @Test
  void soDoLargeReads() {
    assertThat(keepsFirstOfMany(Cypher::parse)).isFalse();
  }

  @SuppressWarnings("ReferenceEquality") // That shows whether it was checked again.
  private static boolean keepsFirstOfMany(Function<String, Query> parse) {
    String text = "MATCH (n:N) RETURN " + DOUBLING + " AS column";
    Query first = parse.apply(text);
    for (int i = 0; i < 20; i++) {
      var _ = parse.apply(text + i);
    }
    return parse.apply(text).shape() == first.shape();
  }
}

package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.model.Member;
import dev.abreast.transaction.Program;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A short text can have a tree of a megabyte, and only a few of those may stay cached. */
final class CachedQueriesTest {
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

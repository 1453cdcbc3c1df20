package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.transaction.Program;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Statements that differ only in their literals share a program, and each keeps its meaning. */
final class InlinedValuesTest {
  private static final Pattern DIGIT = Pattern.compile("(?<=[ \\[])\\d\\b");

  @AutoClose private final Statements store = new Statements();

  @Test
  void eachWritesItsOwnValues() {
    String form =
        "CREATE (n:N {id: %s}) SET n += {tags: %s}, n.x = n.id - %s RETURN [n.id, n.tags, n.x] AS all";
    store.run(form.formatted(7, "['b']", 0));
    List<String> texts =
        List.of(
            form.formatted(1, "['a']", 2),
            form.formatted(-2, "['\\'', \"😀\"]", -3),
            form.formatted("0x10", "['']", 1));
    assertThat(texts.stream().map(text -> store.run(text).getFirst()))
        .containsExactly(
            List.of(1L, List.of("a"), -1L),
            List.of(-2L, List.of("'", "😀"), 1L),
            List.of(16L, List.of(""), 15L));
    assertThat(Program.parse(new Member(texts.get(2)), true).shape())
        .isSameAs(Program.parse(new Member(texts.get(1)), true).shape());
  }

  @Test
  void equalLiteralsNameOneSubjectThoughEarlierTextsNamedTwo() {
    String form =
        "MATCH (n:N) WITH collect(n) AS all SET all[2 - %1$d].a = all[2 - %1$d].b, all[2 - %2$d].b = all[2 - %2$d].a";
    store.run("UNWIND [0, 1, 2] AS i CREATE (:N {id: i, a: 1, b: 2})");
    store.run(form.formatted(1, 2));
    store.run(form.formatted(2, 1));

    store.run(form.formatted(0, 0));

    assertThat(store.run("MATCH (n:N {id: 2}) RETURN [n.a, n.b]")).containsExactly(List.of(2L, 1L));
  }

  @Test
  void anErrorPointsIntoTheTextThatWasSent() {
    Program.check(new Member("CREATE (:N {id: 2, x: $x})", Map.of("x", 1L)), true);
    Program.check(new Member("CREATE (:N {id: 1, x: $x})", Map.of("x", 1L)), true);
    assertThatThrownBy(() -> Program.check(new Member("CREATE (:N {id: 1000, x: $x})"), true))
        .hasMessageContaining("column 26: no value is given");
  }

  /** A text that has the word "_literal" shares nothing. */
  @Test
  void randomOnesGiveWhatTheyWouldAlone() {
    var random = new SplittableRandom(1);
    var queries = new RandomQueries(1, false);
    store.commit(new RandomCommits(1).population(0));
    List<String> values =
        List.of("0", "1", "2", "3", "-1", "-2", "4", "5", "6", "7", "8", "9", "1.5", "'a'", "[1]");
    for (int i = 0; i < 300; i++) {
      Member query = queries.next();
      for (int variant = 0; variant < 8; variant++) {
        String text =
            DIGIT
                .matcher(query.query())
                .replaceAll(digit ->
                    random.nextBoolean()
                        ? digit.group()
                        : values.get(random.nextInt(values.size())));
        assertThat(outcomeOf(new Member(text, query.params())))
            .as(text)
            .isEqualTo(outcomeOf(new Member(text + " // _literal", query.params())));
      }
    }
  }

  private Object outcomeOf(Member statement) {
    try {
      return switch (store.commit(Commit.of(new Change.Cypher(statement)))) {
        case Committed done -> List.copyOf(done.results());
        case Failure failure -> failure.code() + failure.message();
      };
    } catch (AbreastException refused) {
      return refused.failure();
    }
  }
}

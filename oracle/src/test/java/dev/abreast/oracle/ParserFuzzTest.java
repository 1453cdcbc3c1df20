package dev.abreast.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Damages random queries. Each must be refused cleanly, or give a tree that can be evaluated. For a
 * longer run, set {@code abreast.fuzz.inputs} and {@code abreast.fuzz.seed}.
 */
final class ParserFuzzTest {
  private static final int INPUTS = Integer.getInteger("abreast.fuzz.inputs", 60_000);
  private static final long SEED = Long.getLong("abreast.fuzz.seed", 1);
  private static final Pattern TOKEN = Pattern.compile("\\$?\\w+|'[^']*'|\\.\\.|[<>=][>=~]?|\\S");
  private static final List<String> NOISE =
      List.of(
          ("( ) [ ] { } | || , . .. : :: ; * ^ & ! % ' \" ` `` \\ '\\u' $ $`a` /* */ // \n \0 \uD83D é"
                  + " 0x 0o8 1e999 1_0 -9223372036854775808 {1,2} {,3} null true DISTINCT WITH RETURN"
                  + " UNION ALL CALL OPTIONAL IN AS WHERE END SET SHORTEST count collect exists"
                  + " reduce nullIf percentileDisc range round split v0 v1 v2 (v0) (v0)--() count(*)")
              .split(" ", -1));

  private final Dice dice = new Dice(SEED);

  @Test
  void everyInputGivesAResultOrACleanError() {
    NaiveGraph graph = smallGraph();
    RandomQueries queries = new RandomQueries(SEED);
    int accepted = 0;
    for (int i = 0; i < INPUTS; i++) {
      Member original = queries.next();
      Member damaged = new Member(damage(original.query()), original.params());
      try {
        NaiveEvaluator.evaluate(damaged, graph);
        accepted++;
      } catch (AbreastException e) {
        assertThat(e.code()).isIn(ErrorCode.BAD_QUERY, ErrorCode.UNSUPPORTED, ErrorCode.TOO_LARGE);
        assertThat(e).hasMessageMatching("(?s)line \\d+, column \\d+: .+");
      } catch (RuntimeException | BrokenInvariant | StackOverflowError e) {
        throw new AssertionError("seed " + SEED + ", input " + i + ": " + damaged, e);
      }
    }
    assertThat(accepted).isBetween(INPUTS / 20, INPUTS / 2);
  }

  private String damage(String query) {
    List<String> tokens =
        new ArrayList<>(TOKEN.matcher(query).results().map(MatchResult::group).toList());
    do {
      int at = dice.below(tokens.size());
      int end = Math.min(tokens.size(), at + 1 + dice.below(8));
      switch (dice.below(7)) {
        case 0 -> tokens.set(at, "");
        case 1 -> tokens.add(at, dice.pick(NOISE));
        case 2 -> tokens.set(at, dice.pick(NOISE));
        case 3 -> tokens.addAll(dice.below(tokens.size()), List.copyOf(tokens.subList(at, end)));
        case 4 -> Collections.fill(tokens.subList(at, dice.chance(20) ? tokens.size() : end), "");
        // Two variables become one: this reaches the checks of scopes and types.
        default -> Collections.replaceAll(tokens, "v" + dice.below(8), "v" + dice.below(8));
      }
    } while (dice.chance(35));
    return String.join(" ", tokens);
  }

  private static NaiveGraph smallGraph() {
    VertexId a = new VertexId("A", 1L);
    VertexId b = new VertexId("B", 1L);
    Map<String, Object> properties =
        Map.of("n", 1L, "f", 0.5, "s", "a", "l", List.of(1L), "m", true);
    return new NaiveGraph(
        1,
        0,
        Map.of(a, properties, b, properties),
        Map.of(new EdgeId(a, "R", b), properties, new EdgeId(b, "S", b), properties));
  }
}

package dev.abreast.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Damages random queries. Each must be refused cleanly, or give a tree that can be evaluated. For a
 * longer run, set {@code abreast.fuzz.inputs} and {@code abreast.fuzz.seed}.
 */
final class ParserFuzzTest {
  private static final int INPUTS = Integer.getInteger("abreast.fuzz.inputs", 60_000);
  private static final long SEED = Long.getLong("abreast.fuzz.seed", 1);

  @Test
  void everyInputGivesAResultOrACleanError() {
    NaiveGraph graph = smallGraph();
    RandomQueries queries = new RandomQueries(SEED);
    int accepted = 0;
    for (int i = 0; i < INPUTS; i++) {
      Member damaged = queries.nextDamaged();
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

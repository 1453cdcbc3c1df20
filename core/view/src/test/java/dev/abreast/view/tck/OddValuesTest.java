package dev.abreast.view.tck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.ThreeWays;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values at the edges of every encoding, which the random graphs' few small ones never reach. */
final class OddValuesTest {
  private static final long[] SEEDS = Seeds.of(5).toArray();
  private static final int VERTICES = 150;
  private static final int[] LETTERS = {0, 'a', 0x7f, 0xe9, 0xfe, 0xff, 0x100, 0xffff, 0x1f69a};
  private static final int[] PREFIX_LENGTHS = {0, 0, 5, 6, 7, 58, 62, 114, 118, 126, 254, 300};
  private static final double[] FLOATS = {
    -0.0, 0.5, Double.MIN_VALUE, -Double.MAX_VALUE, Double.NaN, Double.NEGATIVE_INFINITY
  };

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (v:V) RETURN v.x, v.y, v.id",
        "MATCH (v:V) RETURN v",
        "MATCH (v:V) RETURN v.id ORDER BY v.x DESC, v.y SKIP 3 LIMIT 40",
        "MATCH (v:V) RETURN DISTINCT v.x",
        "MATCH (v:V) RETURN v.x, count(*), min(v.y), max(v.id), collect(DISTINCT v.y)",
        "MATCH (v:V) RETURN min(v.x), max(v.x), count(DISTINCT v.x), sum(toFloatOrNull(v.x))",
        "MATCH (v:V) WHERE v.x IN $values RETURN v.id, v.x",
        "MATCH (v:V) WHERE v.id IN $values RETURN v.id",
        "MATCH (v:V) WHERE v.x >= $values[0] RETURN v.x",
        "MATCH (v:V), (w:V {x: v.y}) RETURN v.id, w.id",
        "MATCH (v:V), (w:V {id: v.x}) RETURN v.id, w.id",
        "MATCH (v)-[r]->(w) RETURN r, w.x ORDER BY r.x, v.y DESC LIMIT 50",
        "MATCH (v)-[r]->(w)-[s]->(u) RETURN v.x, r.y, collect([s.x, u.id])",
        "MATCH (v:V) OPTIONAL CALL (v) { MATCH (v)--(w) RETURN w ORDER BY w.x LIMIT 1 } RETURN v.y, w",
        "MATCH (v:V) WITH v.x AS x, count(*) AS n WHERE x < $values[1] RETURN x, n",
      })
  void theyAgreeThreeWays(String query) {
    for (long seed : SEEDS) {
      Random random = new Random(seed);
      List<Object> values = Stream.generate(() -> value(random)).limit(120).toList();
      var member = new Member(query, Map.of("values", values.subList(0, 60)));

      List<MemberResult> results = ThreeWays.results(member, commits(random, values));

      assertThat(results).as("seed " + seed).containsOnly(results.getFirst());
    }
  }

  private static List<Commit> commits(Random random, List<Object> values) {
    List<VertexId> vertices =
        Stream.concat(values.stream(), Stream.generate(() -> scalar(random)))
            .filter(id -> id instanceof Long || id instanceof String)
            .limit(VERTICES)
            .map(id -> new VertexId("V", id))
            .toList();
    List<Commit> commits = new ArrayList<>();
    for (int i = 0; i < 4 * VERTICES; i++) {
      VertexId one = pick(random, vertices);
      VertexId other = pick(random, vertices);
      var update = Update.setting(Map.of("x", pick(random, values), "y", pick(random, values)));
      commits.add(
          random.nextInt(8) == 0
              ? Commit.of(new Change.Delete(one))
              : Commit.of(
                  new Change.Put(one, update),
                  new Change.Put(other, Update.NONE),
                  new Change.Link(new EdgeId(one, "R", other, text(random)), update)));
    }
    return commits;
  }

  private static Object value(Random random) {
    return random.nextInt(6) > 0
        ? scalar(random)
        : Stream.generate(() -> scalar(random)).limit(random.nextInt(4)).toList();
  }

  private static Object scalar(Random random) {
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> integer(random);
      case 3 -> (double) integer(random);
      case 4 -> random.nextBoolean() ? FLOATS[random.nextInt(FLOATS.length)] : random.nextBoolean();
      default -> text(random);
    };
  }

  /** Near a power of two at which some length in bytes or some precision ends. */
  private static long integer(Random random) {
    int bits = pick(random, List.of(0, 7, 8, 15, 31, 32, 53, 55, 63));
    return (random.nextBoolean() ? 1L << bits : -1L << bits) + random.nextInt(3) - 1;
  }

  private static String text(Random random) {
    var text = new StringBuilder("a".repeat(PREFIX_LENGTHS[random.nextInt(PREFIX_LENGTHS.length)]));
    random
        .ints(random.nextInt(4), 0, LETTERS.length)
        .forEach(i -> text.appendCodePoint(LETTERS[i]));
    return text.toString();
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

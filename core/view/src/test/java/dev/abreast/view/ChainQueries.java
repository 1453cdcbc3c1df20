package dev.abreast.view;

import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random trees of hops, each with one type and one direction, as chains are made of. Some are in
 * subqueries.
 */
final class ChainQueries {
  private final Random random;

  ChainQueries(long seed) {
    random = new Random(seed * 31 + 7);
  }

  Member next() {
    List<String> patterns = new ArrayList<>();
    patterns.add(pick("(v0:A)", "(v0:B {n: 1})", "(v0:A {id: 1})", "(v0:C {n: u})", "(v0)"));
    List<String> tests = new ArrayList<>();
    List<String> values = new ArrayList<>(List.of("1"));
    int hops = 1 + random.nextInt(4);
    for (int i = 0; i <= hops; i++) {
      if (i > 0) {
        patterns.add(
            ("(v%d)" + pick("-[e%d:%s]->", "<-[e%d:%s]-") + "(v%d%s)")
                .formatted(
                    random.nextInt(3) == 0 ? random.nextInt(i) : i - 1,
                    i,
                    pick("R", "S"),
                    i,
                    pick("", "", "", ":A", ":B")));
        maybe(4, values, "e" + i + ".n");
      }
      maybe(2, values, "v" + i + pick(".n", ".n", ".m", ".id", ".n % 2"));
      maybe(4, tests, "v" + i + pick(".n > 0", ".n <> 2", ".m <> v0.n", ".n < 6 / v" + i + ".m"));
    }
    StringBuilder later = new StringBuilder();
    for (int more = random.nextInt(4); more > 0; more--) {
      String near = "(v" + random.nextInt(hops + 1) + ")";
      String far = "v" + (hops + 1);
      String pattern =
          near
              + (random.nextInt(3) == 0 ? arrow() + "()" : "")
              + arrow()
              + "("
              + far
              + pick("", "", ":A")
              + ")"
              + pick("", "", " WHERE " + far + ".n > 0");
      if (random.nextInt(3) == 0) {
        values.add(pick("EXISTS", "COUNT") + " { MATCH " + pattern + " }");

        break;
      }
      later.append(pick(" OPTIONAL MATCH ", " OPTIONAL MATCH ", " MATCH ")).append(pattern);
      maybe(2, values, far + pick(".n", ".id", " IS NULL", ".n % 2"));
      hops++;
    }
    String columns =
        IntStream.range(0, values.size())
            .mapToObj(i -> values.get(i) + " AS c" + i)
            .collect(Collectors.joining(", "));
    return new Member(
        "UNWIND %s AS u MATCH %s%s%s RETURN %s%s"
            .formatted(
                pick("[1]", "[1, 1, 2]", "[0, 2]"),
                String.join(", ", patterns),
                tests.isEmpty() ? "" : " WHERE " + String.join(" AND ", tests),
                later,
                columns,
                pick(
                    ", count(*) AS n",
                    ", u, count(*) AS n",
                    "",
                    ", v0.n AS k ORDER BY k LIMIT 2",
                    ", v1.n AS k ORDER BY k LIMIT 2",
                    ", v1.n AS k ORDER BY k DESC LIMIT 1")));
  }

  private String arrow() {
    return pick("-[:%s]->", "<-[:%s]-").formatted(pick("R", "S"));
  }

  private void maybe(int oneIn, List<String> list, String text) {
    if (random.nextInt(oneIn) == 0) {
      list.add(text);
    }
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

package dev.abreast.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Drops, adds, repeats and swaps the tokens of a query. */
final class QueryMutator {
  private static final Pattern TOKEN = Pattern.compile("\\$?\\w+|'[^']*'|\\.\\.|[<>=][>=~]?|\\S");
  private static final List<String> NOISE =
      List.of(
          ("( ) [ ] { } | || , . .. : :: ; * ^ & ! % ' \" ` `` \\ '\\u' $ $`a` /* */ // \n \0 \uD83D é"
                  + " 0x 0o8 1e999 1_0 -9223372036854775808 {1,2} {,3} null true DISTINCT WITH RETURN"
                  + " UNION ALL CALL OPTIONAL IN AS WHERE END SET SHORTEST count collect exists"
                  + " reduce nullIf percentileDisc range round split v0 v1 v2 (v0) (v0)--() count(*)")
              .split(" ", -1));

  private QueryMutator() {}

  static String to(String query, Dice dice) {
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
}

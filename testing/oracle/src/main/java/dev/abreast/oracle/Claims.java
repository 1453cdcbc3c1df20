package dev.abreast.oracle;

import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes a query depend on a token's claims, which changes its plan and none of its rows. */
public final class Claims {
  private static final Pattern OPERAND = Pattern.compile("(?<=[=:<>] )\\d(?![\\w.'])");

  private Claims() {}

  /** The query with a claim in place of about half of the digits that it compares with. */
  public static Member in(Member member, long seed) {
    Dice dice = new Dice(seed);
    Map<String, @Nullable Object> params = new HashMap<>(member.params());
    String text =
        OPERAND
            .matcher(member.query())
            .replaceAll(digit -> {
              params.put("auth.c" + digit.group(), Long.valueOf(digit.group()));
              return dice.chance(50) ? "\\$auth.c$0" : "$0";
            });
    return new Member(text, params);
  }
}

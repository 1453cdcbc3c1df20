package dev.abreast.cypher.value;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the steps that a regular expression takes on one text. RE2 runs each instruction at most
 * once at each place of the text, so it is enough to bound the number of places at which each part
 * is entered. What follows an {@code @}, for one, is entered no more often than the text has one.
 *
 * <p>These figures decide the outcomes of commits.
 */
final class RegexShape {
  private static final int MAX_DEPTH = 8;
  private static final int ASCII = 128;
  private static final int ENDLESS = -1;

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?P<flags>\\(\\?[a-zA-Z-]*\\))"
              + "|(?P<open>\\((?:\\?[a-zA-Z-]*:|\\?P?<\\w+>)?)"
              + "|(?P<repeat>[*+?]|\\{(?P<least>%1$s)(?P<comma>,(?P<most>%1$s)?)?\\})\\??"
                  .formatted(RegexHazards.COUNT)
              + "|(?P<assertion>[$^]|\\\\[AbBz])"
              + "|\\[\\^?\\]?(?:\\[:\\^?[a-z]+:\\]|\\\\.|[^\\]\\\\])*\\]"
              + "|\\\\(?:[pPx]\\{[^}]*\\}|[pP].|x..|[0-7]{1,3}|.)"
              + "|.");

  private final Part whole;

  private RegexShape(Part whole) {
    this.whole = whole;
  }

  /** Null if the expression is too deep, or has rare syntax that could be misread. */
  static @Nullable RegexShape of(String regex) {
    if (regex.contains("\\Q") || regex.contains("-[:")) {
      return null;
    }
    boolean ignoresCase = RegexHazards.ignoresCase(regex);
    Deque<Group> outer = new ArrayDeque<>();
    Group group = new Group();
    for (Matcher token = TOKEN.matcher(regex); token.find(); ) {
      List<Part> parts = group.branches.getLast();
      if (token.group("open") != null) {
        outer.push(group);
        group = new Group();
      } else if (token.group().equals(")") && !outer.isEmpty()) {
        outer.element().branches.getLast().add(group);
        group = outer.pop();
      } else if (token.group().equals("|")) {
        group.branches.add(new ArrayList<>());
      } else if (token.group("repeat") != null) {
        if (parts.isEmpty() || parts.getLast() instanceof Repeat) {
          return null;
        }
        parts.add(repeat(parts.removeLast(), token));
      } else if (token.group("assertion") != null) {
        parts.add(new Group());
      } else if (token.group("flags") == null) {
        parts.add(new Letter(lettersOf(token.group(), ignoresCase)));
      }
      if (outer.size() > MAX_DEPTH) {
        return null;
      }
    }
    return outer.isEmpty() ? new RegexShape(group) : null;
  }

  long steps(String text) {
    int[] counts = new int[ASCII];
    text.chars().filter(c -> c < ASCII).forEach(c -> counts[c]++);
    return whole.steps(1, new Text(text.length() + 1L, counts));
  }

  private static Repeat repeat(Part body, Matcher token) {
    return switch (token.group("repeat")) {
      case "*" -> new Repeat(body, 0, ENDLESS);
      case "+" -> new Repeat(body, 1, ENDLESS);
      case "?" -> new Repeat(body, 0, 1);
      default -> {
        String most = token.group(token.group("comma") == null ? "least" : "most");
        yield new Repeat(
            body,
            Integer.parseInt(token.group("least")),
            most == null ? ENDLESS : Integer.parseInt(most));
      }
    };
  }

  /** The characters that a token matches, or null unless they are plainly listed and ASCII. */
  private static @Nullable String lettersOf(String token, boolean ignoresCase) {
    String letters;
    if (token.equals("\\s")) {
      letters = " \t\n\f\r";
    } else if (token.equals("\\d") || token.equals("[0-9]")) {
      letters = "0123456789";
    } else if (token.length() == 1) {
      letters = token.equals(".") ? null : token;
    } else if (token.startsWith("\\")) {
      letters = Character.isLetterOrDigit(token.charAt(1)) ? null : token.substring(1);
    } else if (token.startsWith("[")) {
      String listed = token.substring(1, token.length() - 1);
      int hyphen = listed.indexOf('-', 1);
      boolean isPlain =
          listed.chars().noneMatch(c -> "^[\\".indexOf(c) >= 0)
              && (hyphen < 0 || hyphen == listed.length() - 1);
      letters = isPlain ? listed : null;
    } else {
      letters = null;
    }
    return letters == null
            || letters.chars().anyMatch(c -> c >= ASCII || (ignoresCase && Character.isLetter(c)))
        ? null
        : letters;
  }

  /** A text has a place before each character, and one at its end. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Text(long places, int[] counts) {
    long atMost(long some) {
      return Math.min(some, places);
    }
  }

  private sealed interface Part {
    /** At most the places at which it is left, if it is entered at this many. */
    long exits(long entries, Text text);

    long steps(long entries, Text text);
  }

  /** It takes one of these characters, or any if they are not known. */
  private record Letter(@Nullable String oneOf) implements Part {
    @Override
    public long exits(long entries, Text text) {
      return oneOf == null
          ? entries
          : Math.min(entries, oneOf.chars().mapToLong(c -> text.counts[c]).sum());
    }

    @Override
    public long steps(long entries, Text text) {
      return entries;
    }
  }

  private record Group(List<List<Part>> branches) implements Part {
    Group() {
      this(new ArrayList<>(List.of(new ArrayList<>())));
    }

    @Override
    public long exits(long entries, Text text) {
      long exits = 0;
      for (List<Part> branch : branches) {
        long reached = entries;
        for (Part part : branch) {
          reached = part.exits(reached, text);
        }
        exits += reached;
      }
      return text.atMost(exits);
    }

    @Override
    public long steps(long entries, Text text) {
      long steps = 0;
      for (List<Part> branch : branches) {
        long reached = entries;
        for (Part part : branch) {
          steps += part.steps(reached, text);
          reached = part.exits(reached, text);
        }
        steps += entries;
      }
      return steps;
    }
  }

  /** It compiles to copies of its body, the last of which loops if it is endless. */
  private record Repeat(Part body, int least, int most) implements Part {
    @Override
    public long exits(long entries, Text text) {
      long skipping = least == 0 ? entries : 0;
      if (most == ENDLESS) {
        return text.atMost(skipping + body.exits(text.places, text));
      }
      long lengths = Math.max(0, most - Math.max(1, least) + 1);
      long eachCopy = body.exits(isChain() ? entries : text.places, text);
      return text.atMost(skipping + lengths * eachCopy);
    }

    @Override
    public long steps(long entries, Text text) {
      long copies = Math.max(1, Math.max(least, most));
      long reached = body instanceof Letter ? text.atMost(copies) : copies;
      long again = isChain() ? entries : text.atMost(entries + body.exits(text.places, text));
      return most == ENDLESS && body instanceof Letter
          ? (reached - 1) * entries + again
          : reached * body.steps(again, text);
    }

    /** Whether no copy is entered at more places than the first. */
    private boolean isChain() {
      return most != ENDLESS && (most <= 1 || body instanceof Letter);
    }
  }
}

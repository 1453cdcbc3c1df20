package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.model.AbreastException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * A text with parameters in the place of the literals that look like data. A parameter's name tells
 * its value's type, so texts with one template have the same errors of type. It goes by tokens
 * alone, so a template may not parse, or mean something else.
 */
public record Template(String text, Map<String, @Nullable Object> values) {
  /** A longer text is unlikely to come again, and might break a limit that its template keeps. */
  private static final int MOST_CHARS = 2048;

  private static final int MOST_NESTING = 3;
  private static final String PREFIX = "_literal";

  /** Returns null if the text has no such literal, or a malformed token. */
  public static @Nullable Template of(String text) {
    if (text.length() > MOST_CHARS || text.contains(PREFIX)) {
      return null;
    }
    try {
      return new Lifter(Tokenizer.of(text, Edition.NEWEST)).lift();
    } catch (AbreastException _) {
      return null;
    }
  }

  private static final class Lifter {
    private static final Object NOT_DATA = new Object();

    private final List<CommonToken> tokens;
    private int at = 1;

    Lifter(List<CommonToken> tokens) {
      this.tokens = tokens;
    }

    @Nullable Template lift() {
      StringBuilder text = new StringBuilder();
      Map<String, @Nullable Object> values = new HashMap<>();
      int copied = 0;
      while (type(at) != Token.EOF) {
        int first = at;
        Object value = mayStartData() ? datum(0) : NOT_DATA;
        if (value == null || value instanceof Boolean || NOT_DATA.equals(value)) {
          at = afterCode(first);
          continue;
        }
        String name = nameOf(value, values.size());
        values.put(name, value);
        text.append(between(copied, tokens.get(first).getStartIndex())).append('$').append(name);
        // A keyword may follow a quote or a bracket directly.
        text.append(' ');
        copied = tokens.get(at - 1).getStopIndex() + 1;
      }
      text.append(between(copied, tokens.getLast().getStartIndex()));
      return values.isEmpty() ? null : new Template(text.toString(), values);
    }

    private boolean mayStartData() {
      return switch (type(at - 1)) {
        case CypherParser.COLON,
            CypherParser.EQ,
            CypherParser.IN,
            CypherParser.UNWIND,
            CypherParser.WHERE,
            CypherParser.AND,
            CypherParser.OR,
            CypherParser.THEN,
            CypherParser.ELSE ->
            true;
        // A bracket or a brace after these may belong to an edge.
        case CypherParser.LT,
            CypherParser.LE,
            CypherParser.GT,
            CypherParser.GE,
            CypherParser.NE,
            CypherParser.PLUS,
            CypherParser.MINUS ->
            type(at) != CypherParser.OPEN_BRACKET && type(at) != CypherParser.OPEN_BRACE;
        default -> false;
      };
    }

    /** A function's map is passed over whole, since the checker works out times and points. */
    private int afterCode(int first) {
      int last = first;
      if (type(first) == CypherParser.OPEN_BRACE && type(first - 1) == CypherParser.OPEN) {
        while (type(last) != CypherParser.CLOSE_BRACE && type(last) != Token.EOF) {
          last++;
        }
      }
      return last + 1;
    }

    private @Nullable Object datum(int depth) {
      int type = type(at++);
      return switch (type) {
        case CypherParser.INTEGER,
            CypherParser.FLOAT,
            CypherParser.STRING,
            CypherParser.TRUE,
            CypherParser.FALSE,
            CypherParser.NULL ->
            Literals.value(tokens.get(at - 1));
        case CypherParser.MINUS ->
            takes(CypherParser.INTEGER) || takes(CypherParser.FLOAT)
                ? Literals.negative(tokens.get(at - 1))
                : NOT_DATA;
        case CypherParser.OPEN_BRACKET -> depth < MOST_NESTING ? list(depth + 1) : NOT_DATA;
        case CypherParser.OPEN_BRACE -> depth < MOST_NESTING ? map(depth + 1) : NOT_DATA;
        default -> NOT_DATA;
      };
    }

    private Object list(int depth) {
      List<@Nullable Object> list = new ArrayList<>();
      while (!takes(CypherParser.CLOSE_BRACKET)) {
        Object element = list.isEmpty() || takes(CypherParser.COMMA) ? datum(depth) : NOT_DATA;
        if (NOT_DATA.equals(element)) {
          return NOT_DATA;
        }
        list.add(element);
      }
      return list;
    }

    private Object map(int depth) {
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      while (!takes(CypherParser.CLOSE_BRACE)) {
        if (!(map.isEmpty() || takes(CypherParser.COMMA)) || !Tokenizer.NAME.contains(type(at))) {
          return NOT_DATA;
        }
        String key = Literals.name(tokens.get(at++).getText());
        Object value = takes(CypherParser.COLON) ? datum(depth) : NOT_DATA;
        if (NOT_DATA.equals(value)) {
          return NOT_DATA;
        }
        map.put(key, value);
      }
      return map;
    }

    private static String nameOf(Object value, int number) {
      StringBuilder name =
          new StringBuilder(PREFIX).append(number).append(ValueType.of(value).name());
      if (value instanceof List<?> list) {
        Set<ValueType> types = EnumSet.noneOf(ValueType.class);
        list.forEach(element -> types.add(ValueType.of(element)));
        types.forEach(type -> name.append(type.name()));
      }
      return name.toString();
    }

    private boolean takes(int type) {
      boolean isThere = type(at) == type;
      at += isThere ? 1 : 0;
      return isThere;
    }

    private int type(int index) {
      return Tokenizer.type(tokens, index);
    }

    /** Tokens count code points, and not chars. */
    private String between(int from, int to) {
      return tokens.getFirst().getInputStream().getText(Interval.of(from, to - 1));
    }
  }
}

package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.MemoryCharge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamConstraintsException;

/**
 * A JSON parser whose refusals name the field at fault. Each method that reads a value starts on
 * the value's first token and ends on its last.
 */
final class JsonInput {
  /** Queries may wrap their parameters in more lists, so answers nest deeper than requests. */
  static final Parsers REQUESTS = new Parsers(64);

  static final Parsers RESPONSES = new Parsers(500);

  private static final int SHOWN_CHARS = 60;

  /** The parts of Jackson's messages that speak of its own settings. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile(", from `[^`]*`| \\((start marker|for \\w+ starting) at .*|: enable `.*");

  // About what values take of a heap with 64-bit references, with their places in what holds them.
  private static final int ELEMENT_BYTES = 32;
  private static final int LIST_BYTES = 96;
  private static final int ENTRY_BYTES = 96;
  private static final int MAP_BYTES = 192;
  private static final int STRING_BYTES = 48;

  private final JsonParser parser;
  private final MemoryCharge charge;
  private long chargedBytes;
  private boolean isLimited = true;
  private boolean allowsEmptyNames;

  private JsonInput(JsonParser parser, MemoryCharge charge) {
    this.parser = parser;
    this.charge = charge;
  }

  /**
   * Reads a text that holds exactly one value.
   *
   * @throws AbreastException {@code bad_request} or {@code too_large}
   */
  static <T extends @Nullable Object> T read(
      Parsers parsers, byte[] json, int offset, int length, Function<JsonInput, T> reader) {
    return read(parsers, json, offset, length, MemoryCharge.NONE, reader);
  }

  /** The same, and tells {@code charge} of each list, map and string that is made. */
  static <T extends @Nullable Object> T read(
      Parsers parsers,
      byte[] json,
      int offset,
      int length,
      MemoryCharge charge,
      Function<JsonInput, T> reader) {
    try (var parser = parsers.open(json, offset, length)) {
      var in = new JsonInput(parser, charge);
      if (parser.nextToken() == null) {
        throw new AbreastException(ErrorCode.BAD_REQUEST, "the message is empty");
      }
      T value = reader.apply(in);
      if (parser.nextToken() != null) {
        throw in.bad("has more after its end; send one JSON object at a time");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw new AbreastException(ErrorCode.TOO_LARGE, describe(e));
    } catch (JacksonException e) {
      throw new AbreastException(ErrorCode.BAD_REQUEST, "broken JSON: " + describe(e));
    }
  }

  private static String describe(JacksonException e) {
    String problem = PARSER_ADVICE.matcher(e.getOriginalMessage()).replaceAll("");
    var at = e.getLocation();
    return at == null || at.getLineNr() < 1
        ? problem
        : "%s (line %d, column %d)".formatted(problem, at.getLineNr(), at.getColumnNr());
  }

  private void charge(long bytes) {
    chargedBytes += bytes;
    charge.add(bytes);
  }

  long chargedBytes() {
    return chargedBytes;
  }

  /** Some of what was read is no longer kept. */
  void refund(long bytes) {
    charge(-bytes);
  }

  JsonToken token() {
    return parser.currentToken();
  }

  void skip() {
    parser.skipChildren();
  }

  void beginObject() {
    expect(JsonToken.START_OBJECT, "an object");
  }

  void beginList() {
    expect(JsonToken.START_ARRAY, "a list");
  }

  void expect(JsonToken token, String expected) {
    if (token() != token) {
      throw mustBe(expected);
    }
  }

  /** Moves to the value of an object's next field and returns its name, or null at the end. */
  @Nullable String nextField() {
    String name = parser.nextName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  /** Moves to a list's next element, if it has one. */
  boolean nextElement() {
    charge(ELEMENT_BYTES);
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  <T extends @Nullable Object> List<T> list(Function<JsonInput, T> element) {
    beginList();
    charge(LIST_BYTES);
    var list = new ArrayList<T>();
    while (nextElement()) {
      list.add(element.apply(this));
    }
    return Collections.unmodifiableList(list);
  }

  /** An object whose field names are data. It keeps their order. */
  <T extends @Nullable Object> Map<String, T> map(Function<JsonInput, T> value) {
    beginObject();
    String name = nextField();
    if (name == null) {
      return Collections.emptyMap();
    }
    charge(ENTRY_BYTES);
    Map<String, T> first = Collections.singletonMap(wellFormed(name), value.apply(this));
    if ((name = nextField()) == null) {
      return first;
    }
    charge(MAP_BYTES);
    var map = new LinkedHashMap<String, T>(4);
    map.putAll(first);
    for (; name != null; name = nextField()) {
      charge(ENTRY_BYTES);
      int size = map.size();
      map.put(wellFormed(name), value.apply(this));
      once(map.size() > size);
    }
    return Collections.unmodifiableMap(map);
  }

  /** The name of the field whose value was just read. */
  String fieldName() {
    return parser.currentName();
  }

  /** Refuses the current field unless this is its first appearance. */
  void once(boolean isFirst) {
    if (!isFirst) {
      throw bad("is given twice");
    }
  }

  boolean bool() {
    if (!token().isBoolean()) {
      throw mustBe("true or false");
    }
    return token() == JsonToken.VALUE_TRUE;
  }

  String string() {
    expect(JsonToken.VALUE_STRING, "a string");
    charge(STRING_BYTES);
    return wellFormed(parser.getString());
  }

  /** The rest tells what a graph holds, which the limits on a request don't bound. */
  void liftLimits() {
    isLimited = false;
  }

  JsonInput allowingEmptyNames(boolean allows) {
    allowsEmptyNames = allows;
    return this;
  }

  boolean isLimited() {
    return isLimited;
  }

  /** A label, an edge type, a writer or another name. */
  String name() {
    return checkName(string());
  }

  String checkName(String name) {
    if (isLimited && name.isEmpty() && !allowsEmptyNames) {
      throw bad("has an empty name");
    }
    return within(name, Limits.NAME_BYTES);
  }

  String within(String text, int limitBytes) {
    if (isLimited && text.length() > limitBytes / 3 && text.getBytes(UTF_8).length > limitBytes) {
      throw refuse(ErrorCode.TOO_LARGE, "has a name or id of over " + limitBytes + " bytes");
    }
    return text;
  }

  /** A lone surrogate has no UTF-8 form, so two different strings would be stored as one. */
  private String wellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (text.codePointAt(i) < Character.MIN_SUPPLEMENTARY_CODE_POINT) {
          throw bad("is not Unicode text: it holds half of a surrogate pair");
        }
        i++;
      }
    }
    return text;
  }

  long integer() {
    if (token() == JsonToken.VALUE_NUMBER_INT) {
      if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
        throw bad("does not fit a 64-bit integer");
      }
      return parser.getLongValue();
    }
    if (token() == JsonToken.START_OBJECT && number("an integer") instanceof Long value) {
      return value;
    }
    throw mustBe("an integer");
  }

  /** An integer that is not negative. */
  long natural() {
    long value = integer();
    if (value < 0) {
      throw bad("must not be negative");
    }
    return value;
  }

  /** A {@code Long} or a {@code Double}, plain or wrapped. */
  Number number(String expected) {
    if (token() == JsonToken.VALUE_NUMBER_INT) {
      return integer();
    }
    if (token() == JsonToken.VALUE_NUMBER_FLOAT) {
      double value = parser.getDoubleValue();
      if (Double.isInfinite(value)) {
        throw bad("does not fit a double");
      }
      return value;
    }
    expect(JsonToken.START_OBJECT, expected);
    Number number = Wrapped.unwrap(this.<@Nullable String>map(JsonInput::stringOrNull));
    if (number == null) {
      throw bad("must be " + expected + ", not an object; " + Wrapped.ADVICE);
    }
    return number;
  }

  private @Nullable String stringOrNull() {
    skip();
    return token() == JsonToken.VALUE_STRING ? string() : null;
  }

  /** A boolean, a number, a string, a time or a point. */
  Object scalar(String expected) {
    return switch (token()) {
      case VALUE_STRING -> string();
      case VALUE_TRUE, VALUE_FALSE -> bool();
      case START_OBJECT -> wrapped(expected);
      default -> number(expected);
    };
  }

  private Object wrapped(String expected) {
    Object value = Wrapped.read(this.<@Nullable Object>map(JsonInput::wrappedContent), this);
    if (value == null) {
      throw bad(
          "must be "
              + expected
              + ", not an object; "
              + Wrapped.ADVICE
              + ", and a date like {\"$date\":\"2027-01-05\"}");
    }
    return value;
  }

  /** A text, or a point's coordinates. Anything else is skipped. */
  private @Nullable Object wrappedContent() {
    if (token() != JsonToken.START_OBJECT) {
      return stringOrNull();
    }
    return map(in -> in.token() == JsonToken.VALUE_STRING ? in.string() : in.number("a number"));
  }

  /** Any value. {@code objects} gives each JSON object its meaning, innermost first. */
  @Nullable Object value(Function<Map<String, @Nullable Object>, Object> objects) {
    return switch (token()) {
      case VALUE_NULL -> null;
      case START_ARRAY -> this.<@Nullable Object>list(in -> in.value(objects));
      case START_OBJECT -> objects.apply(this.<@Nullable Object>map(in -> in.value(objects)));
      default -> scalar("a value");
    };
  }

  AbreastException mustBe(String expected) {
    String found =
        switch (token()) {
          case START_OBJECT, END_OBJECT -> "an object";
          case START_ARRAY, END_ARRAY -> "a list";
          case VALUE_STRING -> "a string";
          default -> shown(parser.getString());
        };
    return bad("must be " + expected + ", not " + found);
  }

  AbreastException unknownField(String known) {
    return bad("is not a known field; the fields here are " + known);
  }

  AbreastException bad(String problem) {
    return refuse(ErrorCode.BAD_REQUEST, problem);
  }

  /** A refusal such as {@code "do[2].set.id" cannot be set (line 1, column 80)}. */
  AbreastException refuse(ErrorCode code, String problem) {
    String path = path(parser.streamReadContext());
    var at = parser.currentTokenLocation();
    return new AbreastException(
        code,
        "%s %s (line %d, column %d)"
            .formatted(
                path.isEmpty() ? "the message" : '"' + path + '"',
                problem,
                at.getLineNr(),
                at.getColumnNr()));
  }

  private static String path(TokenStreamContext context) {
    if (context.inRoot()) {
      return "";
    }
    String parent = path(context.getParent());
    if (!context.hasPathSegment()) {
      return parent;
    }
    return context.inArray()
        ? parent + "[" + context.getCurrentIndex() + "]"
        : parent + (parent.isEmpty() ? "" : ".") + shown(context.currentName());
  }

  /** A client's text as a message may repeat it: short, and well formed. */
  static String shown(String text) {
    String cut = text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text;
    return new String(cut.getBytes(UTF_8), UTF_8);
  }
}

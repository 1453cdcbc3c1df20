package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * A property's column. Unless its heading gives a type, it takes the one that all its values fit.
 */
final class Column {
  private static final Pattern DECIMAL =
      Pattern.compile("-?(0|[1-9]\\d*)?(\\.\\d+([eE][-+]?\\d+)?|(?<=\\d)[eE][-+]\\d+)");

  /** Such as 1,5 or 1,234.5 or 1 234. */
  private static final Pattern LOCAL_NUMBER =
      Pattern.compile("-?(\\d+,\\d+|\\d{1,3}([,.'\u2019 \u00A0\u202F]\\d{3})+([.,]\\d+)?)");

  private static final Pattern DECIMAL_COMMA_NUMBER =
      Pattern.compile("-?(\\d+|[1-9]\\d{0,2}([. \u00A0\u202F]\\d{3})+)(,\\d+)?");

  /** Not every integer beyond this is a double. */
  private static final long MAX_EXACT_INTEGER = 1L << 53;

  /** How programs write that there is no value. In a column of text, it may be text. */
  private static final Set<String> NULL_WORDS =
      Set.of("NULL", "null", "Null", "NA", "N/A", "n/a", "#N/A", "None", "NaN", "nan", "-");

  private static final Pattern DATE =
      Pattern.compile("\\d{1,4}[-/.]\\d\\d?[-/.]\\d{2,4}([ T]\\d\\d?:\\d\\d.*)?");

  /** Such as $30, 12 kg or 5%, in any script's digits. */
  private static final Pattern AMOUNT =
      Pattern.compile("-?\\p{Sc}? ?\\p{Nd}[\\p{Nd}.,\uFF0E]*( ?[%\\p{Sc}]| \\p{L}{1,3})?");

  /** A sum in a spreadsheet is rounded to about this share of itself. */
  private static final double SUM_TOLERANCE = 1e-6;

  /** The JSON around a property, at most that of a date or a time. */
  private static final int PUNCTUATION_BYTES = 24;

  private record Example(Row row, String text) {
    long line() {
      return row.line();
    }
  }

  private final Heading heading;
  private final Dialect dialect;
  private final int nameBytes;
  private final boolean isList;
  private final boolean isDeclared;
  private ValueType type;

  private long values;
  private long integers;
  private long decimals;
  private long booleans;
  private long nullWords;
  private final Object2DoubleOpenHashMap<TextFile> sums = new Object2DoubleOpenHashMap<>();
  private boolean hasEmptyText;
  private @Nullable Example firstNullWord;
  private boolean hasNullWordAsText;

  /** Such as NA or None, which unlike NULL are common as text too. */
  private @Nullable Example firstAmbiguousWord;

  private @Nullable Example firstLetterBoolean;
  private @Nullable Example firstSpaced;
  private @Nullable Example firstLocalNumber;
  private @Nullable Example firstText;
  private @Nullable Example firstHugeInteger;

  // Without decimal commas: numbers such as 1.500, for as long as every decimal is one.
  private long thousandsLookalikes;
  private @Nullable Example firstLookalike;

  // With decimal commas: 1.234, whose point parts thousands, and 1.5, whose point can't.
  private @Nullable Example firstThousandsPoint;
  private @Nullable Example firstDecimalPoint;

  Column(Heading heading, Dialect dialect) {
    this.heading = heading;
    this.dialect = dialect;
    isList = heading.type().endsWith("[]");
    isDeclared = !heading.type().isEmpty();
    ValueType declared =
        isDeclared ? ValueType.named(heading.type().replace("[]", "")) : ValueType.STRING;
    if (declared == null) {
      throw new IllegalArgumentException(
          "column %d, %s, has no place in this kind of file; give it a name, or call it :IGNORE"
              .formatted(heading.index() + 1, shown(heading.text())));
    }
    nameBytes = name().getBytes(UTF_8).length;
    if (nameBytes > Limits.NAME_BYTES) {
      throw new IllegalArgumentException(
          "the name %s has more than %d bytes".formatted(shown(name()), Limits.NAME_BYTES));
    }
    type = declared;
  }

  Heading heading() {
    return heading;
  }

  String name() {
    return heading.name();
  }

  /** Whether a field that should refer to a vertex is empty, or a word for null. */
  static boolean isNothing(String text) {
    return text.isEmpty() || text.equalsIgnoreCase("null");
  }

  int overheadBytes(Row row) {
    return row.value(heading) == null ? 0 : nameBytes + PUNCTUATION_BYTES;
  }

  void observe(Row row) {
    String field = row.value(heading);
    if (field == null) {
      return;
    }
    String text = field.strip();
    if (firstSpaced == null && text.length() != field.length() && !row.wasQuoted(heading)) {
      firstSpaced = new Example(row, field);
    }
    if (text.isEmpty()) {
      hasEmptyText = true;
      return;
    }
    if (name().isEmpty()) {
      throw new IllegalArgumentException(
          "column %d has a value but no name; name it in the header, or call it :IGNORE"
              .formatted(heading.index() + 1));
    }
    if (isNullWord(text)) {
      nullWords++;
      if (firstNullWord == null) {
        firstNullWord = new Example(row, text);
      }
      hasNullWordAsText |= row.isMarkedAsText(heading);
      if (firstAmbiguousWord == null && !isNothing(text)) {
        firstAmbiguousWord = new Example(row, text);
      }
      return;
    }
    values++;
    if (dialect.decimalComma() && text.indexOf('.') >= 0) {
      observePoints(row, text);
    }
    if (!isDeclared) {
      classify(row, text);
    } else if (value(field) instanceof Number number) {
      add(row, number.doubleValue());
    }
  }

  private boolean isNullWord(String text) {
    return text.length() <= 4
        && NULL_WORDS.contains(text)
        && !(isList && type == ValueType.STRING)
        && !(isDeclared && type == ValueType.DOUBLE && text.equals("NaN"));
  }

  private void observePoints(Row row, String text) {
    for (String element : elements(text)) {
      if (!DECIMAL_COMMA_NUMBER.matcher(element).matches()) {
        if (firstDecimalPoint == null && DECIMAL.matcher(element).matches()) {
          firstDecimalPoint = new Example(row, element);
        }
      } else if (firstThousandsPoint == null && element.contains(".")) {
        firstThousandsPoint = new Example(row, element);
      }
    }
  }

  private void classify(Row row, String text) {
    boolean mayBeNumber = text.charAt(0) <= '9';
    String number = mayBeNumber ? withDecimalPoint(text) : text;
    if (ValueType.isPlainInteger(number)) {
      integers++;
      long integer = Long.parseLong(number);
      add(row, (double) integer);
      if (firstHugeInteger == null
          && (integer > MAX_EXACT_INTEGER || integer < -MAX_EXACT_INTEGER)) {
        firstHugeInteger = new Example(row, text);
      }
    } else if (mayBeNumber && DECIMAL.matcher(number).matches()) {
      decimals++;
      double decimal = Double.parseDouble(number);
      add(row, decimal);
      if (firstHugeInteger == null && losesWholeDigits(number, decimal)) {
        firstHugeInteger = new Example(row, text);
      }
      if (decimals == thousandsLookalikes + 1
          && !dialect.decimalComma()
          && LOCAL_NUMBER.matcher(text).matches()
          && thousandsLookalikes++ == 0) {
        firstLookalike = new Example(row, text);
      }
    } else if (firstText != null) {
      return; // The column is text, and only its numbers are still counted.
    } else if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      booleans++;
    } else if (text.equals("t") || text.equals("f")) {
      booleans++;
      if (firstLetterBoolean == null) {
        firstLetterBoolean = new Example(row, text);
      }
    } else if (!LOCAL_NUMBER.matcher(text).matches()) {
      firstText = new Example(row, text);
    } else if (firstLocalNumber == null) {
      firstLocalNumber = new Example(row, text);
    }
  }

  private void add(Row row, double number) {
    sums.addTo(row.file(), number);
  }

  /** With an exponent, a number only claims to be near. */
  private static boolean losesWholeDigits(String text, double value) {
    return Double.isInfinite(value)
        || (Math.abs(value) >= (double) MAX_EXACT_INTEGER
            && text.chars().noneMatch(Character::isLetter)
            && new BigDecimal(text).compareTo(new BigDecimal(value)) != 0);
  }

  void settle() {
    if (!isDeclared && firstText == null && values > 0) {
      chooseType();
    } else if (!isDeclared && values == 0 && nullWords > 0 && !hasNullWordAsText) {
      refuseAmbiguousWord();
      type = ValueType.LONG; // As any type but text, it sets nothing.
    }
    if (type == ValueType.DOUBLE && firstThousandsPoint != null && firstDecimalPoint != null) {
      throw firstThousandsPoint
          .row()
          .fault(
              "--decimal-comma reads the point in %s as parting thousands, but line %d of column %s has %s: write all its numbers one way"
                  .formatted(
                      shown(firstThousandsPoint.text()),
                      firstDecimalPoint.line(),
                      shown(name()),
                      shown(firstDecimalPoint.text())));
    }
    if (type == ValueType.DOUBLE && firstHugeInteger != null) {
      throw firstHugeInteger
          .row()
          .fault(
              "%s may lose digits among the decimals of its column: call that %s, or %s"
                  .formatted(
                      shown(firstHugeInteger.text()),
                      shown(name() + ":double"),
                      shown(name() + ":string")));
    }
  }

  private void refuseAmbiguousWord() {
    if (firstAmbiguousWord != null) {
      throw firstAmbiguousWord
          .row()
          .fault(
              "%1$s may be text or no value, and column %2$s has nothing that tells: call it %3$s to keep the text, or else pass --null %1$s or call it :IGNORE"
                  .formatted(
                      shown(firstAmbiguousWord.text()), shown(name()), shown(name() + ":string")));
    }
  }

  private void chooseType() {
    if (firstLocalNumber != null) {
      throw firstLocalNumber
          .row()
          .fault(
              "%s in column %s can be read in several ways: pass --decimal-comma if 1.234,5 is how this file writes numbers, or remove the thousands separators, or call the column %s"
                  .formatted(
                      shown(firstLocalNumber.text()), shown(name()), shown(name() + ":string")));
    }
    if (integers + decimals == values) {
      type = decimals == 0 ? ValueType.LONG : ValueType.DOUBLE;
    } else if (booleans == values) {
      type = ValueType.BOOLEAN;
    }
  }

  /** After {@link #settle}: whether a file's last row has the sum of that file, or of all. */
  boolean endsWithSum(Row last) {
    return valueIn(last) instanceof Number number
        && number.doubleValue() != 0
        && DoubleStream.of(sums.getDouble(last.file()), sums.values().doubleStream().sum())
            .anyMatch(
                sum -> Math.abs(sum - 2 * number.doubleValue()) <= SUM_TOLERANCE * Math.abs(sum));
  }

  void putValue(Row row, Map<String, @Nullable Object> properties) {
    Object value = valueIn(row);
    if (value != null) {
      properties.put(name(), value);
    }
  }

  private @Nullable Object valueIn(Row row) {
    String field = row.value(heading);
    if (field == null || name().isEmpty()) {
      return null;
    }
    if (isText()) {
      return field;
    }
    String text = field.strip();
    return text.isEmpty() || isNullWord(text) ? null : value(field);
  }

  private boolean isText() {
    return type == ValueType.STRING && !isList;
  }

  /** As a header would declare it, unless it has no values. */
  Optional<String> describe() {
    return name().isEmpty() || (values == 0 && !(isText() && (nullWords > 0 || hasEmptyText)))
        ? Optional.empty()
        : Optional.of(TextFile.plain(name()) + ":" + type + (isList ? "[]" : ""));
  }

  /** Says what may be a surprise in how the column was read. */
  List<String> notes() {
    List<String> notes = new ArrayList<>();
    BiConsumer<@Nullable Example, String> note =
        (example, words) -> {
          if (example != null) {
            notes.add(words.formatted(shown(name()), example.line(), shown(example.text())));
          }
        };
    String example = firstText == null ? "" : firstText.text();
    if (DATE.matcher(example).matches()) {
      note.accept(
          firstText, "%s is text, though line %d has %s; a date needs its type in the header");
    } else if (2 * (integers + decimals) >= values || AMOUNT.matcher(example).matches()) {
      note.accept(firstText, "%s is text, because line %d has %s");
    }
    if (type == ValueType.DOUBLE && integers > 0 && decimals == thousandsLookalikes) {
      note.accept(
          firstLookalike,
          "%s has decimals, as on line %d: %s; --decimal-comma takes that point to part thousands");
    }
    if (!isText()) {
      note.accept(
          firstNullWord,
          "%s has no value where, as on line %d, it has %s"
              + (values == 0 && !isDeclared ? "; :string in its heading keeps that as text" : ""));
      note.accept(firstLetterBoolean, "%s is boolean, as PostgreSQL writes it: line %d has %s");
    } else {
      note.accept(firstNullWord, "%s is text, and so on line %d is %s; --null makes that no value");
      note.accept(
          firstSpaced, "%s keeps space around its text, as on line %d: %s; --trim drops it");
    }
    return notes;
  }

  private Object value(String text) {
    return isList ? elements(text).stream().map(this::scalar).toList() : scalar(text);
  }

  private List<String> elements(String text) {
    return isList ? dialect.elements(text) : List.of(text);
  }

  private Object scalar(String text) {
    Object value =
        type.parse(
            type == ValueType.LONG || type == ValueType.DOUBLE
                ? withDecimalPoint(text.strip())
                : text,
            heading);
    if (value == null) {
      boolean hasComma = type == ValueType.DOUBLE && DECIMAL_COMMA_NUMBER.matcher(text).matches();
      throw new IllegalArgumentException(
          "%s in column %s is not a %s%s"
              .formatted(
                  shown(text),
                  shown(name()),
                  type,
                  hasComma ? "; if its comma is a decimal one, pass --decimal-comma" : ""));
    }
    return value;
  }

  private String withDecimalPoint(String text) {
    return dialect.decimalComma() && DECIMAL_COMMA_NUMBER.matcher(text).matches()
        ? text.replaceAll("[^-,\\d]", "").replace(',', '.')
        : text;
  }
}

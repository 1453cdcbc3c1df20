package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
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

  private record Example(long line, String text) {}

  private final Heading heading;
  private final boolean decimalComma;
  private final boolean isList;
  private final boolean isDeclared;
  private ValueType type;

  private long values;
  private long integers;
  private long decimals;
  private long booleans;
  private @Nullable Example firstLocalNumber;
  private @Nullable Example firstText;
  private @Nullable Example firstHugeInteger;

  // With decimal commas: 1.234, whose point parts thousands, and 1.5, whose point can't.
  private @Nullable Example firstThousandsPoint;
  private @Nullable Example firstDecimalPoint;

  Column(Heading heading, boolean decimalComma) {
    this.heading = heading;
    this.decimalComma = decimalComma;
    isList = heading.type().endsWith("[]");
    isDeclared = !heading.type().isEmpty();
    ValueType declared =
        isDeclared ? ValueType.named(heading.type().replace("[]", "")) : ValueType.STRING;
    if (declared == null) {
      throw new IllegalArgumentException(
          "column %d has the type %s, which has no meaning here; use long, double, boolean or string"
              .formatted(heading.index() + 1, shown(heading.type())));
    }
    if (name().getBytes(UTF_8).length > Limits.NAME_BYTES) {
      throw new IllegalArgumentException(
          "the name %s has more than %d bytes".formatted(shown(name()), Limits.NAME_BYTES));
    }
    type = declared;
  }

  String name() {
    return heading.name();
  }

  void observe(long line, List<String> row) {
    String text = row.get(heading.index());
    if (text.isEmpty()) {
      return;
    }
    if (name().isEmpty()) {
      throw new IllegalArgumentException(
          "column %d has a value but no name; name it in the header, or call it :IGNORE"
              .formatted(heading.index() + 1));
    }
    values++;
    if (decimalComma && text.indexOf('.') >= 0) {
      observePoints(line, text);
    }
    if (isDeclared) {
      value(text);
    } else {
      classify(line, text);
    }
  }

  private void observePoints(long line, String text) {
    for (String element : elements(text)) {
      if (!DECIMAL_COMMA_NUMBER.matcher(element).matches()) {
        if (firstDecimalPoint == null && DECIMAL.matcher(element).matches()) {
          firstDecimalPoint = new Example(line, element);
        }
      } else if (firstThousandsPoint == null && element.contains(".")) {
        firstThousandsPoint = new Example(line, element);
      }
    }
  }

  private void classify(long line, String text) {
    boolean mayBeNumber = text.charAt(0) <= '9';
    String number = mayBeNumber ? withDecimalPoint(text) : text;
    if (ValueType.isPlainInteger(number)) {
      integers++;
      long integer = Long.parseLong(number);
      if (firstHugeInteger == null
          && (integer > MAX_EXACT_INTEGER || integer < -MAX_EXACT_INTEGER)) {
        firstHugeInteger = new Example(line, text);
      }
    } else if (mayBeNumber && DECIMAL.matcher(number).matches()) {
      decimals++;
    } else if (firstText != null) {
      return; // The column is text, and only its numbers are still counted.
    } else if (ValueType.BOOLEAN.parse(text) != null) {
      booleans++;
    } else if (!LOCAL_NUMBER.matcher(text).matches()) {
      firstText = new Example(line, text);
    } else if (firstLocalNumber == null) {
      firstLocalNumber = new Example(line, text);
    }
  }

  void settle(TextFile file) {
    if (!isDeclared && firstText == null) {
      chooseType(file);
    }
    if (type == ValueType.DOUBLE && firstThousandsPoint != null && firstDecimalPoint != null) {
      throw file.fault(
          firstThousandsPoint.line(),
          "--decimal-comma reads the point in %s as parting thousands, but line %d of column %s has %s: write all its numbers one way"
              .formatted(
                  shown(firstThousandsPoint.text()),
                  firstDecimalPoint.line(),
                  shown(name()),
                  shown(firstDecimalPoint.text())));
    }
    if (type == ValueType.DOUBLE && firstHugeInteger != null) {
      throw file.fault(
          firstHugeInteger.line(),
          "%s may lose digits among the decimals of its column: call that %s, or %s"
              .formatted(
                  shown(firstHugeInteger.text()),
                  shown(name() + ":double"),
                  shown(name() + ":string")));
    }
  }

  private void chooseType(TextFile file) {
    if (firstLocalNumber != null) {
      throw file.fault(
          firstLocalNumber.line(),
          "%s in column %s can be read in several ways: pass --decimal-comma if 1.234,5 is how this file writes numbers, or remove the thousands separators, or call the column %s"
              .formatted(shown(firstLocalNumber.text()), shown(name()), shown(name() + ":string")));
    }
    if (integers + decimals == values) {
      type = decimals == 0 ? ValueType.LONG : ValueType.DOUBLE;
    } else if (booleans == values) {
      type = ValueType.BOOLEAN;
    }
  }

  void putValue(List<String> row, Map<String, @Nullable Object> properties) {
    String text = row.get(heading.index());
    if (!text.isEmpty()) {
      properties.put(name(), value(text));
    }
  }

  /** As a header would declare it, unless it has no values. */
  Optional<String> describe() {
    return values == 0
        ? Optional.empty()
        : Optional.of(name().replaceAll("\\p{Cc}", "?") + ":" + type + (isList ? "[]" : ""));
  }

  /** Says why a column that has numbers was read as text. */
  Optional<String> note() {
    return Optional.ofNullable(firstText)
        .filter(_ -> 2 * (integers + decimals) >= values)
        .map(example ->
            "%s is text, because line %d has %s"
                .formatted(shown(name()), example.line(), shown(example.text())));
  }

  private Object value(String text) {
    return isList ? elements(text).stream().map(this::scalar).toList() : scalar(text);
  }

  private List<String> elements(String text) {
    return isList ? List.of(text.split(";", -1)) : List.of(text);
  }

  private Object scalar(String text) {
    Object value = type.parse(type == ValueType.STRING ? text : withDecimalPoint(text));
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
    return decimalComma && DECIMAL_COMMA_NUMBER.matcher(text).matches()
        ? text.replaceAll("[^-,\\d]", "").replace(',', '.')
        : text;
  }
}

package dev.abreast.transfer;

import static dev.abreast.transfer.TextFile.shown;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import java.util.Arrays;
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
      Pattern.compile("-?(\\d+|\\d{1,3}([. \u00A0\u202F]\\d{3})+)(,\\d+)?");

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
    if (isDeclared) {
      value(text);
    } else {
      classify(line, text);
    }
  }

  private void classify(long line, String text) {
    boolean mayBeNumber = text.charAt(0) <= '9';
    String number = mayBeNumber ? withDecimalPoint(text) : text;
    if (ValueType.isPlainInteger(number)) {
      integers++;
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
    if (isDeclared || firstText != null) {
      return;
    }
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
    return isList ? Arrays.stream(text.split(";", -1)).map(this::scalar).toList() : scalar(text);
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

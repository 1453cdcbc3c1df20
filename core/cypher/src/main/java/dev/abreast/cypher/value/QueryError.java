package dev.abreast.cypher.value;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query fails on the data. Errors are values too: they are equal by stage and message, and the
 * least is the one that a member shows.
 */
@SuppressWarnings(
    "ThrowableEqualsHashCode") // Views count errors in maps; none has a trace or cause.
public final class QueryError extends RuntimeException implements Comparable<QueryError> {
  private static final long serialVersionUID = 1;
  private static final int NO_STAGE = Integer.MAX_VALUE;

  /** A view keeps the error of each failing row. */
  private static final int MOST_RAISED_CHARS = 200;

  private static final Pattern PLACEHOLDER = Pattern.compile("%[sd]");

  private static final Comparator<QueryError> ORDER =
      Comparator.comparingInt((QueryError error) -> error.stage).thenComparing(error -> error.text);

  private final int stage;
  private final String text;

  public QueryError(String message) {
    this(NO_STAGE, message);
  }

  private QueryError(int stage, String message) {
    super(message, null, false, false);
    this.stage = stage;
    this.text = message;
  }

  /** Such as "size() needs a list or a string, but got an integer". */
  static QueryError needs(String who, String what, @Nullable Object got) {
    return new QueryError(who + " needs " + what + ", but got " + ValueType.of(got));
  }

  /**
   * The error that a query asks for. If {@code values} is a list, its elements take the places of
   * the message's {@code %s} and {@code %d} in turn.
   */
  static QueryError raised(@Nullable Object message, @Nullable Object values) {
    if (!(message instanceof String text)) {
      return needs("fail()", "a string", message);
    }
    Iterator<?> rest =
        values instanceof List<?> list ? list.iterator() : Collections.emptyIterator();
    return new QueryError(
        shortened(
            PLACEHOLDER
                .matcher(shortened(text))
                .replaceAll(place ->
                    Matcher.quoteReplacement(
                        rest.hasNext() ? textOf(rest.next()) : place.group()))));
  }

  private static String textOf(@Nullable Object value) {
    Object text = value == null ? "null" : Conversions.toText(value);
    return shortened(String.valueOf(text == null ? ValueType.of(value) : text));
  }

  private static String shortened(String text) {
    return Strings.substring(text, 0, MOST_RAISED_CHARS);
  }

  /** This error as raised by a clause. One that came out of a subquery keeps its stage. */
  public QueryError atStage(int clauseStage) {
    return stage == NO_STAGE ? new QueryError(clauseStage, text) : this;
  }

  /** Whether a later stage than this has raised it, or a write, which has none. */
  public boolean isAfter(int otherStage) {
    return stage > otherStage;
  }

  /** The lesser of this error and another, if there is another. */
  public QueryError least(@Nullable QueryError other) {
    return other == null || compareTo(other) <= 0 ? this : other;
  }

  public Failure failure() {
    return new Failure(ErrorCode.QUERY_FAILED, text);
  }

  /** The result of a member that has no error, but more rows than it may return. */
  public static Failure tooManyRows(int limit) {
    return new Failure(
        ErrorCode.TOO_MANY_ROWS, "the query returns more than " + limit + " rows; add a LIMIT");
  }

  @Override
  public int compareTo(QueryError other) {
    return ORDER.compare(this, other);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof QueryError error && compareTo(error) == 0;
  }

  @Override
  public int hashCode() {
    return Objects.hash(stage, text);
  }
}

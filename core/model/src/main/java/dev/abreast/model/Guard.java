package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A condition that must hold before any change of a commit applies. */
public sealed interface Guard {
  /** A match exists with these values: 5 equals 5.0, and null means that the property is absent. */
  record Exists(Target target, Map<String, @Nullable Object> with) implements Guard {}

  /** No match exists. */
  record Absent(Target target) implements Guard {}

  /** A condition on the rows of a query. */
  sealed interface ByQuery extends Guard {
    Member query();

    /** The same condition on another query. */
    default ByQuery on(Member other) {
      if (this instanceof Unchanged unchanged) {
        return new Unchanged(unchanged.name(), other, unchanged.digest());
      }
      return this instanceof None ? new None(other) : new Some(other);
    }
  }

  /** The query gives no row. */
  record None(Member query) implements ByQuery {}

  /** The query gives at least one row. */
  record Some(Member query) implements ByQuery {}

  /**
   * The query still gives the rows that had this digest.
   *
   * @param name what a refusal calls the member
   * @param digest 64 hexadecimal digits, in lower case
   */
  record Unchanged(String name, Member query, String digest) implements ByQuery {}
}

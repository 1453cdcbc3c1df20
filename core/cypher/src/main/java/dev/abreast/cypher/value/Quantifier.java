package dev.abreast.cypher.value;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** all(), any(), none() and single(), from how many tests gave true, false and null. */
public enum Quantifier {
  ALL,
  ANY,
  NONE,
  SINGLE,
  /**
   * An all() whose elements are separate conditions of a clause. It is false if any is false or
   * null, even where another fails, and else has their least error. No query can write it.
   */
  EACH;

  /** Tests the elements in order, until that is decided. */
  public @Nullable Boolean over(
      List<?> elements, Function<@Nullable Object, @Nullable Object> test) {
    int trues = 0;
    int falses = 0;
    int nulls = 0;
    QueryError least = null;
    for (Object element : elements) {
      try {
        Boolean truth = Logic.truth(test.apply(element));
        if (truth != null && truth) {
          trues++;
        } else if (truth != null || this == EACH) {
          falses++;
        } else {
          nulls++;
        }
      } catch (QueryError error) {
        if (this != EACH) {
          throw error;
        }
        least = error.least(least);
      }
      if (isDecided(trues, falses)) {
        return this == ANY;
      }
    }
    if (least != null) {
      throw least;
    }
    return result(trues, falses, nulls);
  }

  /** Whether no further element can change the result. */
  public boolean isDecided(int trues, int falses) {
    return switch (this) {
      case ALL, EACH -> falses > 0;
      case ANY, NONE -> trues > 0;
      case SINGLE -> trues > 1;
    };
  }

  public @Nullable Boolean result(int trues, int falses, int nulls) {
    if (isDecided(trues, falses)) {
      return this == ANY;
    }
    if (nulls > 0) {
      return null;
    }
    return this == SINGLE ? trues == 1 : this != ANY;
  }
}

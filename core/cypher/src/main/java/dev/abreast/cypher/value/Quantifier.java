package dev.abreast.cypher.value;

import org.jspecify.annotations.Nullable;

/** all(), any(), none() and single(), from how many tests gave true, false and null. */
public enum Quantifier {
  ALL,
  ANY,
  NONE,
  SINGLE;

  /** Whether no further element can change the result. */
  public boolean isDecided(int trues, int falses) {
    return switch (this) {
      case ALL -> falses > 0;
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

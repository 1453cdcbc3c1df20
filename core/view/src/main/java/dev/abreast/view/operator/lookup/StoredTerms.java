package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Terms;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.operator.Run;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the terms of a stored value with no index, and counts its length as work. */
final class StoredTerms {
  private static final int SPLIT_CHARS_PER_UNIT = 16;
  private static final int DECODED_BYTES_PER_UNIT = 512;

  /** One value counts as at most this part of a row's work, so it alone never ends a query. */
  private static final int ROW_SHARE = 16;

  private StoredTerms() {}

  static Set<Object> of(Run run, Terms terms, @Nullable Object stored) {
    long units =
        Math.min(
            terms != Terms.VALUE && stored instanceof String text
                ? text.length() / SPLIT_CHARS_PER_UNIT
                : Sizes.of(stored) / DECODED_BYTES_PER_UNIT,
            Frame.mostWorkAtOnce(run.state.setting.limits()) / ROW_SHARE);
    run.charge(units);
    // Long values are no sign of a runaway, which is told by the number of the graph's elements.
    run.excusedWork += units;
    return terms.of(stored);
  }
}

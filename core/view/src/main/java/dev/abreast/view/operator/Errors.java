package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Sizes;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The errors of rows, counted, so that an error goes when the last row that raised it does.
 *
 * <p>Messages quote values, so every row may have its own. Only the least is shown, so it keeps the
 * errors before a boundary and only counts the rest. If those that it kept all go, the view starts
 * over.
 */
public final class Errors {
  private static final int ENTRY_BYTES = 80;

  /** The errors that are kept may take this part of a view's memory. */
  private static final int SHARE = 64;

  private final TreeMap<QueryError, Long> counts = new TreeMap<>();
  private long bytes;

  /** This error and all greater ones are counted in {@link #beyond}. */
  private @Nullable QueryError boundary;

  private long beyond;

  public void add(Run run, QueryError error, long weight) {
    if (boundary != null && error.compareTo(boundary) >= 0) {
      beyond = Math.addExact(beyond, weight);
    } else {
      keep(run, error, weight);
    }
    run.mustStartOver |= counts.isEmpty() && beyond != 0;
  }

  public @Nullable QueryError least() {
    return counts.isEmpty() ? null : counts.firstKey();
  }

  private void keep(Run run, QueryError error, long weight) {
    long before = bytes;
    int size = counts.size();
    if (counts.merge(error, weight, Math::addExact) == 0) {
      counts.remove(error);
    }
    bytes += (counts.size() - size) * bytesOf(error);
    while (bytes > run.state.setting.limits().memoryBytes() / SHARE && counts.size() > 1) {
      Map.Entry<QueryError, Long> greatest = counts.pollLastEntry();
      boundary = greatest.getKey();
      beyond = Math.addExact(beyond, greatest.getValue());
      bytes -= bytesOf(boundary);
    }
    run.hold(bytes - before);
  }

  private static long bytesOf(QueryError error) {
    return ENTRY_BYTES + Sizes.of(error);
  }
}

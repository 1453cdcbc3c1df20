package dev.abreast.view.leeway;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.view.operator.Output;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ranges in which the numbers of a view's parts leave its result as it is, for as long as
 * nothing touches the view. It is immutable.
 */
public final class Leeway {
  private static final int OWN_BYTES = 200;
  private static final int PART_BYTES = 120;
  private static final int READ_BYTES = 24;

  private final Map<ViewKey, ? extends Output> parts;
  private final Map<ViewKey, Ranges> ranges;

  /** The aspects of each vertex that it depends on. The view's own sieves may hold those back. */
  private final Int2LongMap reads;

  private final long bytes;

  Leeway(Map<ViewKey, ? extends Output> parts, Map<ViewKey, Ranges> ranges, Int2LongMap reads) {
    this.parts = Map.copyOf(parts);
    this.ranges = Map.copyOf(ranges);
    this.reads = reads;
    bytes =
        OWN_BYTES
            + (long) READ_BYTES * reads.size()
            + ranges.values().stream().mapToLong(Ranges::bytes).sum()
            + parts.values().stream().mapToLong(part -> PART_BYTES + part.tree().bytes()).sum();
  }

  /** The results that it was found for, which are those that the view's operators know. */
  public Map<ViewKey, ? extends Output> parts() {
    return parts;
  }

  public @Nullable Ranges in(ViewKey part) {
    return ranges.get(part);
  }

  /** Whether these results of the parts are within it. */
  public boolean allows(Map<ViewKey, ? extends Output> results) {
    return parts.keySet().stream().allMatch(part -> allows(part, results.get(part)));
  }

  private boolean allows(ViewKey part, @Nullable Output now) {
    Output old = requireNonNull(parts.get(part));
    if (now == null || now.equals(old)) {
      return now != null;
    }
    Ranges allowed = requireNonNull(ranges.get(part));
    List<Move> moves = Move.between(old, now, allowed.kinds);
    return moves != null && allowed.allow(moves);
  }

  public void watch(Watches watches) {
    reads.forEach((vertex, mask) -> watches.watch(Keys.vertex(vertex), mask, Watches.NO_SIEVE));
  }

  public void unwatch(Watches watches) {
    reads.forEach((vertex, mask) -> watches.unwatch(Keys.vertex(vertex), mask, Watches.NO_SIEVE));
  }

  /** It counts the parts' results, since it may be the last to hold them. */
  public long bytes() {
    return bytes;
  }
}

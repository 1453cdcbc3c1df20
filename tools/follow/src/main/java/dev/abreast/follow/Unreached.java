package dev.abreast.follow;

import dev.abreast.follow.CatalogAssumption.Kind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The partitions that the catalog has, but which may not have existed yet where the stream is. Each
 * stays here until the stream passes the snapshot in which it was found.
 */
final class Unreached {
  private final Set<String> lines;
  private Snapshot foundBy;
  private boolean hasChanged;

  /**
   * @param lines as the bookmark has them
   */
  Unreached(List<String> lines, Snapshot now) {
    this.lines = new TreeSet<>(lines);
    foundBy = now;
  }

  /**
   * @param now a snapshot from after the facts were read
   */
  void add(List<CatalogAssumption> added, Snapshot now) {
    for (CatalogAssumption fact : added) {
      if (fact.kind() == Kind.PARTITION) {
        hasChanged |= lines.add(fact.line());
        foundBy = now;
      }
    }
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  boolean has(CatalogAssumption fact) {
    return lines.contains(fact.line());
  }

  /** The stream has shown that it exists. */
  void remove(CatalogAssumption fact) {
    hasChanged |= lines.remove(fact.line());
  }

  void hasRead(int transaction) {
    if (!lines.isEmpty() && !foundBy.shows(transaction)) {
      lines.clear();
      hasChanged = true;
    }
  }

  /** Whether the lines have changed since this was last asked. */
  boolean takeChange() {
    boolean taken = hasChanged;
    hasChanged = false;
    return taken;
  }

  List<String> lines() {
    return List.copyOf(lines);
  }
}

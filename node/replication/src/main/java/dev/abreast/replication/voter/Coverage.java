package dev.abreast.replication.voter;

import java.util.IdentityHashMap;
import java.util.List;

/**
 * How much of each other history one history is proved to hold. Nothing is taken as held for being
 * shorter, or of an earlier term or epoch. See journal/recovery.md.
 */
final class Coverage {
  private static final long NOTHING = -1;

  private final History own;
  private final List<History> all;

  /** For each history, the revision up to which {@link #own} is equal to it. */
  private final IdentityHashMap<History, Long> held = new IdentityHashMap<>();

  /** {@code own} is one of {@code all}. A history can link two that have no digest in common. */
  Coverage(History own, List<History> all) {
    this.own = own;
    this.all = all;
    all.forEach(history -> held.put(history, NOTHING));
    raise(own, own.last());
  }

  History own() {
    return own;
  }

  /** The histories that may have an acknowledged commit which this one lacks. */
  List<History> uncovered() {
    return all.stream().filter(other -> !covers(other)).toList();
  }

  /** Whether no commit of the other that may have been acknowledged is missing from this one. */
  boolean covers(History other) {
    return heldOf(other) >= other.last()
        || (heldOf(other) >= other.confirmed()
            && all.stream().anyMatch(link -> disprovesTail(link, other)));
  }

  /** A sentence for each covered history that ends in commits which this one lacks. */
  List<String> overruled() {
    return all.stream()
        .filter(other -> covers(other) && heldOf(other) < other.last())
        .map(other ->
            "%s has logged other commits after revision %d than those that the cluster confirmed"
                .formatted(other.name(), heldOf(other)))
        .toList();
  }

  /** Says how a history that is not covered stands to this one. */
  String explain(History other) {
    long common = heldOf(other);
    long end = Math.min(own.last(), other.last());
    String pair = own.name() + " and " + other.name();
    if (common >= own.last()) {
      return "%s goes on past the end of %s".formatted(other.name(), own.name());
    } else if (end < Math.max(own.first(), other.first())) {
      return "%s can't be compared: one ends at revision %d, and the other's digests begin at revision %d"
          .formatted(pair, end, Math.max(own.first(), other.first()));
    } else if (common == NOTHING) {
      return "%s fork: they have other commits at or before revision %d"
          .formatted(pair, Math.max(own.first(), other.first()));
    }
    return "%s fork after revision %d: the first has %d other commits from there, and the second %d"
        .formatted(pair, common, own.last() - common, other.last() - common);
  }

  private void raise(History history, long revision) {
    if (revision <= heldOf(history)) {
      return;
    }
    held.put(history, revision);
    for (History other : all) {
      raise(other, history.lastInCommon(other, revision));
    }
  }

  /**
   * Whether the other lacks a commit that its cluster has confirmed, and that this history holds.
   * Whatever it has instead never committed, as on a leader that was cut off.
   */
  private boolean disprovesTail(History link, History other) {
    long confirmed = Math.min(heldOf(link), link.confirmed());
    return confirmed >= link.first()
        && link.sharesMajorityWith(other)
        && other.lacks(link, confirmed);
  }

  private long heldOf(History history) {
    return held.getOrDefault(history, NOTHING);
  }
}

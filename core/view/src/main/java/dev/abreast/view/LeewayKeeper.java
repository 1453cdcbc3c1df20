package dev.abreast.view;

import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.leeway.LeewaySearch;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Watches;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds one view's {@link Leeway}, and decides when to look for more. Searches go on while they
 * spare more than they cost. Otherwise they get a small share of what advances in vain have cost.
 */
final class LeewayKeeper {
  /** About the work of the cheapest advance, with what a node does around it. */
  private static final long ADVANCE_WORK = 50;

  /** What leeway has spared pays for at most so many searches that find nothing of use. */
  private static final int MOST_PREPAID = 16;

  private final Watches watches;
  private final int patience;

  /** The work that it may spend. It searches unless this is negative. */
  private long credit;

  private long lastSearchWork;
  private long work;
  private @Nullable LeewaySearch search;
  private @Nullable Leeway leeway;

  /** The patience is as in {@code Tuning}. */
  LeewayKeeper(Watches watches, int patience) {
    this.watches = watches;
    this.patience = patience;
    credit = -ADVANCE_WORK;
  }

  @Nullable Leeway leeway() {
    return leeway;
  }

  /** Notes that a part's change has left the view's rows as they were. */
  void noteVainAdvance() {
    credit += Math.ceilDiv(ADVANCE_WORK, Math.max(1, patience));
  }

  boolean isWorthSearching() {
    return credit >= 0 || patience == 0;
  }

  void begin(LeewaySearch next) {
    search = next;
  }

  boolean isSearching() {
    return search != null;
  }

  /** As {@link View#proceed}. */
  boolean proceed(long budget) {
    LeewaySearch current = search;
    if (current == null) {
      return true;
    }
    for (long start = current.work(); !current.proceed(); ) {
      if (current.work() - start >= budget) {
        return false;
      }
    }
    search = null;
    work += current.work();
    lastSearchWork = ADVANCE_WORK + current.work();
    credit -= lastSearchWork;
    leeway = current.found();
    if (leeway != null) {
      leeway.watch(watches);
    }
    return true;
  }

  /** Gives up its leeway or its search, once the parts have come to these results. */
  void drop(Map<ViewKey, Result> parts) {
    if (leeway != null) {
      leeway
          .parts()
          .forEach((part, old) -> {
            if (parts.get(part) instanceof SortedResult now) {
              credit += ADVANCE_WORK * (now.serial - ((SortedResult) old).serial);
            }
          });
      credit = Math.min(credit - ADVANCE_WORK, MOST_PREPAID * lastSearchWork);
      leeway.unwatch(watches);
    }
    work = work();
    leeway = null;
    search = null;
  }

  /** The units that its searches have taken. */
  long work() {
    return work + (search == null ? 0 : search.work());
  }
}

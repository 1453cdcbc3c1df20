package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event on its way through the index, and the views that it has found. For one thread. */
public final class Probe {
  /** How many watches it has looked at, and how many sieves it has asked, over all events. */
  public long candidates;

  public long sifts;

  final IntArrayList views = new IntArrayList();
  long key;
  long mask;

  /** The entries of a crowd that this event has reached. */
  final List<Crowd.Entry> reached = new ArrayList<>();

  private @Nullable Events events;
  private @Nullable Snapshot newest;
  private int index;
  private @Nullable Event event;

  Probe open(Events list, int at, Snapshot graph) {
    events = list;
    index = at;
    newest = graph;
    event = null;
    key = list.key(at);
    mask = list.mask(at);
    views.clear();
    return this;
  }

  /** Most events reach no sieve, and are never opened. */
  Event event() {
    if (event == null) {
      event = new Event(requireNonNull(events), index, requireNonNull(newest));
    }
    return event;
  }

  boolean mayHave(long names) {
    return names == 0 || event().mayHave(names);
  }

  boolean passes(@Nullable Sieve sieve, int watchers) {
    if (sieve == null || !sieve.test.isWorthAsking(mask, watchers)) {
      return true;
    }
    sifts++;
    return sieve.test.passes(event(), sieve);
  }
}

package dev.abreast.graph.bulk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A stable external sort of records that have a key, a subkey and a payload. Neither key is
 * negative. Tasks write sorted runs, and later tasks each merge one range of keys from all of them.
 */
final class Sorter implements AutoCloseable {
  private final Spill spill;
  private final int runBytes;
  private final List<Run> runs = new ArrayList<>();

  Sorter(Resources resources) {
    spill = resources.spills().get();
    runBytes = resources.runBytes();
  }

  /** For one task. Of records with equal keys, those of a lower {@code rank} come first. */
  RunWriter writer(int rank) {
    return new RunWriter(spill, runBytes, rank, this::add);
  }

  private synchronized void add(Run run) {
    runs.add(run);
  }

  /** After all writers are flushed: the records with keys in {@code [from, to)}. */
  Merge read(long from, long to) {
    return new Merge(spill, inOrder(), from, to);
  }

  private synchronized List<Run> inOrder() {
    runs.sort(Comparator.comparingInt(Run::rank));
    return List.copyOf(runs);
  }

  /**
   * The bounds of at most so many ranges of about equal size, which cover all keys. Keys that
   * differ only in their lowest {@code groupBits} stay together.
   */
  long[] split(int count, int groupBits) {
    var samples = new LongArrayList();
    inOrder().forEach(run -> samples.addAll(run.firstKeys()));
    samples.unstableSort(null);
    var bounds = LongArrayList.of(0);
    for (long i = 1; i < count && !samples.isEmpty(); i++) {
      long bound = samples.getLong((int) (i * samples.size() / count)) >>> groupBits << groupBits;
      if (bound > bounds.topLong()) {
        bounds.add(bound);
      }
    }
    bounds.add(Long.MAX_VALUE);
    return bounds.toLongArray();
  }

  @Override
  public void close() {
    spill.close();
  }
}

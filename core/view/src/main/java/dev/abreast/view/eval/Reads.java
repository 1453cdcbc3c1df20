package dev.abreast.view.eval;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What one evaluation depended on, besides its row: keys of the graph, and the clock. */
public final class Reads {
  /** The longs for each read: a key, a mask and a detail. */
  public static final int STRIDE = 3;

  /** The detail of a read that any change to its key concerns. */
  public static final long ANY_DETAIL = -1;

  private final LongArrayList triples = new LongArrayList();
  private long expiryMillis = Long.MAX_VALUE;

  public void add(long key, long mask, long detail) {
    int last = triples.size() - STRIDE;
    if (last >= 0 && triples.getLong(last) == key && triples.getLong(last + 2) == detail) {
      triples.set(last + 1, triples.getLong(last + 1) | mask);
    } else {
      triples.add(key);
      triples.add(mask);
      triples.add(detail);
    }
  }

  public void addAll(Reads others) {
    triples.addAll(others.triples);
    expireAt(others.expiryMillis);
  }

  void expireAt(long millis) {
    expiryMillis = Math.min(expiryMillis, millis);
  }

  /** Whether the evaluation will give the same at any revision and at any later time. */
  public boolean isEmpty() {
    return triples.isEmpty() && expiryMillis == Long.MAX_VALUE;
  }

  public int size() {
    return triples.size() / STRIDE;
  }

  public long[] triples() {
    return triples.toLongArray();
  }

  public long expiryMillis() {
    return expiryMillis;
  }
}

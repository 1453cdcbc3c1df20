package dev.abreast.view.operator;

import dev.abreast.view.eval.Reads;
import dev.abreast.view.terms.ViewKey;
import java.util.Arrays;
import java.util.Map;

/** The changes that a view has been told of: each a key, a mask and a detail. */
public final class PendingChanges {
  private long[] triples = new long[Reads.STRIDE];
  private int size;

  /** The parts as the view last knew them, if they may have changed since. */
  public Map<ViewKey, ? extends Output> partsBefore = Map.of();

  public void setParts(Map<ViewKey, ? extends Output> before) {
    partsBefore = before;
  }

  public void add(long key, long mask, long detail) {
    if (size > 0 && key(size - 1) == key && detail(size - 1) == detail) {
      triples[(size - 1) * Reads.STRIDE + 1] |= mask;
      return;
    }
    int at = size++ * Reads.STRIDE;
    if (at == triples.length) {
      triples = Arrays.copyOf(triples, 4 * at);
    }
    triples[at] = key;
    triples[at + 1] = mask;
    triples[at + 2] = detail;
  }

  public int size() {
    return size;
  }

  public long key(int index) {
    return triples[index * Reads.STRIDE];
  }

  public long mask(int index) {
    return triples[index * Reads.STRIDE + 1];
  }

  public long detail(int index) {
    return triples[index * Reads.STRIDE + 2];
  }
}

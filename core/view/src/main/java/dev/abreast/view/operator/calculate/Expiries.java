package dev.abreast.view.operator.calculate;

import static dev.abreast.view.row.FlatTable.NONE;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;

/**
 * Finds the entries of a {@link Track} that expire first. Each has its time in a word, and each
 * <b>block</b> of entries with adjacent numbers has the least of theirs. A time is kept so that 0
 * stands for never.
 */
final class Expiries {
  private static final int BLOCK = Scale.of(64, 2);

  // The words of a block.
  private static final int LEAST = 0;
  private static final int IS_DOUBTFUL = 1;

  private final ViewState state;
  private final TrackStep step;
  private final FlatTable entries;
  private final int word;
  private final FlatTable blocks;

  /** The blocks whose least time may have gone in this advance. */
  private final IntArrayList doubtful = new IntArrayList();

  Expiries(ViewState state, TrackStep step, FlatTable entries, int word) {
    this.state = state;
    this.step = step;
    this.entries = entries;
    this.word = word;
    blocks = new FlatTable(state, step.blocksAt, 0, IS_DOUBTFUL + 1);
  }

  /** The least time of all, as of the last {@link #settle}. */
  static long first(ViewState state, TrackStep step) {
    return millisOf(state.longAt(step.firstExpiryAt));
  }

  /** Takes {@code Long.MAX_VALUE} for never, which an entry must have before it is removed. */
  void set(int entry, long millis) {
    long old = millisOf(entries.word(entry, word));
    if (old == millis) {
      return;
    }
    entries.setWord(entry, word, kept(millis));
    int block = blocks.findOrAdd(entry / BLOCK);
    long least = leastOf(block);
    if (millis < least) {
      blocks.setWord(block, LEAST, kept(millis));
      state.setLong(step.firstExpiryAt, kept(Math.min(millis, first(state, step))));
    } else if (old == least && blocks.word(block, IS_DOUBTFUL) == 0) {
      blocks.setWord(block, IS_DOUBTFUL, 1);
      doubtful.add(block);
    }
  }

  /** Visits the entries that have expired by some time. */
  void forEachDue(long millis, IntConsumer visitor) {
    for (int block = blocks.after(NONE); block != NONE; block = blocks.after(block)) {
      if (leastOf(block) <= millis) {
        for (int entry = startOf(block); entry < startOf(block) + BLOCK; entry++) {
          if (millisOfEntry(entry) <= millis) {
            visitor.accept(entry);
          }
        }
      }
    }
  }

  /** Makes each least time exact again, as an advance ends. */
  void settle() {
    boolean mayBeLater = false;
    for (int i = 0; i < doubtful.size(); i++) {
      int block = doubtful.getInt(i);
      mayBeLater |= leastOf(block) == first(state, step);
      long least = Long.MAX_VALUE;
      for (int entry = startOf(block), end = entry + BLOCK; entry < end; entry++) {
        least = Math.min(least, millisOfEntry(entry));
      }
      if (least == Long.MAX_VALUE) {
        blocks.remove(block);
      } else {
        blocks.setWord(block, LEAST, kept(least));
        blocks.setWord(block, IS_DOUBTFUL, 0);
      }
    }
    if (mayBeLater) {
      long least = Long.MAX_VALUE;
      for (int block = blocks.after(NONE); block != NONE; block = blocks.after(block)) {
        least = Math.min(least, leastOf(block));
      }
      state.setLong(step.firstExpiryAt, kept(least));
    }
  }

  private int startOf(int block) {
    return (int) blocks.key(block) * BLOCK;
  }

  private long leastOf(int block) {
    return millisOf(blocks.word(block, LEAST));
  }

  private long millisOfEntry(int entry) {
    return entries.has(entry) ? millisOf(entries.word(entry, word)) : Long.MAX_VALUE;
  }

  private static long kept(long millis) {
    return millis == Long.MAX_VALUE ? 0 : millis < 0 ? millis : millis + 1;
  }

  private static long millisOf(long kept) {
    return kept == 0 ? Long.MAX_VALUE : kept < 0 ? kept : kept - 1;
  }
}

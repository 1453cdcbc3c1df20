package dev.abreast.view.operator.sort;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.model.Ranks;
import dev.abreast.view.operator.RankBound;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.watch.LeavesBlock;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The vertices of a {@link CoarseKeyStep}, each with the key that was last read of it. Around the
 * rank of that key lies a {@linkplain LeavesBlock block} that holds no other, and the vertex's
 * watch lets a write through only if it leaves the block. Blocks don't overlap, so the old keys
 * sort as the newest do. A block of no bits lets every write through, since keys of one rank may
 * differ.
 *
 * <p>A key that is read may fall into another's block. That one is then <b>doubted</b>, and has to
 * be read too.
 */
final class KeyBlocks extends FlatTable {
  /** The word in which the bag of a vertex's rows begins. */
  static final int FIRST_ROW = 0;

  private static final int RANK = 1;

  /** The bits of the block that it is watched for, plus 1, or 0 before it has a watch. */
  private static final int WATCH = 2;

  /** These flags, which last for one advance. */
  private static final int FLAGS = 3;

  private static final int UNSETTLED = 1;
  private static final int READ_OR_DOUBTED = 2;

  /** So that no block holds values of two kinds. */
  private static final int MOST_BITS = 58;

  private static final int BOOKS_BYTES = 360;
  private static final int ORDER_BYTES = 6;
  private static final int MOVES_PER_UNIT = 2048;

  private final CoarseKeyStep step;
  private final Watches watches;
  private final Books books;
  private final IntArrayList doubted = new IntArrayList(0);
  private final IntArrayList unsettled = new IntArrayList(0);

  /** What a view keeps beside the table. */
  static final class Books {
    final long mask;

    /** The table's rows by their ranks, and then by their numbers. */
    private final IntArrayList order = new IntArrayList();

    /** By the bits of a block: the sieve, once the view holds it. */
    private final int[] sieves = new int[MOST_BITS + 1];

    private Books(long mask) {
      this.mask = mask;
    }
  }

  KeyBlocks(CoarseKeyStep step, ViewState state, Books books) {
    super(state, step.verticesAt, 0, 1, FLAGS + 1);
    this.step = step;
    this.books = books;
    watches = requireNonNull(state.watches);
  }

  static KeyBlocks open(CoarseKeyStep step, Run run) {
    if (run.state.get(step.booksAt) == null) {
      run.state.put(step.booksAt, new Books(step.source.mask(run.graph())));
      run.hold(BOOKS_BYTES);
    }
    return new KeyBlocks(step, run.state, (Books) requireNonNull(run.state.get(step.booksAt)));
  }

  /** Reads a vertex's newest key into the frame, keeps it, and returns the vertex's row. */
  int read(Run run, int vertex) {
    step.source.read(run, vertex, step.key);
    run.chargeForSlot(step.key);
    run.charge(1L + size() / MOVES_PER_UNIT);
    int[] slots = {step.key};
    int size = size();
    int entry = findOrAdd(vertex, run, Step.NO_SLOTS, slots);
    if (size() > size) {
      run.hold(ORDER_BYTES);
    } else {
      books.order.removeInt(positionOf(entry));
      replace(entry, run, slots);
    }
    setWord(entry, RANK, run.rank(step.key));
    var _ = raise(entry, READ_OR_DOUBTED);
    unsettle(entry);
    int position = positionOf(entry);
    books.order.add(position, entry);
    doubtIfHolding(position - 1, entry);
    doubtIfHolding(position + 1, entry);
    return entry;
  }

  void doubt(int entry) {
    if (raise(entry, READ_OR_DOUBTED)) {
      doubted.add(entry);
    }
  }

  boolean hasDoubt() {
    return !doubted.isEmpty();
  }

  /** The caller has to read it, unless it has no rows left. */
  int takeDoubted() {
    return doubted.popInt();
  }

  /** Has {@link #settle} look at it. */
  void unsettle(int entry) {
    if (raise(entry, UNSETTLED)) {
      unsettled.add(entry);
    }
  }

  /** Ends an advance: drops the vertices with no rows, and gives new blocks to those it read. */
  void settle(Run run) {
    for (int i = 0; i < unsettled.size(); i++) {
      int entry = unsettled.getInt(i);
      if (word(entry, FIRST_ROW) == 0) {
        unwatch(entry);
        books.order.removeInt(positionOf(entry));
        remove(entry);
        run.state.count(-ORDER_BYTES);
      }
    }
    for (int i = 0; i < unsettled.size(); i++) {
      int entry = unsettled.getInt(i);
      if (has(entry)) {
        setWord(entry, FLAGS, 0);
        watch(run, entry, widestBlock(entry, run.state.rankBound));
      }
    }
  }

  /** Ends all its watches. */
  void release() {
    for (int entry = after(NONE); entry != NONE; entry = after(entry)) {
      unwatch(entry);
    }
    for (int sieve : books.sieves) {
      if (sieve != Watches.NO_SIEVE) {
        watches.release(sieve);
      }
    }
  }

  /**
   * It leaves out null, which is the key of a row with no vertex, and the far side of the view's
   * bound. That ranks strings in a way of its own, so they get no block.
   */
  private int widestBlock(int entry, @Nullable RankBound bound) {
    long rank = word(entry, RANK);
    int position = positionOf(entry);
    int bits = Ranks.isOfString(rank) ? 0 : Math.min(MOST_BITS, bitsApart(rank, Ranks.NULL));
    if (position > 0) {
      bits = Math.min(bits, bitsApart(rank, rankAt(position - 1)));
    }
    if (position + 1 < books.order.size()) {
      bits = Math.min(bits, bitsApart(rank, rankAt(position + 1)));
    }
    while (bound != null && bound.divides(rank >> bits << bits, rank | ((1L << bits) - 1))) {
      bits--;
    }
    return bits;
  }

  /** The bits of the widest block that holds only one of two ranks, or 0 if they are equal. */
  private static int bitsApart(long rank, long other) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros((rank ^ other) | 1);
  }

  private void doubtIfHolding(int position, int newcomer) {
    if (position >= 0 && position < books.order.size()) {
      int entry = books.order.getInt(position);
      long bits = word(entry, WATCH) - 1;
      if (bits > 0 && word(entry, RANK) >> bits == word(newcomer, RANK) >> bits) {
        doubt(entry);
      }
    }
  }

  private void watch(Run run, int entry, int bits) {
    if (word(entry, WATCH) != bits + 1) {
      if (bits > 0 && books.sieves[bits] == Watches.NO_SIEVE) {
        books.sieves[bits] = watches.hold(step.source.sieve(bits, run.arguments()));
      }
      watches.watch(Keys.vertex((int) key(entry)), books.mask, books.sieves[bits]);
      unwatch(entry);
      setWord(entry, WATCH, bits + 1L);
    }
  }

  private void unwatch(int entry) {
    int bits = (int) word(entry, WATCH) - 1;
    if (bits >= 0) {
      watches.unwatch(Keys.vertex((int) key(entry)), books.mask, books.sieves[bits]);
    }
  }

  /** Returns whether the flag was not set. */
  private boolean raise(int entry, int flag) {
    long flags = word(entry, FLAGS);
    setWord(entry, FLAGS, flags | flag);
    return (flags & flag) == 0;
  }

  private long rankAt(int position) {
    return word(books.order.getInt(position), RANK);
  }

  /** Where a row is in the order, or belongs. */
  private int positionOf(int entry) {
    long rank = word(entry, RANK);
    int low = 0;
    for (int high = books.order.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      long other = rankAt(middle);
      if (other < rank || (other == rank && books.order.getInt(middle) < entry)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

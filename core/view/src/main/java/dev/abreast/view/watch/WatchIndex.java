package dev.abreast.view.watch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Which views wait on which keys. Any thread may call it.
 *
 * <p>Watches are counted: one made twice must be removed twice. The index is split into many small
 * tables, each with its own lock, so that growing one takes microseconds however many millions of
 * watches there are, and so that many threads can route at once.
 */
public final class WatchIndex {
  /** The longs of a watch in a list: a key, a mask and a sieve's number. */
  public static final int STRIDE = 3;

  private static final int RUN = 32;

  public final Sieves sieves;
  public final Interest interest;
  private final Shard[] shards;
  private final FilingRoom filingRoom;

  /** Is shown watches. */
  public interface Visitor {
    void visit(long mask, int sieve, int view);
  }

  public WatchIndex() {
    this(Long.MAX_VALUE);
  }

  /** Past {@code filingBytes}, watches are filed in less memory, and take longer to route to. */
  public WatchIndex(long filingBytes) {
    this(new Sieves(), new Interest(), 1 << 10, filingBytes);
  }

  private WatchIndex(Sieves sieves, Interest interest, int shardCount, long filingBytes) {
    filingRoom = new FilingRoom(filingBytes);
    this.sieves = sieves;
    this.interest = interest;
    shards = new Shard[shardCount];
    var masks = new Masks();
    Arrays.setAll(shards, _ -> new Shard(sieves, masks, filingRoom));
  }

  /** A small index, with sieves and relays of its own. */
  public static WatchIndex forOneView() {
    return new WatchIndex(new Sieves(), new Interest(), 1, Long.MAX_VALUE);
  }

  /** An empty index for one thread, whose watches name this one's sieves. */
  public WatchIndex scratch() {
    return new WatchIndex(sieves, interest, 1, Long.MAX_VALUE);
  }

  /** The memory of the sieves that have no payer, and of filing watches by their sieves. */
  public long sharedBytes() {
    return sieves.unpaidBytes() + filingRoom.bytes();
  }

  /** Adds a watch. The view's id is positive, and the mask is not 0. */
  public void add(long key, long mask, int sieve, int view) {
    interest.widen(key, mask);
    Shard shard = shardOf(key);
    long stamp = shard.lockToWrite();
    try {
      shard.add(key, mask, sieve, view);
    } finally {
      shard.unlockWrite(stamp);
    }
  }

  /** Adds the watches of a list, from a position on, so that their cache misses overlap. */
  public void addAll(LongArrayList watches, int from, int view) {
    changeAll(watches, from, view, true);
  }

  public void removeAll(LongArrayList watches, int view) {
    changeAll(watches, 0, view, false);
  }

  private void changeAll(LongArrayList list, int from, int view, boolean adds) {
    long[] watches = list.elements();
    for (int start = from; start < list.size(); start += STRIDE * RUN) {
      int end = Math.min(start + STRIDE * RUN, list.size());
      if (end - start > STRIDE) {
        readAhead(watches, start, (end - start) / STRIDE, view);
      }
      for (int i = start; i < end; i += STRIDE) {
        if (adds) {
          add(watches[i], watches[i + 1], (int) watches[i + 2], view);
        } else {
          remove(watches[i], watches[i + 1], (int) watches[i + 2], view);
        }
      }
    }
  }

  /** A crowd is a chain of objects, so each loop takes one step for all watches. */
  private void readAhead(long[] watches, int start, int count, int view) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += readAhead(watches[start + STRIDE * i]);
    }
    @Nullable Crowd[] crowds = new Crowd[count];
    for (int i = 0; i < count; i++) {
      long key = watches[start + STRIDE * i];
      crowds[i] = shardOf(key).guessCrowd(key);
    }
    for (int depth = 0; depth < Crowd.DEPTH; depth++) {
      for (int i = 0, at = start; i < count; i++, at += STRIDE) {
        Crowd crowd = crowds[i];
        if (crowd != null) {
          read += crowd.readAhead(depth, watches[at + 1], (int) watches[at + 2], view);
        }
      }
    }
    ReadAhead.keep(read);
  }

  public void remove(long key, long mask, int sieve, int view) {
    Shard shard = shardOf(key);
    long stamp = shard.lockToWrite();
    try {
      shard.remove(key, mask, sieve, view);
    } finally {
      shard.unlockWrite(stamp);
    }
  }

  /** Visits the watches on some aspects of a key. The visitor must not change the index. */
  public void forEachWatch(long key, long mask, Visitor visitor) {
    Shard shard = shardOf(key);
    long stamp = shard.lockToRead();
    try {
      shard.forEach(key, mask, visitor);
    } finally {
      shard.unlockRead(stamp);
    }
  }

  void collect(Probe probe) {
    Shard shard = shardOf(probe.key);
    long stamp = shard.lockToRead();
    try {
      shard.collect(probe);
    } finally {
      shard.unlockRead(stamp);
    }
  }

  /** As {@link Shard#mayHave}. */
  boolean mayHave(long key, long mask) {
    return shardOf(key).mayHave(key, mask);
  }

  /** For {@link ReadAhead}. It takes no lock. */
  long readAhead(long key) {
    return shardOf(key).readAhead(key);
  }

  private Shard shardOf(long key) {
    return shards[(int) (Shard.hash(key) >>> Integer.SIZE) & (shards.length - 1)];
  }
}

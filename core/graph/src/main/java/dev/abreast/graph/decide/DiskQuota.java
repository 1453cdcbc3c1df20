package dev.abreast.graph.decide;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.transaction.Program.Effect;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits that the voters' disks have no room for. It charges each by what the log is
 * to hold, which for a statement is known only once it has been decided. Even a commit that the log
 * refuses takes room there. Any thread may call it.
 */
final class DiskQuota {
  /** The voters' reports are about as many ticks old, and lack what has been logged since. */
  private static final int TICKS_UNREPORTED = 5;

  /** About what a log entry takes besides its commits. An empty commit is mostly alone in one. */
  private static final int ENTRY_BYTES = 128;

  private static final Failure NO_ROOM_FOR_DATA =
      new Failure(
          ErrorCode.GRAPH_FULL,
          "the voters' disks are nearly full, so only commits that do nothing but delete are"
              + " taken: free some space, or delete data");

  private static final Failure NO_ROOM =
      new Failure(ErrorCode.GRAPH_FULL, "the voters' disks are full: free some space");

  private final AtomicLong unreportedBytes = new AtomicLong();

  /** What commits that neither store nor delete have taken since data was last welcome. */
  private final AtomicLong idleBytes = new AtomicLong();

  private volatile DiskRoom room = DiskRoom.UNKNOWN;

  /** The commits of one plan that have been admitted, and have yet to leave the log's queue. */
  final class Account {
    private final AtomicLong bytesUnderWay = new AtomicLong();

    /** Charges a commit, or says why it is refused. One thread at a time may call it. */
    @Nullable Failure admit(byte[] sent, byte[] logged) {
      DiskRoom known = room;
      long bytes = bytesUnderWay.get() + unreportedBytes.get() + logged.length;
      if (bytes > known.forData()) {
        if (bytes > known.forDeletes()) {
          return NO_ROOM;
        }
        Effect effect = new CommitParts().open(sent).effect();
        // Those that do nothing to the data leave half of the room to deletes.
        if (effect == Effect.STORES
            || (effect == Effect.NONE && idleBytes.get() + bytes > known.forDeletes())) {
          return NO_ROOM_FOR_DATA;
        }
        idleBytes.addAndGet(effect == Effect.NONE ? ENTRY_BYTES + logged.length : 0);
      }
      bytesUnderWay.addAndGet(logged.length);
      return null;
    }

    /** The voters may have stored an entry, so their next reports will count it. */
    void onLogged(PlannedEntry entry) {
      long bytes = 0;
      for (Attempt attempt : entry.attempts) {
        bytes += attempt.logged.length;
      }
      unreportedBytes.addAndGet(bytes);
      bytesUnderWay.addAndGet(-bytes);
    }
  }

  Account newAccount() {
    return new Account();
  }

  void tick(DiskRoom reported) {
    idleBytes.updateAndGet(bytes -> reported.forData() > 0 ? 0 : bytes);
    room = reported;
    unreportedBytes.updateAndGet(bytes -> bytes - Math.ceilDiv(bytes, TICKS_UNREPORTED));
  }

  boolean refusesData() {
    return room.forData() <= 0;
  }
}

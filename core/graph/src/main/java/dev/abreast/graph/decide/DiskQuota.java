package dev.abreast.graph.decide;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits that the voters' disks have no room for. Even a commit that the log refuses
 * takes room there, so this comes first. One thread at a time may use it.
 */
final class DiskQuota {
  /** The voters' reports are about as many ticks old, and lack what has been admitted since. */
  private static final int TICKS_UNREPORTED = 5;

  private static final Failure NO_ROOM_FOR_DATA =
      new Failure(
          ErrorCode.GRAPH_FULL,
          "the voters' disks are nearly full, so only commits that do nothing but delete are"
              + " taken: free some space, or delete data");

  private static final Failure NO_ROOM =
      new Failure(ErrorCode.GRAPH_FULL, "the voters' disks are full: free some space");

  private final CommitParts parts = new CommitParts();
  private DiskRoom room = DiskRoom.UNKNOWN;
  private long unreportedBytes;

  void tick(DiskRoom reported) {
    room = reported;
    unreportedBytes -= Math.ceilDiv(unreportedBytes, TICKS_UNREPORTED);
  }

  boolean refusesData() {
    return room.forData() <= 0;
  }

  @Nullable Failure refusalOf(byte[] commit) {
    long bytes = unreportedBytes + commit.length;
    if (bytes <= room.forData()) {
      return null;
    } else if (bytes > room.forDeletes()) {
      return NO_ROOM;
    }
    boolean storesData = parts.open(commit).mayStoreData();
    parts.release();
    return storesData ? NO_ROOM_FOR_DATA : null;
  }

  void take(byte[] commit) {
    unreportedBytes += commit.length;
  }
}

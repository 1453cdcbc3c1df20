package dev.abreast.replication.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.graph.decide.DiskRoom;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The room on a data folder's disk. A voter keeps a ballast file there, and deletes it if another
 * program fills the disk, so that it can still start, vote and log deletes. Any thread may call it,
 * and every call but {@link #room} may wait for the disk.
 */
public final class DiskSpace {
  private static final String BALLAST = "ballast";

  private static final int BALLAST_BYTES = 8 << 20;

  /** Commits that store data leave this much, besides the room for a whole checkpoint. */
  private static final long RESERVE_BYTES = 64L << 20;

  /** Files that can wait leave this much for the log. */
  private static final long FOR_LOG_BYTES = 4L << 20;

  /** Deletes leave this much for elections and small files. */
  private static final long FOR_VOTES_BYTES = 2L << 20;

  private static final long FULL_BYTES = 1L << 20;
  private static final int ZEROS_AT_ONCE = 64 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  private final Path folder;
  private final Path ballast;
  private volatile DiskRoom room = DiskRoom.UNKNOWN;

  DiskSpace(Path folder) {
    this.folder = folder;
    ballast = folder.resolve(BALLAST);
  }

  /** A file system that doesn't say how large it is counts as having room for anything. */
  public static long freeBytesAt(Path path) {
    File file = path.toFile();
    long free = file.getUsableSpace();
    return free == 0 && file.getTotalSpace() == 0 ? DiskRoom.UNKNOWN.forData() : free;
  }

  /** Whether a file that can wait may grow by so much. */
  public static boolean canSpare(Path file, long bytes) {
    return freeBytesAt(file) - bytes >= FOR_LOG_BYTES;
  }

  /** As last measured. */
  public DiskRoom room() {
    return room;
  }

  /** Gives up the ballast if so many bytes would fill the disk. */
  public void makeRoomFor(long bytes) {
    if (freeBytesAt(folder) - bytes < FULL_BYTES && ballast.toFile().delete()) {
      LOG.warn("The disk of {} is full, so its ballast has been deleted.", folder);
    }
  }

  /**
   * One thread should call it several times a second.
   *
   * @param checkpointBytes what the next checkpoint may still need
   * @param keepsBallast false until the node has joined its cluster
   */
  public void measure(long checkpointBytes, boolean keepsBallast) {
    makeRoomFor(0);
    long free = freeBytesAt(folder);
    long ballastBytes = ballast.toFile().length();
    var now =
        new DiskRoom(free - checkpointBytes - RESERVE_BYTES, free + ballastBytes - FOR_VOTES_BYTES);
    if (now.forData() <= 0 && room.forData() > 0) {
      LOG.warn(
          "The disk of {} has {} MiB free, and needs {} MiB. While most voters are so short, only deletes are taken.",
          folder,
          free >> 20,
          (checkpointBytes + RESERVE_BYTES) >> 20);
    } else if (now.forData() > 0 && room.forData() <= 0) {
      LOG.info("The disk of {} has room again.", folder);
    }
    room = now;
    if (keepsBallast && ballastBytes < BALLAST_BYTES && now.forData() > BALLAST_BYTES) {
      growBallast(ballastBytes);
    }
  }

  /** Nobody reads it, so it is not flushed. After a failure, the next measurement tries again. */
  private void growBallast(long fromBytes) {
    ByteBuffer zeros = ByteBuffer.allocate(ZEROS_AT_ONCE);
    try (FileChannel channel = FileChannel.open(ballast, CREATE, WRITE)) {
      for (long at = fromBytes; at < BALLAST_BYTES; at += ZEROS_AT_ONCE) {
        Disk.write(channel, zeros.clear(), at);
      }
    } catch (IOException e) {
      LOG.debug("Cannot write the ballast", e);
    }
  }
}

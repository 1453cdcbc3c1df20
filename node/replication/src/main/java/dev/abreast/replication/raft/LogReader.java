package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.abreast.replication.storage.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a voter's log without locking or changing its folder. */
public final class LogReader {
  private LogReader() {}

  /**
   * Gives the state machine's entries that follow a checkpoint, until one gets false. The last ones
   * may never have committed. It stops before an entry that has been set aside.
   *
   * @param checkpoint null if the folder has none. No entry follows a replica's
   */
  public static void forEachEntry(
      Path data, @Nullable Checkpoint checkpoint, Predicate<ByteBuffer> action) throws IOException {
    SnapshotMeta label = checkpoint == null ? null : RaftDisk.labelOf(checkpoint);
    Path files = RaftDisk.filesOf(data);
    if ((checkpoint != null && label == null) || !Files.isDirectory(files)) {
      return;
    }
    LogPosition start = label == null ? LogPosition.NONE : LogPosition.of(label);
    SetAsideMark mark = SetAsideMark.read(data);
    long end = mark == null ? Long.MAX_VALUE : mark.index();
    List<FileChannel> opened = new ArrayList<>();
    LogScan.Opener onlyToRead =
        (file, covered) -> {
          opened.add(FileChannel.open(file));
          return Segment.open(file, opened.getLast(), covered);
        };
    try {
      for (Segment segment : LogScan.of(files, start, onlyToRead).kept()) {
        long first = Math.max(segment.firstIndex(), start.index() + 1);
        for (long i = first; i < Math.min(segment.nextIndex(), end); i++) {
          LogEntry entry = Objects.requireNonNull(segment.read(i));
          if (RaftDisk.isForMachine(entry) && !action.test(entry.getData().slice())) {
            return;
          }
        }
      }
    } finally {
      for (FileChannel channel : opened) {
        channel.close();
      }
    }
  }
}

package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a log's folder holds at a start.
 *
 * @param kept the longest unbroken run of segments that goes on from the checkpoint
 * @param dropped the other segments
 * @param damage which flushed entries are missing from that run, or null if none are
 * @param isPastEnd whether the records go further than the {@link LogEnd}. Then the machine lost
 *     power, or release 0.2.0 wrote them, which keeps neither that nor the {@link AppliedMark}
 */
record LogScan(
    List<Segment> kept,
    List<Segment> dropped,
    long nextNumber,
    @Nullable String damage,
    boolean isPastEnd) {
  /** Reads and checks every record, and changes nothing. */
  static LogScan of(Path folder, LogPosition checkpoint) throws IOException {
    return of(folder, checkpoint, Segment::open);
  }

  interface Opener {
    Segment open(Path file, long coveredIndex) throws IOException;
  }

  static LogScan of(Path folder, LogPosition checkpoint, Opener opener) throws IOException {
    List<Path> files = Disk.list(folder, Segment.NAMES);
    List<Segment> all = new ArrayList<>();
    long end = LogEnd.read(folder);
    // Only flushed entries are looked for past a bad record. In a torn one, a client's text could
    // pose as records.
    boolean lacksFlushed = end > checkpoint.index() + 1;
    for (Path file : files) {
      all.add(opener.open(file, lacksFlushed ? checkpoint.index() : Segment.NONE_COVERED));
      lacksFlushed &= all.getLast().nextIndex() <= checkpoint.index();
    }
    List<Segment> kept = runAfter(checkpoint.index(), all);
    long next = kept.isEmpty() ? checkpoint.index() + 1 : kept.getLast().nextIndex();
    long flushedBelow = all.stream().mapToLong(Segment::flushedBelow).reduce(end, Math::max);
    String damage =
        flushedBelow <= next
            ? null
            : "the log in %s is damaged: entry %d is missing or unreadable, and %d had been written"
                .formatted(folder, next, flushedBelow - 1);
    // After a power cut the recorded end may be old, so it doesn't prove that nothing is there.
    int last = kept.isEmpty() ? 0 : all.indexOf(kept.getLast());
    boolean mayHideEntries =
        all.stream().skip(last).anyMatch(Segment::mayHideEntries)
            || (kept.isEmpty() && all.stream().anyMatch(each -> each.mayHaveSkipped(next)));
    if (damage == null && mayHideEntries) {
      damage =
          "the log in %s is damaged: what follows entry %d can't be read"
              .formatted(folder, next - 1);
    }
    if (contradicts(kept, checkpoint)) {
      // The leader's checkpoint arrived, and the process ended before it dropped the log replaced.
      kept.clear();
    }
    all.removeAll(kept);
    return new LogScan(
        kept,
        all,
        files.isEmpty() ? 1 : Segment.numberOf(files.getLast()) + 1,
        damage,
        flushedBelow > end);
  }

  private static List<Segment> runAfter(long checkpointIndex, List<Segment> segments) {
    List<Segment> run = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.isEmpty()) {
        continue;
      }
      if (run.isEmpty() || run.getLast().nextIndex() != segment.firstIndex()) {
        if (segment.firstIndex() > checkpointIndex + 1) {
          break;
        }
        run.clear();
      }
      run.add(segment);
    }
    if (!run.isEmpty() && run.getLast().nextIndex() <= checkpointIndex) {
      run.clear();
    }
    return run;
  }

  private static boolean contradicts(List<Segment> run, LogPosition checkpoint) throws IOException {
    for (Segment segment : run) {
      LogEntry entry = segment.read(checkpoint.index());
      if (entry != null) {
        return !LogPosition.of(entry).equals(checkpoint);
      }
    }
    LogEntry first = run.isEmpty() ? null : run.getFirst().read(checkpoint.index() + 1);
    return first != null && first.getId().getTerm() < checkpoint.term();
  }
}

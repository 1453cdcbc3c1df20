package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * One commit of an import. The same input always gives the same batches.
 *
 * @param lines the line that each change came from, and at least one
 * @param origin says where a line is, for a message
 */
record Batch(Commit commit, LongList lines, LongFunction<String> origin) {
  /** Small enough that a live commit queued behind one waits a millisecond or two. */
  static final int MAX_CHANGES = 1000;

  static final int MAX_CHARS = 1 << 20;

  /** For the names of properties, which a row of CSV doesn't count among its characters. */
  private static final int MAX_OVERHEAD_BYTES = Limits.REQUEST_BYTES / 2;

  /** A commit that came from one line. */
  static Batch of(Commit commit, long line, LongFunction<String> origin) {
    return new Batch(commit, LongList.of(line), origin);
  }

  long lineOf(int change) {
    return lines.getLong(Math.clamp(change, 0, lines.size() - 1));
  }

  /** The changes before those of this line. */
  List<Change> before(long line) {
    long count = lines.longStream().limit(commit.changes().size()).filter(at -> at < line).count();
    return commit.changes().subList(0, (int) count);
  }

  /** The start of a batch of packed lines, without this line, which must not be the first. */
  Batch upTo(long line) {
    List<Change> changes = before(line);
    return new Batch(new Commit(List.of(), changes), lines.subList(0, changes.size()), origin);
  }

  /** The rest of a batch of packed lines, from this line on. */
  Batch from(long line) {
    int first = before(line).size();
    if (first == 0) {
      return this;
    }
    int end = commit.changes().size();
    return new Batch(
        new Commit(List.of(), commit.changes().subList(first, end)),
        first == end ? LongList.of(line) : lines.subList(first, end),
        origin);
  }

  /** Packs the changes of consecutive lines into batches. */
  static final class Packer {
    private final LongFunction<String> origin;
    private final Consumer<Batch> out;
    private List<Change> changes = new ArrayList<>();
    private LongList lines = new LongArrayList();
    private long chars;
    private long overheadBytes;
    private int gaps;
    private long lastGap;

    Packer(LongFunction<String> origin, Consumer<Batch> out) {
      this.origin = origin;
      this.out = out;
    }

    /** A line's changes stay together. */
    void add(long line, List<Change> lineChanges, int lineChars) {
      add(line, lineChanges, lineChars, 0);
    }

    /** The same for a line that takes this many more bytes in a request. */
    void add(long line, List<Change> lineChanges, int lineChars, int lineOverhead) {
      makeRoom(lineChanges.size(), lineChars, lineOverhead);
      for (Change change : lineChanges) {
        changes.add(change);
        lines.add(line);
      }
    }

    /** Takes the room of a change that another run may make, so that both cut the same batches. */
    void addGap(long line, int lineChars, int lineOverhead) {
      makeRoom(1, lineChars, lineOverhead);
      gaps++;
      lastGap = line;
    }

    void flush() {
      if (changes.size() + gaps > 0) {
        out.accept(
            new Batch(
                new Commit(List.of(), changes),
                lines.isEmpty() ? LongList.of(lastGap) : lines,
                origin));
        changes = new ArrayList<>();
        lines = new LongArrayList();
      }
      chars = 0;
      overheadBytes = 0;
      gaps = 0;
    }

    private void makeRoom(int count, int lineChars, int lineOverhead) {
      if (changes.size() + gaps + count > MAX_CHANGES
          || chars + lineChars > MAX_CHARS
          || overheadBytes + lineOverhead > MAX_OVERHEAD_BYTES) {
        flush();
      }
      chars += lineChars;
      overheadBytes += lineOverhead;
    }
  }
}

package dev.abreast.graph.decide;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** What the last settled commits may write, as far back as that is known without a gap. */
final class RecentWrites {
  private final WriteLog log = new WriteLog(Scale.of(1 << 12, 1 << 4), Scale.of(1 << 18, 1 << 10));
  private final LongArrayList hits = new LongArrayList();

  /** Any commit below this number may have written anything. */
  private long unknownEnd;

  private long end;

  /** Notes the next commit. */
  void add(long number, Content content) {
    log.add(number, content);
    end = number + 1;
    forgetBelow(content.changes() == null ? end : end - WriteLog.COMMITS);
  }

  void forgetBelow(long number) {
    unknownEnd = Math.max(unknownEnd, number);
  }

  /** Lets go of a commit's changes. */
  void release(long number) {
    if (number >= end - WriteLog.COMMITS) {
      log.release(number);
    }
  }

  /** The commits from one number up to another, or null if they may have written anything. */
  WriteLog.@Nullable Window between(long from, long to) {
    return from < unknownEnd
        ? null
        : log.window(from, to, from < end ? log.startOf(from) : log.end());
  }

  /** Whether a commit with this number, or a higher one, may have written a key. */
  boolean touch(long key, long from) {
    WriteLog.Window commits = between(from, end);
    hits.clear();
    if (commits != null) {
      commits.find(key, hits, 0);
    }
    return commits == null || !hits.isEmpty();
  }
}

package dev.abreast.live.upkeep;

import dev.abreast.live.context.Context;
import dev.abreast.view.eval.Frame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the old rows that views keep beside their new ones until their advances end. Long advances
 * take turns, so after a commit that rewrites every row all would be half done at once, and the
 * node would hold its results twice. Past the room for that, they run one after the other. Those
 * that should be brief, and keep few old rows, have a line of their own. Any thread may call it.
 */
final class Overlap {
  /** An advance of a result under this share of the limit never waits for its first slice. */
  private static final int SMALL_SHARE = 1024;

  /** The line of brief advances takes results of up to this share of the limit. */
  private static final int BRIEF_SHARE = 32;

  /** And views whose last advance took up to this many slices. */
  private static final int BRIEF_SLICES = 100;

  /** An advance that should be brief may replace this share of its result without any line. */
  private static final int FREE_SHARE = 16;

  private record Waiter(Advance advance, Runnable resume) {}

  private static final class Line {
    final Queue<Waiter> waiting = new ArrayDeque<>();

    /** The advance that goes on though there is no room. While any waits, there is one. */
    @Nullable Advance leader;
  }

  private final Context context;
  private final Line brief = new Line();
  private final Line others = new Line();
  private volatile long totalBytes;

  Overlap(Context context) {
    this.context = context;
  }

  /** If not, the advance must ask {@link #mayGoOn} before its first slice. */
  boolean mayBegin(Advance advance) {
    return hasRoom()
        || advance.oldBytes() <= context.options.memoryBytes() / SMALL_SHARE
        || hasFreeSlice(advance);
  }

  /** A large result often changes in only a few rows. */
  private boolean hasFreeSlice(Advance advance) {
    long sliceBytes = context.options.pacing().sliceWork() * Frame.BYTES_PER_UNIT;
    return shouldBeBrief(advance)
        && advance.overlapBytes + sliceBytes <= advance.oldBytes() / FREE_SHARE;
  }

  /**
   * Whether the advance may have a slice now. If not, {@code resume} runs once it may ask again.
   */
  synchronized boolean mayGoOn(Advance advance, Runnable resume) {
    if (hasRoom() || advance.overlapBytes >= advance.oldBytes() || hasFreeSlice(advance)) {
      return true;
    }
    Line line = isBrief(advance) ? brief : others;
    line.leader = line.leader == null ? advance : line.leader;
    boolean leads = advance.equals(line.leader);
    if (!leads) {
      line.waiting.add(new Waiter(advance, resume));
    }
    return leads;
  }

  /** The answer must stay the same throughout an advance. */
  private boolean isBrief(Advance advance) {
    return advance.oldBytes() <= context.options.memoryBytes() / BRIEF_SHARE
        && shouldBeBrief(advance);
  }

  private boolean shouldBeBrief(Advance advance) {
    return advance.previousWork > 0
        && advance.previousWork <= BRIEF_SLICES * context.options.pacing().sliceWork();
  }

  /** The advance has had a slice, and needs more. */
  synchronized void count(Advance advance) {
    long bytes = advance.mostReplacedBytes();
    totalBytes += bytes - advance.overlapBytes;
    advance.overlapBytes = bytes;
  }

  /** Must follow the last slice of an advance that was counted, or has asked {@link #mayGoOn}. */
  void end(Advance advance) {
    Queue<Waiter> woken = new ArrayDeque<>(0);
    synchronized (this) {
      totalBytes -= advance.overlapBytes;
      for (Line line : List.of(brief, others)) {
        line.leader = advance.equals(line.leader) ? null : line.leader;
        if (hasRoom()) {
          woken.addAll(line.waiting);
          line.waiting.clear();
        } else if (line.leader == null && !line.waiting.isEmpty()) {
          line.leader = line.waiting.element().advance;
          woken.add(line.waiting.remove());
        }
      }
    }
    woken.forEach(waiter -> waiter.resume.run());
  }

  /** It ends well before the meter stops views, which count the rows that they are working on. */
  private boolean hasRoom() {
    long limitBytes = context.options.memoryBytes();
    long bytes = totalBytes;
    return bytes <= limitBytes / 64 || bytes + context.memory.bytes() <= limitBytes / 16 * 17;
  }
}

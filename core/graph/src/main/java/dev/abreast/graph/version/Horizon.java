package dev.abreast.graph.version;

import dev.abreast.graph.memory.Scale;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.lang.invoke.VarHandle;

/**
 * Where history starts. The writer moves it before it reuses anything older, and a reader checks it
 * after reading: if it has not passed the reader, then nothing that was read had been reused.
 */
public final class Horizon {
  /**
   * When {@linkplain Scale shrunk}, it runs at each check of a reader on this thread. A test throws
   * from it, and so interrupts a read at any point with no race.
   */
  public static final ThreadLocal<Runnable> TEST_HOOK = ThreadLocal.withInitial(() -> () -> {});

  private volatile long revision;
  private volatile long position;

  public long revision() {
    return revision;
  }

  /** The oldest position in the {@link UndoLog} that may be read at. */
  public long position() {
    return position;
  }

  public void moveTo(long oldestRevision, long oldestPosition) {
    revision = oldestRevision;
    position = oldestPosition;
    VarHandle.fullFence();
  }

  public void checkRevision(long read) {
    endRead(read);
    if (read < revision) {
      throw compacted("revision " + read);
    }
  }

  public void checkPosition(long read) {
    endRead(read);
    if (read < position) {
      throw compacted("the revision being read");
    }
  }

  private static void endRead(long read) {
    VarHandle.acquireFence();
    if (Scale.IS_SHRUNK && read != Cells.NEWEST) {
      TEST_HOOK.get().run();
    }
  }

  public AbreastException compacted(String what) {
    long oldest = revision;
    return new AbreastException(
        ErrorCode.COMPACTED,
        oldest == Long.MAX_VALUE
            ? what + " is gone: this node has let go of that copy of the graph"
            : what + " is older than the history kept, which starts at revision " + oldest);
  }
}

package dev.abreast.graph.version;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.lang.invoke.VarHandle;

/**
 * Where history starts. The writer moves it before it reuses anything older, and a reader checks it
 * after reading: if it has not passed the reader, then nothing that was read had been reused.
 */
public final class Horizon {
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
    VarHandle.acquireFence();
    if (read < revision) {
      throw compacted("revision " + read);
    }
  }

  public void checkPosition(long read) {
    VarHandle.acquireFence();
    if (read < position) {
      throw compacted("the revision being read");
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

package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers;
import dev.abreast.graph.store.Registers.Register;

/**
 * Knows a revision that is at least a minute old, and that is the same on every node. From feature
 * level 10, {@link Names} reuses the number of a label or a type only if its last use is as old. It
 * is for the writer alone.
 */
public final class ReuseClock {
  private static final long AGE_MILLIS = 60_000;

  private final Registers registers;
  private boolean isLoaded;
  private long oldRevision;

  // The revision that takes its place once it is old enough.
  private long nextRevision;
  private long nextMillis;

  public ReuseClock(Registers registers) {
    this.registers = registers;
  }

  /** Takes each new revision. */
  public void note(long revision, long timeMillis) {
    load();
    if (nextRevision == 0 || timeMillis - nextMillis > AGE_MILLIS) {
      oldRevision = nextRevision;
      nextRevision = revision;
      nextMillis = timeMillis;
      Bytes out = new Bytes().writeLong(oldRevision).writeLong(nextRevision).writeLong(nextMillis);
      registers.set(Register.REUSE_CLOCK, out.toArray());
    }
  }

  long oldRevision() {
    load();
    return oldRevision;
  }

  /** A checkpoint fills the registers only after the store has been made. */
  private void load() {
    if (!isLoaded) {
      isLoaded = true;
      Bytes in = new Bytes(0).wrap(registers.get(Register.REUSE_CLOCK));
      if (in.hasMore()) {
        oldRevision = in.readLong();
        nextRevision = in.readLong();
        nextMillis = in.readLong();
      }
    }
  }
}

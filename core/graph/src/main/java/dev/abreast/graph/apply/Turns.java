package dev.abreast.graph.apply;

import dev.abreast.graph.Turn;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.model.Outcome;

/** Follows the sequence that the leaders plan, and tells which commits are in {@link Turn}. */
final class Turns {
  private final Registers registers;
  private long position;
  private long trail;
  private boolean isInForce;

  Turns(Registers registers) {
    this.registers = registers;
    Bytes in = new Bytes(0).wrap(registers.get(Register.TURNS));
    if (in.hasMore()) {
      position = in.readLong();
      trail = in.readLong();
    }
  }

  void saveRegister() {
    registers.set(Register.TURNS, new Bytes().writeLong(position).writeLong(trail).toArray());
  }

  long position() {
    return position;
  }

  long trail() {
    return trail;
  }

  void beginEntry(Turn turn) {
    isInForce = turn.after() == position;
    if (isInForce) {
      position = turn.first();
    }
  }

  /** Whether the entry's next commit may be decided. */
  boolean isInForce() {
    return isInForce;
  }

  /** Moves past a commit. A void one leaves a position that no planned entry names. */
  void pass(Outcome outcome, boolean madeRevision) {
    if (!isInForce) {
      return;
    }
    if (Turn.VOID.equals(outcome)) {
      isInForce = false;
      position = Turn.positionAfterVoid(position, trail);
    } else {
      trail = madeRevision ? Turn.extendTrail(trail, position) : trail;
      position++;
    }
  }
}

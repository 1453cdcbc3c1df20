package dev.abreast.graph.layout;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Knows which properties have only ever held booleans on vertices, so that a test of one can't
 * fail. It leaves out the names that may be freed. Only the writer notes values, before it
 * publishes them, and a reader may see a later note.
 */
public final class FlagNames {
  private static final int UNUSED = 0;
  private static final int FLAG = 1;
  private static final int OTHER = 2;

  /** One of the above for each name's number. */
  private final AtomicIntegerArray uses = new AtomicIntegerArray(Names.PERMANENT);

  private final AtomicInteger spoiled = new AtomicInteger();

  /** Notes that a property has a value with this {@linkplain Values tag}. */
  public void note(int number, int tag) {
    int known = number < uses.length() ? uses.getPlain(number) : OTHER;
    int use = tag == Values.TRUE || tag == Values.FALSE ? FLAG : OTHER;
    if (use > known) {
      uses.set(number, use);
      spoiled.addAndGet(known == UNUSED ? 0 : 1);
    }
  }

  public boolean isFlag(int number) {
    return number >= 0 && number < uses.length() && uses.get(number) == FLAG;
  }

  /** How many flags have since been given another kind of value. */
  public int spoiled() {
    return spoiled.get();
  }
}

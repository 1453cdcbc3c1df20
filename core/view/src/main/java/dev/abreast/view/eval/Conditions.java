package dev.abreast.view.eval;

import dev.abreast.cypher.value.QueryError;
import java.util.BitSet;
import java.util.List;

/**
 * Some of a clause's conditions. An error counts only for a row that all the others accept, and
 * those may be tested by later steps. So a row that fails goes on, marked with its least error.
 */
public final class Conditions implements Calculation {
  public static final int NO_MARK = -1;
  public static final Conditions NONE = new Conditions(0, List.of(), NO_MARK, NO_MARK);

  private final int stage;
  private final Scalar[] tests;
  private final int earlierMark;
  private final int mark;
  private final Code all;

  /**
   * Takes the slots that hold the mark before and after these tests. Both are {@link #NO_MARK} if
   * no test can fail.
   */
  public Conditions(int stage, List<Code> tests, int earlierMark, int mark) {
    this.stage = stage;
    this.tests = tests.stream().map(Code::scalar).toArray(Scalar[]::new);
    this.earlierMark = earlierMark;
    this.mark = mark;
    this.all = Code.over(_ -> null, tests.toArray(Code[]::new));
  }

  @Override
  public boolean apply(Frame frame) {
    QueryError least = earlierMark == NO_MARK ? null : (QueryError) frame.get(earlierMark);
    for (Scalar test : tests) {
      try {
        if (!Scalar.accepts(test, frame)) {
          return false;
        }
      } catch (QueryError error) {
        least = error.atStage(stage).least(least);
      }
    }
    if (mark != NO_MARK) {
      frame.set(mark, least);
    }
    return true;
  }

  @Override
  public Conditions narrowedTo(BitSet needed) {
    return this;
  }

  @Override
  public BitSet reads() {
    return with((BitSet) all.reads().clone(), earlierMark);
  }

  @Override
  public BitSet writes() {
    return with(new BitSet(), mark);
  }

  @Override
  public boolean tracked() {
    return all.tracked();
  }

  private static BitSet with(BitSet slots, int slot) {
    if (slot != NO_MARK) {
      slots.set(slot);
    }
    return slots;
  }
}

package dev.abreast.view.operator;

import java.util.BitSet;

/** Ends a subquery: extends each outer row by what the subquery yields for its scope. */
public final class JoinStep extends StatefulStep {
  /** The slot of the {@link Scope}'s number. */
  final int scope;

  /** What later steps read: of the outer row, and of what is yielded. */
  int[] outer = NO_SLOTS;

  int[] yielded = NO_SLOTS;

  Yields yields;

  private final BitSet innerSlots;

  /**
   * Makes the step before the subquery is planned.
   *
   * @param innerSlots will hold the slots that the subquery writes, and that of its value
   */
  public JoinStep(int scope, BitSet innerSlots) {
    this.scope = scope;
    this.innerSlots = innerSlots;
    this.yields = new Yields.Rows(false);
  }

  public void setYields(Yields what) {
    yields = what;
  }

  Join.Changes changes(Run run) {
    return (Join.Changes) run.task(this);
  }

  @Override
  BitSet require(BitSet later) {
    outer = without(later, innerSlots).stream().toArray();
    later.and(innerSlots);
    yielded = later.stream().toArray();
    BitSet input = yields instanceof Yields.Rows ? later : new BitSet();
    if (yields instanceof Yields.Collected(Listing listing)) {
      listing.slots().forEach(input::set);
    }
    return withScope(input, scope);
  }

  @Override
  Operator start(Run run) {
    return new Join(this);
  }
}

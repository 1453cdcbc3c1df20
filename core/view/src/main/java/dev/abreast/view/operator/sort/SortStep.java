package dev.abreast.view.operator.sort;

import dev.abreast.view.eval.Frame;
import dev.abreast.view.operator.Output;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.Shelf;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Sorts rows, apart for each scope, and passes on a range of them. As the last step of a plan, it
 * holds the result instead.
 */
public final class SortStep extends StatefulStep {
  /**
   * Which rows are kept, by position. {@code Long.MAX_VALUE} is no limit.
   *
   * @param isRanking whether the query itself has a LIMIT
   */
  public record Range(ToLongFunction<Frame> skip, ToLongFunction<Frame> limit, boolean isRanking) {
    public static final Range ALL = new Range(_ -> 0, _ -> Long.MAX_VALUE, false);
  }

  public final int scope;
  public final Range range;
  public final RowOrder order;

  /** The slots of a sorted row: the keys, and then whatever else is needed later. */
  public int[] layout = NO_SLOTS;

  /** For the last step: where the result's columns are in a row. */
  public final Output.Columns columns;

  /** Whether it is the first after a shared part, outside subqueries. */
  public boolean followsPart;

  /** Where a view has its ranking, or the table of its scopes. */
  int place;

  /**
   * Takes an order that leaves no tie between rows that differ.
   *
   * @param slots how a sorted row begins. The order and the columns refer to positions in this
   * @param columns empty except for the last step
   */
  public SortStep(int[] slots, RowOrder order, List<Integer> columns, Range range, int scope) {
    this.scope = scope;
    this.range = range;
    this.layout = slots;
    boolean hasHiddenKeys =
        !IntStream.range(0, order.keys()).map(order::position).allMatch(columns::contains);
    this.columns = new Output.Columns(order, List.copyOf(columns), hasHiddenKeys);
    this.order = order;
  }

  @Override
  public BitSet require(BitSet later) {
    BitSet own = slotSet(layout);
    layout = IntStream.concat(IntStream.of(layout), without(later, own).stream()).toArray();
    later.or(own);
    return withScope(later, scope);
  }

  @Override
  public void layOut(Shelf.Layout shelf) {
    place = scope == NO_SCOPE ? shelf.newPlace() : shelf.newTable();
  }

  @Override
  public Task newTask(Run run) {
    return new Sort(this, run);
  }
}

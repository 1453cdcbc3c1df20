package dev.abreast.view.operator.calculate;

import dev.abreast.view.eval.Assignments;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Calculation;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Readers;
import dev.abreast.view.row.Shelf;
import dev.abreast.view.watch.Watches;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A calculation that reads the graph or the clock in ways that the plan can't foresee. */
final class TrackStep extends StatefulStep {
  final int errorScope;
  Calculation calculation;

  /** The slots that it writes and later steps read. */
  int[] output = NO_SLOTS;

  /** The slots of its input that the calculation reads, and the others. */
  int[] given = NO_SLOTS;

  int[] carried = NO_SLOTS;

  // Where a view has what a Track keeps.
  int entriesAt;
  int rowsAt;
  int readersAt;
  int blocksAt;
  int firstExpiryAt;

  TrackStep(Calculation calculation, int errorScope) {
    this.calculation = calculation;
    this.errorScope = errorScope;
  }

  @Override
  public List<String> watches() {
    return List.of("the properties and times that each row reads");
  }

  @Override
  public BitSet require(BitSet later) {
    calculation = calculation.narrowedTo(later);
    output = calculation.writes().stream().filter(later::get).toArray();
    BitSet input = CalculateStep.inputOf(calculation, later, errorScope);
    given = calculation.reads().stream().toArray();
    carried = without(input, calculation.reads()).stream().toArray();
    return input;
  }

  @Override
  public void layOut(Shelf.Layout layout) {
    entriesAt = layout.newTable();
    rowsAt = layout.newTable();
    readersAt = layout.newPlace();
    blocksAt = layout.newTable();
    firstExpiryAt = layout.newLong();
  }

  @Override
  public void begin(Run run) {
    Readers<Track.Reader> readers = readersOf(run.state);
    for (int i = 0; readers != null && i < run.touches.size(); i++) {
      readers.forEach(
          run.touches.key(i),
          run.touches.detail(i),
          reader -> ((Track) run.task(this)).markStale(reader.entry));
    }
    if (nextThresholdMillis(run.state) <= run.clockMillis()) {
      ((Track) run.task(this)).expire(run.clockMillis());
    }
  }

  @Override
  public Task newTask(Run run) {
    return new Track(this, run);
  }

  @Override
  public long nextThresholdMillis(ViewState state) {
    return state.isBare() ? Long.MAX_VALUE : Expiries.first(state, this);
  }

  @Override
  public void release(ViewState state, Watches watches) {
    Readers<Track.Reader> readers = readersOf(state);
    if (readers != null) {
      readers.release(watches);
    }
  }

  /** Null until a row has read the graph. */
  @SuppressWarnings("unchecked") // The place holds nothing else.
  @Nullable Readers<Track.Reader> readersOf(ViewState state) {
    return (Readers<Track.Reader>) state.get(readersAt);
  }

  @Override
  public List<Assignment> assignments() {
    return calculation instanceof Assignments some ? some.list() : List.of();
  }
}

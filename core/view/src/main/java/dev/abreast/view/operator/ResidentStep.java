package dev.abreast.view.operator;

import dev.abreast.view.row.Shelf;
import dev.abreast.view.watch.Watches;
import org.jspecify.annotations.Nullable;

/** A step whose state is a web of objects. Its place on a view's shelf holds a {@link Resident}. */
public abstract class ResidentStep extends StatefulStep {
  private int place;

  /** The empty state of this step, for one view. */
  protected abstract Resident start(ViewState state);

  /** Null until a row has come. */
  public final @Nullable Resident residentOf(ViewState state) {
    return state.isBare() ? null : (Resident) state.get(place);
  }

  @Override
  public final void layOut(Shelf.Layout layout) {
    place = layout.newPlace();
  }

  @Override
  public final void begin(Run run) {
    Resident resident = residentOf(run.state);
    if (resident != null) {
      resident.begin(run);
    }
  }

  @Override
  public final Task newTask(Run run) {
    Resident resident = residentOf(run.state);
    if (resident == null) {
      resident = start(run.state);
      run.state.put(place, resident);
    }
    return resident.newTask(run);
  }

  @Override
  public final long nextThresholdMillis(ViewState state) {
    Resident resident = residentOf(state);
    return resident == null ? Long.MAX_VALUE : resident.nextThresholdMillis();
  }

  @Override
  public final void release(ViewState state, Watches watches) {
    Resident resident = residentOf(state);
    if (resident != null) {
      resident.release(watches);
    }
  }
}

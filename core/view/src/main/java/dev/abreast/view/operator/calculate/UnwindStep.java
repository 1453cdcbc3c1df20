package dev.abreast.view.operator.calculate;

import dev.abreast.cypher.value.Lists;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Task;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a row for each element of a list. It keeps nothing. */
public final class UnwindStep extends StatefulStep {
  private static final int NO_POSITION = -1;

  private final Code list;
  private final int element;
  private int position;

  /** The list's code neither fails nor is tracked. */
  public UnwindStep(Code list, int element) {
    this(list, element, NO_POSITION);
  }

  /** The same, with a slot for each element's index. */
  public UnwindStep(Code list, int element, int position) {
    this.list = list;
    this.element = element;
    this.position = position;
  }

  @Override
  public BitSet require(BitSet later) {
    if (position != NO_POSITION && later.get(position)) {
      later.clear(position);
    } else {
      position = NO_POSITION;
    }
    later.clear(element);
    later.or(list.reads());
    return later;
  }

  @Override
  public Task newTask(Run run) {
    return new Unwind(run);
  }

  private final class Unwind extends Task {
    private final RowQueue rows;
    private @Nullable List<?> elements;
    private int next;

    Unwind(Run run) {
      rows = run.newQueue(input.length);
    }

    @Override
    public void accept(Run run, long weight) {
      rows.add(run, input, weight);
      busy = true;
    }

    @Override
    public void work(Run run) {
      rows.load(0, run, input);
      List<?> values = elements != null ? elements : Lists.unwind(list.scalar().eval(run));
      for (long end = run.sliceEnd(); run.work() < end && next < values.size(); next++) {
        run.charge(1);
        run.set(element, values.get(next));
        if (position != NO_POSITION) {
          run.setInteger(position, next);
        }
        emit(run, rows.weight(0));
      }
      elements = next < values.size() ? values : null;
      if (elements == null) {
        next = 0;
        rows.removeFirst(run);
        busy = !rows.isEmpty();
      }
    }
  }
}

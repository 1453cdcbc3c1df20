package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.view.rowview.RowCodec.Form;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** The steps that neither walk the graph nor wait for all their rows. */
final class Steps {
  /** In the place of a slot that nothing reads. */
  static final int UNUSED = -1;

  private Steps() {}

  /** Keeps the rows that a condition accepts. */
  static final class Test extends Step {
    private final Term condition;

    Test(Term condition) {
      this.condition = condition;
    }

    @Override
    boolean run(RowFrame frame) {
      return !Logic.accepts(condition.eval(frame)) || emit(frame);
    }
  }

  /** Adds values to the row. */
  static final class Let extends Step {
    private final int[] slots;
    private final Term[] values;

    Let(int[] slots, Term[] values) {
      this.slots = slots;
      this.values = values;
    }

    @Override
    boolean run(RowFrame frame) {
      for (int i = 0; i < slots.length; i++) {
        frame.slots[slots[i]] = values[i].eval(frame);
      }
      return emit(frame);
    }
  }

  /** Gives a row for each element of a list. */
  static final class Unwind extends Step {
    private final Term list;
    private final int element;
    private final int position;

    Unwind(Term list, int element, int position) {
      this.list = list;
      this.element = element;
      this.position = position;
    }

    @Override
    boolean run(RowFrame frame) {
      long index = 0;
      for (Object value : Lists.unwind(list.eval(frame))) {
        frame.charge(1);
        frame.slots[element] = value;
        if (position != UNUSED) {
          frame.slots[position] = index++;
        }
        if (!emit(frame)) {
          return false;
        }
      }
      return true;
    }
  }

  /** Gives the rows of some blocks, or if they are optional and have none, one of nulls. */
  static final class Apply extends Step {
    private final Step[] bodies;
    private final int[] columns;
    private final boolean isOptional;
    private final int counter;

    Apply(List<List<Step>> blocks, int[] columns, boolean isOptional, int counter) {
      this.columns = columns;
      this.isOptional = isOptional;
      this.counter = counter;
      Step resume =
          sink(frame -> {
            frame.counts[counter]++;
            return emit(frame);
          });
      bodies = blocks.stream().map(steps -> link(steps, resume)).toArray(Step[]::new);
    }

    @Override
    boolean run(RowFrame frame) {
      frame.counts[counter] = 0;
      // A step that makes several rows of one must count them, or a series of such has no bound.
      frame.charge(bodies.length - 1L);
      for (Step body : bodies) {
        if (!body.run(frame)) {
          return false;
        }
      }
      if (!isOptional || frame.counts[counter] > 0) {
        return true;
      }
      for (int column : columns) {
        frame.slots[column] = null;
      }
      return emit(frame);
    }
  }

  /** Gives the rows that an earlier part has {@linkplain Output written}. */
  static final class Input extends Step {
    /** Known once the whole part is planned. */
    int[] slots = {};

    /** Whether it takes only the frame's chosen rows, each of which starts with its group. */
    private final boolean isOfTail;

    Input(boolean isOfTail) {
      this.isOfTail = isOfTail;
    }

    @Override
    boolean run(RowFrame frame) {
      RowList rows = frame.inputs;
      IntArrayList chosen = isOfTail ? requireNonNull(frame.chosen) : null;
      Bytes in = RowLayout.reader(rows);
      for (int i = 0; i < (chosen == null ? rows.size() : chosen.size()); i++) {
        in.seek(chosen == null ? rows.start(i) : rows.start(chosen.getInt(i)) + Integer.BYTES);
        frame.charge(1);
        for (int slot : slots) {
          frame.slots[slot] = RowCodec.read(in, frame);
        }
        emit(frame);
      }
      return true;
    }
  }

  /** Ends a part of the plan, by writing some slots as one of the frame's rows. */
  static final class Output extends Step {
    private final int[] slots;
    private final Form[] forms;
    private final boolean isForTail;
    private final int[] groupKeys;

    Output(int[] slots, Form[] forms, boolean isForTail, int[] groupKeys) {
      this.slots = slots;
      this.forms = forms;
      this.isForTail = isForTail;
      this.groupKeys = groupKeys;
    }

    @Override
    boolean run(RowFrame frame) {
      frame.charge(1);
      Bytes out = frame.rows.bytes;
      if (isForTail) {
        out.writeInt(group(frame));
      }
      for (int i = 0; i < slots.length; i++) {
        RowCodec.write(frame.slots[slots[i]], forms[i], frame, out);
      }
      HandOver.unless(out.length <= frame.plan.limits.bytes(), "much state");
      frame.rows.endRow(frame.tag);
      return true;
    }

    /** The same for all rows of a group, and 0 with no keys. Groups that share one run together. */
    private int group(RowFrame frame) {
      long hash = 0;
      for (int slot : groupKeys) {
        Object key = frame.slots[slot];
        long own = key instanceof FoundVertex found ? found.vertex : Keys.hashOfValue(key);
        hash = HashCommon.mix(hash + own);
      }
      return (int) hash;
    }
  }
}

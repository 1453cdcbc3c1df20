package dev.abreast.view.operator;

import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;

/**
 * Rows with their weights, which a {@link Task} keeps in registers. A {@link Run} lends it out
 * until the advance ends or starts over. Rows are counted from the first that is still here, and
 * their room is used again once all have left. Queues are short, so only the long values that come
 * from a frame count as memory.
 */
public final class RowQueue {
  // Each row begins with three slots whose bits are these.
  private static final int WEIGHT = 0;
  private static final int NOTE = 1;
  private static final int BYTES = 2;
  private static final int VALUES = 3;

  /** A queue that has grown past so many slots doesn't keep them for the next advance. */
  private static final int KEPT_SLOTS = 1024;

  private Registers cells = new Registers(0);
  private int stride;
  private int head;
  private int tail;

  /** How many slots may hold an object. */
  private int used;

  RowQueue() {}

  public boolean isEmpty() {
    return head == tail;
  }

  public int size() {
    return tail - head;
  }

  /** Appends the row in these slots of the frame. */
  public void add(Run run, int[] slots, long weight) {
    long work = run.work();
    run.chargeForSlots(slots);
    long bytes = (run.work() - work) * Frame.BYTES_PER_UNIT;
    int at = append(weight, bytes);
    for (int i = 0; i < slots.length; i++) {
      cells.copy(at + i, run, slots[i]);
    }
    if (bytes != 0) {
      run.hold(bytes);
    }
  }

  /** Appends a row of a table. */
  public void add(FlatTable table, int number, long weight) {
    int at = append(weight, 0);
    for (int i = 0; i < stride - VALUES; i++) {
      table.load(number, i, cells, at + i);
    }
  }

  /** Appends all the rows of a bag. */
  public void addAll(FlatBags bags, int bag) {
    for (int row = bags.first(bag); row != FlatTable.NONE; row = bags.next(row)) {
      if (bags.weight(row) != 0) {
        add(bags, row, bags.weight(row));
      }
    }
  }

  /** Appends a row of nulls, and returns where its values are among the {@link #cells}. */
  public int addNulls(long weight) {
    int at = append(weight, 0);
    for (int i = 0; i < stride - VALUES; i++) {
      cells.setNull(at + i);
    }
    return at;
  }

  public Registers cells() {
    return cells;
  }

  /** Where a row's values are among the {@link #cells}. */
  public int start(int row) {
    return (head + row) * stride + VALUES;
  }

  /** Puts a row's first values into these slots. */
  public void load(int row, Registers target, int[] slots) {
    int at = start(row);
    for (int i = 0; i < slots.length; i++) {
      target.copy(slots[i], cells, at + i);
    }
  }

  public long weight(int row) {
    return fact(row, WEIGHT);
  }

  /** A number that goes with a row. It starts at 0. */
  public long note(int row) {
    return fact(row, NOTE);
  }

  public void setNote(int row, long note) {
    cells.setInteger((head + row) * stride + NOTE, note);
  }

  public void removeFirst(Run run) {
    long bytes = fact(0, BYTES);
    if (bytes != 0) {
      run.hold(-bytes);
      cells.clear(start(0), start(1) - VALUES);
    }
    if (++head == tail) {
      head = 0;
      tail = 0;
    }
  }

  public void removeFirst(Run run, int rows) {
    for (int i = 0; i < rows; i++) {
      removeFirst(run);
    }
  }

  public void clear(Run run) {
    removeFirst(run, size());
  }

  /** Gets it ready for rows of so many values. */
  void open(int values) {
    stride = VALUES + values;
  }

  /** Lets go of all rows and their objects. */
  void close() {
    if (cells.width() > KEPT_SLOTS) {
      cells = new Registers(0);
    } else {
      cells.dropAllObjects(used);
    }
    head = 0;
    tail = 0;
    used = 0;
  }

  private long fact(int row, int fact) {
    return cells.bits((head + row) * stride + fact);
  }

  private int append(long weight, long bytes) {
    int end = Math.multiplyExact(++tail, stride);
    if (end > cells.width()) {
      cells.widenTo(Math.addExact(end, end / 2));
    }
    used = Math.max(used, end);
    int at = end - stride;
    cells.setInteger(at + WEIGHT, weight);
    cells.setInteger(at + NOTE, 0);
    cells.setInteger(at + BYTES, bytes);
    return at + VALUES;
  }
}

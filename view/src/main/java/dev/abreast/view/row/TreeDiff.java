package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Walks two trees of one order side by side, and steps over every node that they share. */
public final class TreeDiff {
  /** Hears of the differences, in ascending order. */
  public interface Visitor {
    /**
     * Copies of a row went or came.
     *
     * @param position of the first copy: in the old tree if it went, in the new tree if it came
     * @param weight how many copies; negative if they went
     */
    void differs(Row row, long position, long weight);
  }

  private TreeDiff() {}

  /** Whether the trees differ at all. */
  @SuppressWarnings("ReferenceEquality") // The same tree needs no walk.
  public static boolean any(RowTree old, RowTree now, Comparator<Row> order) {
    boolean[] found = {old.size() != now.size()};
    if (old != now && !found[0]) {
      between(old, now, order, (_, _, _) -> found[0] = true);
    }
    return found[0];
  }

  @SuppressWarnings("ReferenceEquality") // Only a node that both trees share is skipped.
  public static void between(RowTree old, RowTree now, Comparator<Row> order, Visitor visitor) {
    Cursor before = new Cursor(old, -1, visitor);
    Cursor after = new Cursor(now, 1, visitor);
    while (before.hasMore() && after.hasMore()) {
      if (before.peek() == after.peek()) {
        before.skip();
        after.skip();
      } else if (before.height() >= Math.max(0, after.height())) {
        before.descend();
      } else if (after.height() >= 0) {
        after.descend();
      } else {
        compareRows(before, after, order);
      }
    }
    before.reportRest();
    after.reportRest();
  }

  private static void compareRows(Cursor before, Cursor after, Comparator<Row> order) {
    Row old = (Row) before.peek();
    Row now = (Row) after.peek();
    int comparison = order.compare(old, now);
    long common =
        comparison == 0 && old.hasValuesOf(now) ? Math.min(old.weight(), now.weight()) : 0;
    if (comparison <= 0) {
      before.report(common);
    }
    if (comparison >= 0) {
      after.report(common);
    }
  }

  /** What is left of one tree, as a stack of subtrees and rows. */
  private static final class Cursor {
    private final List<Object> stack = new ArrayList<>();
    private final int sign;
    private final Visitor visitor;
    private long position;

    Cursor(RowTree tree, int sign, Visitor visitor) {
      this.sign = sign;
      this.visitor = visitor;
      stack.add(tree);
    }

    boolean hasMore() {
      return !stack.isEmpty();
    }

    Object peek() {
      return stack.getLast();
    }

    /** Of what comes next; -1 for a row. */
    int height() {
      return peek() instanceof RowTree tree ? tree.height : -1;
    }

    void skip() {
      position += RowTree.sizeOf(stack.removeLast());
    }

    void descend() {
      Object[] items = ((RowTree) stack.removeLast()).items;
      for (int i = items.length - 1; i >= 0; i--) {
        stack.add(items[i]);
      }
    }

    /** Passes the next row, of which the other tree holds {@code common} copies. */
    void report(long common) {
      Row row = (Row) peek();
      if (row.weight() > common) {
        visitor.differs(row, position + common, sign * (row.weight() - common));
      }
      skip();
    }

    void reportRest() {
      while (hasMore()) {
        if (height() >= 0) {
          descend();
        } else {
          report(0);
        }
      }
    }
  }
}

package dev.abreast.view.row;

import java.util.Comparator;

/** Walks two trees of one order side by side, and steps over every node that they share. */
@SuppressWarnings("ReferenceEquality") // Only what both trees share is skipped unseen.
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
  public static boolean any(RowTree old, RowTree now, Comparator<Row> order) {
    boolean[] found = {old.size() != now.size()};
    if (!found[0]) {
      between(old, now, order, (_, _, _) -> found[0] = true);
    }
    return found[0];
  }

  public static void between(RowTree old, RowTree now, Comparator<Row> order, Visitor visitor) {
    if (old == now) {
      return;
    }
    Cursor before = new Cursor(old, -1, visitor);
    Cursor after = new Cursor(now, 1, visitor);
    while (before.hasMore() && after.hasMore()) {
      if (before.peek() == after.peek()) {
        before.skip();
        after.skip();
      } else if (before.level >= Math.max(1, after.level)) {
        before.descend();
      } else if (after.level > 0) {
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

  /** A path from the root to the next item, which is a row at level 0 and a subtree above. */
  private static final class Cursor {
    int level;

    private final RowTree[] nodes;
    private final int[] next;
    private final int sign;
    private final Visitor visitor;
    private long position;

    Cursor(RowTree tree, int sign, Visitor visitor) {
      this.sign = sign;
      this.visitor = visitor;
      level = tree.height;
      nodes = new RowTree[level + 1];
      next = new int[level + 1];
      nodes[level] = tree;
    }

    boolean hasMore() {
      while (next[level] == nodes[level].items.length && level + 1 < nodes.length) {
        level++;
      }
      return next[level] < nodes[level].items.length;
    }

    Object peek() {
      return nodes[level].items[next[level]];
    }

    void skip() {
      position += nodes[level].sizeAt(next[level]++);
    }

    void descend() {
      RowTree child = (RowTree) peek();
      next[level--]++;
      nodes[level] = child;
      next[level] = 0;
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
        if (level > 0) {
          descend();
        } else {
          report(0);
        }
      }
    }
  }
}

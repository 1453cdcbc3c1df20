package dev.abreast.view.row;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Walks two trees of one order side by side, and steps over every item that they share. */
@SuppressWarnings("ReferenceEquality") // Only what both trees share is skipped unseen.
public final class TreeDiff {
  /** Hears of the differences, in ascending order. */
  public interface Visitor {
    /**
     * Copies of a row went or came.
     *
     * @param row whose weight says how many copies, and is negative if they went
     * @param position of the first copy: in the old tree if it went, in the new tree if it came
     */
    void differs(PackedRow row, long position);
  }

  private final Cursor before;
  private final Cursor after;
  private final Comparator<PackedRow> order;

  /** Null if the walk is to stop at the first difference. */
  private final @Nullable Visitor visitor;

  private boolean differs;

  private TreeDiff(
      RowTree old, RowTree now, Comparator<PackedRow> order, @Nullable Visitor visitor) {
    this.before = new Cursor(old);
    this.after = new Cursor(now);
    this.order = order;
    this.visitor = visitor;
  }

  /** Whether the trees differ at all. */
  public static boolean any(RowTree old, RowTree now, Comparator<PackedRow> order) {
    return old != now
        && (old.size() != now.size()
            || old.bytes() != now.bytes()
            || new TreeDiff(old, now, order, null).walk());
  }

  public static void between(
      RowTree old, RowTree now, Comparator<PackedRow> order, Visitor visitor) {
    if (old != now) {
      var _ = new TreeDiff(old, now, order, visitor).walk();
    }
  }

  private boolean walk() {
    while (before.hasMore() && after.hasMore() && goesOn()) {
      int oldHeight = before.node.height();
      int newHeight = after.node.height();
      int shared =
          oldHeight == newHeight ? before.node.shared(before.item, after.node, after.item) : 0;
      if (shared > 0) {
        before.skip(shared);
        after.skip(shared);
      } else if (oldHeight >= Math.max(1, newHeight)) {
        before.descend();
      } else if (newHeight > 0) {
        after.descend();
      } else {
        compareRows();
      }
    }
    reportRest(before, -1);
    reportRest(after, 1);
    return differs;
  }

  private boolean goesOn() {
    return visitor != null || !differs;
  }

  private void compareRows() {
    PackedRow old = before.row();
    PackedRow now = after.row();
    int comparison = order.compare(old, now);
    long common =
        comparison == 0 && old.hasValuesOf(now) ? Math.min(old.weight(), now.weight()) : 0;
    if (comparison <= 0) {
      report(before, -1, common);
    }
    if (comparison >= 0) {
      report(after, 1, common);
    }
  }

  /** Passes the cursor's row, of which the other tree holds {@code common} copies. */
  private void report(Cursor cursor, int sign, long common) {
    PackedRow row = cursor.row();
    if (row.weight() > common) {
      differs = true;
      if (visitor != null) {
        visitor.differs(row.weigh(sign * (row.weight() - common)), cursor.position + common);
      }
    }
    cursor.skip(1);
  }

  private void reportRest(Cursor cursor, int sign) {
    while (cursor.hasMore() && goesOn()) {
      if (cursor.node.height() > 0) {
        cursor.descend();
      } else {
        report(cursor, sign, 0);
      }
    }
  }

  /** The next item of a tree, and the way back up from it. */
  private static final class Cursor {
    RowTree node;
    int item;
    long position;

    private @Nullable PackedRow row;
    private @Nullable Above above;

    private record Above(RowTree node, int item, @Nullable Above next) {}

    Cursor(RowTree tree) {
      node = tree;
    }

    boolean hasMore() {
      while (item == node.items() && above != null) {
        node = above.node;
        item = above.item;
        above = above.next;
      }
      return item < node.items();
    }

    PackedRow row() {
      row = row == null ? node.head(item) : row;
      return row;
    }

    void skip(int count) {
      position += node.sizeOf(item, item + count);
      item += count;
      row = null;
    }

    void descend() {
      above = new Above(node, item + 1, above);
      node = ((Branch) node).child(item);
      item = 0;
    }
  }
}

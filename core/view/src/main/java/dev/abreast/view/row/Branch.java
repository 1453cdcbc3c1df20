package dev.abreast.view.row;

import java.util.List;

/**
 * An inner node of a {@link RowTree}. It holds what a search, a copy and a diff need to know of
 * each child, so that they fetch only those that change.
 */
final class Branch extends RowTree {
  private static final int MAX_CHILDREN = 16;
  private static final int MIN_CHILDREN = 4;

  // The facts of one child. The rank is that of its first row.
  private static final int RANK = 0;
  private static final int SIZE = 1;
  private static final int ENTRIES = 2;
  private static final int BYTES = 3;
  private static final int FACTS = 4;

  private final int height;
  private RowTree[] children;
  private long[] facts;

  /** It still has to be given its children, and to be {@linkplain #counted counted}. */
  private Branch(long epoch, int height, int items) {
    super(epoch);
    this.height = height;
    this.children = new RowTree[items];
    this.facts = new long[items * FACTS];
  }

  /** Replaces some nodes of one height by their parents. */
  static void raise(List<RowTree> nodes, long epoch) {
    Branch all = new Branch(epoch, nodes.getFirst().height() + 1, nodes.size());
    all.takeChildren(0, nodes, 0);
    all.divideInto(nodes);
  }

  RowTree child(int item) {
    return children[item];
  }

  @Override
  int height() {
    return height;
  }

  @Override
  int items() {
    return children.length;
  }

  @Override
  long sizeAt(int item) {
    return facts[item * FACTS + SIZE];
  }

  @Override
  long rankAt(int item) {
    return facts[item * FACTS + RANK];
  }

  @Override
  PackedRow point(int item, PackedRow target) {
    return children[item].point(0, target);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Only a node that both trees hold is skipped unseen.
  int shared(int item, RowTree other, int otherItem) {
    RowTree[] others = ((Branch) other).children;
    int most = Math.min(children.length - item, others.length - otherItem);
    int count = 0;
    while (count < most && children[item + count] == others[otherItem + count]) {
      count++;
    }
    return count;
  }

  @Override
  boolean isSmall() {
    return children.length < MIN_CHILDREN;
  }

  @Override
  void edit(TreeEdit edit, int from, int to) {
    Branch own = epoch == edit.epoch ? this : copyOf(0, items(), edit.epoch);
    for (int start = from, end, next = 0; start < to; start = end) {
      int item = own.itemFor(edit, start, next);
      end = item + 1 == own.items() ? to : start + 1;
      while (end < to && edit.compare(end, own, item + 1) < 0) {
        end++;
      }
      next = own.editChild(edit, item, start, end);
    }
    own.divideInto(edit.nodes);
  }

  @Override
  void join(RowTree next, TreeEdit edit) {
    Branch both = new Branch(edit.epoch, height, items() + next.items());
    both.copy(0, this, 0, items());
    both.copy(items(), (Branch) next, 0, next.items());
    both.divideInto(edit.nodes);
  }

  @Override
  RowTree part(long from, long to) {
    int first = 0;
    long start = 0;
    while (start + sizeAt(first) <= from) {
      start += sizeAt(first++);
    }
    int last = first;
    long lastStart = start;
    while (last + 1 < items() && lastStart + sizeAt(last) < to) {
      lastStart += sizeAt(last++);
    }
    Branch part = copyOf(first, last + 1, FROZEN);
    part.put(0, children[first].cut(from - start, to - start));
    if (last > first) {
      part.put(last - first, children[last].cut(0, to - lastStart));
    }
    return part.counted();
  }

  /** The last item from {@code least} on that doesn't start after a change, or else that one. */
  private int itemFor(TreeEdit edit, int change, int least) {
    int low = least + 1;
    for (int high = items(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (edit.compare(change, this, middle) >= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Has a child take a range of changes, and returns the item after those that replace it. */
  private int editChild(TreeEdit edit, int item, int from, int to) {
    List<RowTree> nodes = edit.nodes;
    int base = nodes.size();
    int first = item;
    edit.arrive(from, this, item);
    children[item].edit(edit, from, to);
    if (nodes.size() == base + 1 && item > 0 && nodes.getLast().isSmall()) {
      children[--first].join(nodes.removeLast(), edit);
    }
    int end = first + nodes.size() - base;
    if (end != item + 1) {
      Branch resized = new Branch(epoch, height, items() + end - item - 1);
      resized.copy(0, this, 0, first);
      resized.copy(end, this, item + 1, items());
      children = resized.children;
      facts = resized.facts;
    }
    takeChildren(first, nodes, base);
    return end;
  }

  /** Moves the nodes from some index on into its items, from one on. */
  private void takeChildren(int item, List<RowTree> nodes, int base) {
    while (nodes.size() > base) {
      put(item + nodes.size() - base - 1, nodes.removeLast());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Storing a reference in an old object is not free.
  private void put(int item, RowTree child) {
    int at = item * FACTS;
    facts[at + RANK] = child.rankAt(0);
    facts[at + SIZE] = child.size();
    facts[at + ENTRIES] = child.entries();
    facts[at + BYTES] = child.bytes();
    if (children[item] != child) {
      children[item] = child;
    }
  }

  /** Spreads its children evenly over as few branches as can hold them. */
  private void divideInto(List<RowTree> nodes) {
    long count = items();
    long pieces = Math.ceilDiv(count, MAX_CHILDREN);
    for (long i = 0; i < pieces; i++) {
      Branch piece =
          pieces == 1
              ? this
              : copyOf((int) (i * count / pieces), (int) ((i + 1) * count / pieces), epoch);
      nodes.add(piece.counted());
    }
  }

  private Branch copyOf(int from, int to, long newEpoch) {
    Branch copy = new Branch(newEpoch, height, to - from);
    copy.copy(0, this, from, to);
    return copy;
  }

  private void copy(int item, Branch source, int from, int to) {
    System.arraycopy(source.children, from, children, item, to - from);
    System.arraycopy(source.facts, from * FACTS, facts, item * FACTS, (to - from) * FACTS);
  }

  private Branch counted() {
    setTotals(sum(SIZE), Math.toIntExact(sum(ENTRIES)), sum(BYTES));
    return this;
  }

  private long sum(int fact) {
    long sum = 0;
    for (int at = fact; at < facts.length; at += FACTS) {
      sum = Math.addExact(sum, facts[at]);
    }
    return sum;
  }
}

package dev.abreast.view.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  private final RowTree[] children;
  private final long[] facts;
  private final int height;

  private Branch(RowTree[] children, long[] facts, int height) {
    super(sum(facts, SIZE), Math.toIntExact(sum(facts, ENTRIES)));
    this.children = children;
    this.facts = facts;
    this.height = height;
  }

  /** The parents of some nodes of one height. */
  static List<RowTree> above(List<RowTree> nodes) {
    Builder builder = new Builder(nodes.getFirst().height() + 1, nodes.size());
    nodes.forEach(builder::add);
    List<RowTree> parents = new ArrayList<>();
    builder.build(parents);
    return parents;
  }

  RowTree child(int item) {
    return children[item];
  }

  @Override
  public long bytes() {
    return sum(facts, BYTES);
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
  @Nullable Object[] valuesAt(int item) {
    return children[item].valuesAt(0);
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
  void withChanges(List<Row> changes, Comparator<Row> order, List<RowTree> nodes) {
    Builder builder = new Builder(height, children.length);
    List<RowTree> changed = new ArrayList<>(2);
    int next = 0;
    for (int start = 0, end; start < changes.size(); start = end) {
      int item = firstAfter(changes.get(start), next + 1, order) - 1;
      end = item + 1 == children.length ? changes.size() : start + 1;
      if (end < changes.size()) {
        Row fence = head(item + 1);
        while (end < changes.size() && order.compare(changes.get(end), fence) < 0) {
          end++;
        }
      }
      builder.add(this, next, item);
      next = item + 1;
      children[item].withChanges(changes.subList(start, end), order, changed);
      if (changed.size() == 1 && changed.getFirst().isSmall() && builder.count > 0) {
        builder.children[--builder.count].withNeighbour(changed.removeLast(), changed);
      }
      changed.forEach(builder::add);
      changed.clear();
    }
    builder.add(this, next, children.length);
    builder.build(nodes);
  }

  @Override
  void withNeighbour(RowTree next, List<RowTree> nodes) {
    Builder builder = new Builder(height, items() + next.items());
    builder.add(this, 0, items());
    builder.add((Branch) next, 0, next.items());
    builder.build(nodes);
  }

  @Override
  RowTree part(long from, long to) {
    Builder builder = new Builder(height, 1);
    long start = 0;
    for (int item = 0; item < children.length && start < to; item++) {
      long end = start + sizeAt(item);
      if (from <= start && end <= to) {
        builder.add(this, item, item + 1);
      } else if (from < end) {
        builder.add(children[item].cut(from - start, to - start));
      }
      start = end;
    }
    return builder.branch(0, builder.count);
  }

  private static long sum(long[] facts, int fact) {
    long sum = 0;
    for (int at = fact; at < facts.length; at += FACTS) {
      sum = Math.addExact(sum, facts[at]);
    }
    return sum;
  }

  /** Gathers children in order, and cuts them into branches. */
  private static final class Builder {
    RowTree[] children;
    int count;

    private final int height;
    private long[] facts;

    Builder(int height, int expected) {
      this.height = height;
      this.children = new RowTree[expected];
      this.facts = new long[expected * FACTS];
    }

    void add(Branch branch, int from, int to) {
      reserve(to - from);
      System.arraycopy(branch.children, from, children, count, to - from);
      System.arraycopy(branch.facts, from * FACTS, facts, count * FACTS, (to - from) * FACTS);
      count += to - from;
    }

    void add(RowTree child) {
      reserve(1);
      int at = count * FACTS;
      facts[at + RANK] = child.rankAt(0);
      facts[at + SIZE] = child.size();
      facts[at + ENTRIES] = child.entries();
      facts[at + BYTES] = child.bytes();
      children[count++] = child;
    }

    /** Spreads the children evenly over as few branches as can hold them. */
    void build(List<RowTree> nodes) {
      long pieces = Math.ceilDiv(count, MAX_CHILDREN);
      for (long i = 0; i < pieces; i++) {
        nodes.add(branch((int) (i * count / pieces), (int) ((i + 1) * count / pieces)));
      }
    }

    Branch branch(int from, int to) {
      return to - from == children.length
          ? new Branch(children, facts, height)
          : new Branch(
              Arrays.copyOfRange(children, from, to),
              Arrays.copyOfRange(facts, from * FACTS, to * FACTS),
              height);
    }

    private void reserve(int more) {
      if (count + more > children.length) {
        children = Arrays.copyOf(children, Math.max(count + more, 2 * count));
        facts = Arrays.copyOf(facts, children.length * FACTS);
      }
    }
  }
}

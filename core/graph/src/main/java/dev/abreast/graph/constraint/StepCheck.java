package dev.abreast.graph.constraint;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.constraint.Triggers.Trigger;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.version.ChangeLog;
import dev.abreast.model.Constraint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the constraints that the writer's open step breaks, by looking at what it has touched.
 *
 * <p>For each, it blames the last touch that concerns the constraint and is of an offender. Every
 * voter finds the same, since no handle or hash enters that: only edges that are removed together
 * are touched in an order of the node's own, and one that exists has been touched again since.
 */
public final class StepCheck {
  /** It remembers this many checked elements at a time, so that a large step takes little heap. */
  private static final int MOST_REMEMBERED = Scale.of(1 << 16, 4);

  /** A step with no more touches than this may as well check an element twice. */
  private static final int FEW_TOUCHES = Scale.of(16, 2);

  private static final int KEPT_ROOM = 256;

  /**
   * How a constraint is broken.
   *
   * @param touch the one to blame, counted from the step's first
   */
  public record Offence(int touch, String text) {}

  /** A key that a touched element has under the constraint with this number. */
  private record Claim(int number, long handle, List<Object> key, int touch) {}

  private interface Visitor {
    void visit(Trigger trigger, long handle, int touch);
  }

  private final Store store;
  private final ChangeLog touches;
  private final List<Constraint> constraints;
  private final StoreSnapshot data;
  private final StoredElement element;
  private final KeyHolders holders;
  private final EdgeEnds ends = new EdgeEnds();
  private final Visitor checker = this::check;
  private Triggers triggers;

  /** For each change, how many touches the step had made by its end. */
  private final IntArrayList changeEnds = new IntArrayList();

  /** The hash of each key that a touched element has, over the touch. */
  private final LongArrayList claims = new LongArrayList();

  private final SortedMap<Integer, Offence> offences = new TreeMap<>();

  /**
   * Checks for these constraints.
   *
   * @param indexes those that the constraints need as each step begins. If a step gives their label
   *     to a new kind of vertex, it touches all that have it, so that takes no index yet
   */
  public StepCheck(Store store, List<Constraint> constraints, Set<IndexDefinition> indexes) {
    this.store = store;
    this.constraints = constraints;
    touches = store.touches;
    data = StoreSnapshot.ofWriter(store);
    element = new StoredElement(data);
    holders = new KeyHolders(data, indexes::contains);
    triggers = new Triggers(store, constraints);
  }

  public void beginStep() {
    changeEnds.clear();
    changeEnds.trim(KEPT_ROOM);
  }

  public void endChange() {
    changeEnds.add(touches.countInStep());
  }

  /** The index of the change that made a touch. */
  public int changeOf(int touch) {
    int change = 0;
    while (changeEnds.getInt(change) <= touch) {
      change++;
    }
    return change;
  }

  /** The offences by the place of their constraint. The next call reuses the map. */
  public SortedMap<Integer, Offence> run() {
    if (!triggers.isCurrent()) {
      triggers = new Triggers(store, constraints);
    }
    offences.clear();
    element.forget();
    int count = touches.countInStep();
    Long2LongOpenHashMap checked = count > FEW_TOUCHES ? new Long2LongOpenHashMap() : null;
    for (int touch = count - 1; touch >= 0; touch--) {
      visit(touch, checked, checker);
    }
    if (claims.size() > 1) {
      compareClaims();
    }
    claims.clear();
    claims.trim(KEPT_ROOM);
    return offences;
  }

  /**
   * Visits each rule that a touch may have broken, with {@link #element} on what it is to check.
   *
   * @param checked the aspects of each subject that need no second visit
   */
  private void visit(int touch, @Nullable Long2LongOpenHashMap checked, Visitor visitor) {
    long subject = touches.subjectInStep(touch);
    List<Trigger> due = triggersOf(subject);
    if (due == null) {
      return;
    }
    long mask = touches.maskInStep(touch);
    long done = 0;
    if (checked != null) {
      done = checked.get(subject);
      if (checked.size() == MOST_REMEMBERED) {
        checked.clear();
      }
      checked.put(subject, done | mask);
    }
    for (int i = 0; i < due.size(); i++) {
      Trigger trigger = due.get(i);
      if ((trigger.mask() & mask) != 0 && (trigger.mask() & done) == 0) {
        long handle = subject < 0 ? (int) subject : concernedBy(subject, trigger);
        if (handle >= 0 && element.moveTo(trigger.rule(), trigger.home(), handle)) {
          visitor.visit(trigger, handle, touch);
        }
      }
    }
  }

  private @Nullable List<Trigger> triggersOf(long subject) {
    if (subject < 0) {
      return triggers.ofLabel(ChangeLog.labelOf(subject));
    }
    return triggers.concernEdges() ? triggers.ofType(ends.read(subject, data).type) : null;
  }

  /** A touched edge itself, or the end whose edges are counted, or -1. */
  private long concernedBy(long edge, Trigger trigger) {
    if (!(trigger.rule().constraint.demand() instanceof Constraint.FewEdges few)) {
      return edge;
    }
    int end = few.isOutgoing() ? ends.from : ends.to;
    return data.hasEdge(edge) && data.label(end).equals(trigger.home().name()) ? end : -1;
  }

  private void check(Trigger trigger, long handle, int touch) {
    Rule rule = trigger.rule();
    List<Object> key = rule.keyOf(element);
    if (key != null) {
      claims.add(TreeNode.key(hashOf(trigger, key), touch));
    }
    if (offences.isEmpty() || !offences.containsKey(trigger.number())) {
      String offence = holders.offenceOf(rule, element, key);
      if (offence != null) {
        offences.put(trigger.number(), new Offence(touch, offence));
      }
    }
  }

  private static int hashOf(Trigger trigger, List<Object> key) {
    return ((int) Keys.hashOfGroup(key) + trigger.number()) & Integer.MAX_VALUE;
  }

  /** No index has the step's own keys yet, so they are compared with each other. */
  private void compareClaims() {
    claims.unstableSort(null);
    List<Claim> alike = new ArrayList<>();
    for (int i = claims.size() - 1; i >= 0; i--) {
      int hash = TreeNode.high(claims.getLong(i));
      boolean hasMore = i > 0 && TreeNode.high(claims.getLong(i - 1)) == hash;
      if (hasMore || !alike.isEmpty()) {
        visit(
            (int) claims.getLong(i),
            null,
            (trigger, handle, touch) -> {
              List<Object> key = trigger.rule().keyOf(element);

              if (key != null && hashOf(trigger, key) == hash) {
                compare(new Claim(trigger.number(), handle, key, touch), trigger, alike);
              }
            });
      }
      if (!hasMore) {
        alike.clear();
      }
    }
  }

  /** Compares a claim with the latest of each key, of which it may become one. */
  private void compare(Claim claim, Trigger trigger, List<Claim> latest) {
    for (Claim later : latest) {
      if (later.number == claim.number && Values.equal(later.key, claim.key)) {
        if (later.handle != claim.handle && isToBlame(later)) {
          var _ = element.moveTo(trigger.rule(), trigger.home(), later.handle);
          String text = element + " " + trigger.rule().duplicate(later.key);
          offences.put(later.number, new Offence(later.touch, text));
        }
        return;
      }
    }
    latest.add(claim);
  }

  private boolean isToBlame(Claim claim) {
    return !offences.containsKey(claim.number)
        || requireNonNull(offences.get(claim.number)).touch < claim.touch;
  }
}

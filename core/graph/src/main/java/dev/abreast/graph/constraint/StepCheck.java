package dev.abreast.graph.constraint;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.constraint.Triggers.Trigger;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.PropertyChange;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.ChangeLog;
import dev.abreast.model.Constraint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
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
 * are touched in an order of the node's own, and one that exists has been touched again since. Nor
 * does it matter which indexes a voter has memory for, since it scans in place of the others.
 */
public final class StepCheck {
  /** It remembers this many checked elements at a time, so that a large step takes little heap. */
  private static final int MOST_REMEMBERED = Scale.of(1 << 16, 4);

  /** A step with no more touches than this may as well check an element twice. */
  private static final int FEW_TOUCHES = Scale.of(16, 2);

  private static final int KEPT_ROOM = 256;

  /** A step with more keys than this compares them a few constraints at a time. */
  private static final long MOST_CLAIMS =
      Scale.ofHeap(16, 4 * Claims.BYTES_EACH) / Claims.BYTES_EACH;

  /** Outcomes depend on this, so it is one of the log's rules. */
  private static final int EDITS_BETWEEN_RENEWALS = 1024;

  /**
   * How a constraint is broken.
   *
   * @param touch the one to blame, counted from the step's first
   */
  public record Offence(int touch, String text) {}

  /** A key that a touched element has under the constraint with this number. */
  private record Claim(int number, long handle, List<Object> key, int touch) {}

  /** How many unique keys a step has set. */
  public static final class KeyCount {
    private long all;
    private long indexed;

    public long all() {
      return all;
    }

    /** How many of them have an index. */
    public long indexed() {
      return indexed;
    }

    private void add(Trigger trigger) {
      all++;
      indexed += trigger.home().index() == null ? 0 : 1;
    }

    private void clear() {
      all = 0;
      indexed = 0;
    }
  }

  private interface Visitor {
    void visit(Trigger trigger, long handle, int touch);
  }

  private final Store store;
  private final OtherLabels labels;
  private final int adopted;
  private final ChangeLog touches;
  private List<Constraint> constraints;
  private final StoreSnapshot data;
  private final StoredElement element;
  private final KeyHolders holders;
  private final EdgeEnds ends = new EdgeEnds();
  private final Visitor checker = this::check;
  private final List<ChangedEnds> changedEnds = new ArrayList<>();
  private Triggers triggers;

  /** For each change, how many touches the step had made by its end. */
  private final IntArrayList changeEnds = new IntArrayList();

  private final Claims claims = new Claims();

  /** How many claims the step has for each constraint, and in all. */
  private final int[] claimCounts;

  private long claimCount;

  private final Set<IndexDefinition> needed;

  /** Those of them that are asked. */
  private final Set<IndexDefinition> proved = new HashSet<>();

  private long keptLosses;
  private int edits;

  /** The step's {@linkplain #countKeys counted} keys. */
  public final KeyCount allKeys = new KeyCount();

  /** The same without those of trials. */
  public final KeyCount adoptedKeys = new KeyCount();

  /** Whether the step's {@link EdgeDuplicates} are overlooked, once it has had one. */
  private @Nullable Boolean overlooks;

  private final SortedMap<Integer, Offence> offences = new TreeMap<>();

  /**
   * Checks for these constraints.
   *
   * @param adopted how many of them are adopted. Those on trial come last
   * @param indexes those that the constraints need as each step begins. If a step gives their label
   *     to a new kind of vertex, it touches all that have it, so that takes no index yet
   */
  public StepCheck(
      Store store,
      OtherLabels labels,
      List<Constraint> constraints,
      int adopted,
      Set<IndexDefinition> indexes) {
    this.labels = labels;
    this.adopted = adopted;
    this.store = store;
    this.constraints = constraints;
    touches = store.touches;
    data = StoreSnapshot.ofWriter(store);
    element = new StoredElement(data);
    needed = indexes;
    claimCounts = new int[constraints.size()];
    holders = new KeyHolders(data, proved::contains);
    triggers = new Triggers(store, labels, constraints);
    for (int number = 0; number < constraints.size(); number++) {
      if (!rule(number).ends.isEmpty()) {
        changedEnds.add(new ChangedEnds(number, rule(number), touches, data));
      }
    }
  }

  /** Notes which of the indexes the node has now. */
  public void findIndexes() {
    keptLosses = store.indexes.keptLosses();
    proved.clear();
    needed.stream().filter(store.indexes::isProved).forEach(proved::add);
  }

  /** Checks no more than the first so many constraints from now on. */
  public void keepFirst(int count) {
    constraints = constraints.subList(0, count);
    changedEnds.removeIf(each -> each.number >= count);
    triggers = new Triggers(store, labels, constraints);
  }

  public void beginStep() {
    edits = 0;
    allKeys.clear();
    adoptedKeys.clear();
    changeEnds.clear();
    changeEnds.trim(KEPT_ROOM);
    changedEnds.forEach(ChangedEnds::beginStep);
  }

  /** Returns whether the change touched anything. */
  public boolean endChange() {
    int before = changeEnds.isEmpty() ? 0 : changeEnds.topInt();
    changeEnds.add(touches.countInStep());
    return changeEnds.topInt() > before;
  }

  /**
   * Counts the unique keys that the last touch has set, which was this edit of a vertex or an edge.
   * New triggers for each new name would be slow, so it may miss the first few keys under one.
   */
  public void countKeys(PropertyChange edit) {
    edits++;
    if (Integer.bitCount(edits) == 1 || edits % EDITS_BETWEEN_RENEWALS == 0) {
      renewTriggers();
    }
    int touch = touches.countInStep() - 1;
    long subject = touches.subjectInStep(touch);
    long mask = touches.maskInStep(touch);
    List<Trigger> due = triggersOf(subject);
    element.forget();
    for (int i = 0; due != null && i < due.size(); i++) {
      Trigger trigger = due.get(i);
      Rule rule = trigger.rule();
      if ((trigger.mask() & mask) != 0
          && rule.hasKeys()
          && ((mask & Keys.EXISTENCE) != 0 || altersKey(edit, trigger))
          && element.moveTo(rule, trigger.home(), subject < 0 ? (int) subject : subject)
          && rule.firstMissingIn(element) == null) {
        allKeys.add(trigger);
        if (trigger.number() < adopted) {
          adoptedKeys.add(trigger);
        }
      }
    }
  }

  /** Notes the last touch, which was this edit, for the rules that read the ends of edges. */
  public void noteEnds(PropertyChange edit) {
    for (int i = 0; i < changedEnds.size(); i++) {
      changedEnds.get(i).note(edit);
    }
  }

  /** A mask can't tell, since names share its bits. */
  private boolean altersKey(PropertyChange edit, Trigger trigger) {
    for (Name property : trigger.rule().properties) {
      if (edit.alters(data.numberOf(property))) {
        return true;
      }
    }
    Name mark = trigger.home().mark();
    return mark != null && edit.alters(data.numberOf(mark));
  }

  /** That of the constraint with this place in the list. */
  public Rule rule(int number) {
    return triggers.rule(number);
  }

  private void renewTriggers() {
    if (!triggers.isCurrent()) {
      triggers = new Triggers(store, labels, constraints);
    }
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
    renewTriggers();
    if (keptLosses != store.indexes.keptLosses()) {
      findIndexes();
    }
    offences.clear();
    overlooks = null;
    element.forget();
    visitAll(0, constraints.size(), checker);
    for (int i = 0; i < changedEnds.size(); i++) {
      ChangedEnds each = changedEnds.get(i);
      Offence offence =
          offences.containsKey(each.number) ? null : each.check(element, changeEnds.size());
      if (offence != null) {
        offences.put(each.number, offence);
      }
    }
    if (claimCount > MOST_CLAIMS) {
      compareClaimsInPasses();
    } else if (claimCount > 0) {
      compareClaims(0, constraints.size());
    }
    claimCount = 0;
    return offences;
  }

  /** Visits the step's touches from the last, for the constraints in {@code [first, end)}. */
  private void visitAll(int first, int end, Visitor visitor) {
    int count = touches.countInStep();
    Long2LongOpenHashMap checked = count > FEW_TOUCHES ? new Long2LongOpenHashMap() : null;
    for (int touch = count - 1; touch >= 0; touch--) {
      visit(touch, first, end, checked, visitor);
    }
  }

  /**
   * Visits each rule that a touch may have broken, with {@link #element} on what it is to check.
   *
   * @param checked the aspects of each subject that need no second visit
   */
  private void visit(
      int touch, int first, int end, @Nullable Long2LongOpenHashMap checked, Visitor visitor) {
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
      boolean isInRange = first <= trigger.number() && trigger.number() < end;
      if (isInRange && (trigger.mask() & mask) != 0 && (trigger.mask() & done) == 0) {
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
      claimCounts[trigger.number()]++;
      if (++claimCount <= MOST_CLAIMS) {
        claims.add(Claims.hashOf(trigger.number(), key), touch);
      }
    }
    if (offences.isEmpty() || !offences.containsKey(trigger.number())) {
      String offence = holders.offenceOf(rule, element, key);
      if (offence != null && !(key != null && overlooksDuplicate(rule))) {
        offences.put(trigger.number(), new Offence(touch, offence));
      }
    }
  }

  private boolean overlooksDuplicate(Rule rule) {
    if (store.level != FeatureLevel.EIGHT || !EdgeDuplicates.concern(rule.constraint)) {
      return false;
    }
    if (overlooks == null) {
      overlooks = store.edgeDuplicates.overlooks();
    }
    return overlooks;
  }

  /** One constraint has at most one claim for each change, so no pass outgrows the commit. */
  private void compareClaimsInPasses() {
    claims.clear();
    for (int first = 0, end = 0; first < constraints.size(); first = end) {
      long count = 0;
      while (end < constraints.size() && (count == 0 || count + claimCounts[end] <= MOST_CLAIMS)) {
        count += claimCounts[end++];
      }
      visitAll(
          first,
          end,
          (trigger, _, touch) -> {
            List<Object> key = trigger.rule().keyOf(element);
            if (key != null) {
              claims.add(Claims.hashOf(trigger.number(), key), touch);
            }
          });
      compareClaims(first, end);
    }
  }

  /** No index has the step's own keys yet, so they are compared with each other. */
  private void compareClaims(int first, int end) {
    claims.sort();
    List<Claim> alike = new ArrayList<>();
    for (int i = claims.size() - 1; i >= 0; i--) {
      int hash = claims.hashAt(i);
      boolean hasMore = claims.hashAt(i - 1) == hash;
      if (hasMore || !alike.isEmpty()) {
        visit(
            claims.touchAt(i),
            first,
            end,
            null,
            (trigger, handle, touch) -> {
              List<Object> key = trigger.rule().keyOf(element);
              if (key != null && Claims.hashOf(trigger.number(), key) == hash) {
                compare(new Claim(trigger.number(), handle, key, touch), trigger, alike);
              }
            });
      }
      if (!hasMore) {
        alike.clear();
      }
    }
    for (int number = first; number < end && proved.size() < needed.size(); number++) {
      if (claimCounts[number] > 0) {
        scanHomesWithoutIndex(number);
      }
    }
    claims.clear();
    Arrays.fill(claimCounts, first, end, 0);
  }

  private void scanHomesWithoutIndex(int number) {
    Rule rule = rule(number);
    StoredElement holder = new StoredElement(data);
    for (Rule.Home home : rule.homes) {
      if (needed.contains(home.index()) && !proved.contains(home.index())) {
        rule.walk(home)
            .proceed(
                data,
                () -> true,
                handle -> {
                  List<Object> key = holder.moveTo(rule, home, handle) ? rule.keyOf(holder) : null;
                  if (key != null) {
                    blameOtherClaimants(number, handle, key);
                  }
                });
      }
    }
  }

  /** Blames the last touch of any other element that has a holder's key. */
  private void blameOtherClaimants(int number, long holder, List<Object> held) {
    int hash = Claims.hashOf(number, held);
    for (int i = claims.lastUpTo(hash);
        claims.hashAt(i) == hash && isToBlame(number, claims.touchAt(i));
        i--) {
      visit(
          claims.touchAt(i),
          number,
          number + 1,
          null,
          (trigger, handle, touch) -> {
            List<Object> key = handle == holder ? null : trigger.rule().keyOf(element);
            if (key != null && Values.equal(key, held) && !overlooksDuplicate(trigger.rule())) {
              offences.put(
                  number, new Offence(touch, element + " " + trigger.rule().duplicate(key)));
            }
          });
    }
  }

  /** Compares a claim with the latest of each key, of which it may become one. */
  private void compare(Claim claim, Trigger trigger, List<Claim> latest) {
    for (Claim later : latest) {
      if (later.number == claim.number && Values.equal(later.key, claim.key)) {
        if (later.handle != claim.handle && isToBlame(later.number, later.touch)) {
          var _ = element.moveTo(trigger.rule(), trigger.home(), later.handle);
          String text = element + " " + trigger.rule().duplicate(later.key);
          offences.put(later.number, new Offence(later.touch, text));
        }
        return;
      }
    }
    latest.add(claim);
  }

  private boolean isToBlame(int number, int touch) {
    Offence known = offences.get(number);
    return known == null || known.touch < touch;
  }
}

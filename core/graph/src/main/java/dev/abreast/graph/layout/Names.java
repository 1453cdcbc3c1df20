package dev.abreast.graph.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.graph.store.Store;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the labels, the edge types or the property names. Only accepted commits decide the
 * numbers, so they and the limit are the same on every node.
 *
 * <p>From feature level 2, once many names are unused, a new name takes the number of the one that
 * has been unused longest. Older revisions find a property's old name among the {@link
 * RetiredNames}. The numbers of labels and types are part of handles, so a node that still has such
 * a name's last use in history forgets that far. From level 10, they are therefore reused only
 * after a minute, or once no number is left.
 *
 * <p>A reader may find a name that is being added, and is then taken back. That is harmless: its
 * number occurs in no revision that the reader can have pinned.
 */
public final class Names {
  /** The first names are never freed, so most graphs needn't count the uses of property names. */
  public static final int PERMANENT = Scale.of(1024, 2);

  /** With this many unused, the oldest one's last use has usually left history anyway. */
  private static final int UNUSED_BEFORE_REUSE = Scale.of(16_384, 8);

  /** A name and its number. */
  public static final class Entry {
    /** Holds the place of an entry that has left its table, and is never current. */
    static final Entry REMOVED = new Entry("", 0, 0, 0);

    public final Name name;
    public final byte[] utf8;
    public final int number;
    final long hash;

    /** For a property, its bit in masks. A name that is freed and comes back has the same one. */
    public final long bit;

    /** For a property that stands for one of {@link OtherLabels}, that label. */
    public final @Nullable String otherLabel;

    /** For a label, the root of the tree of its vertices; else 0. */
    public final int members;

    /**
     * How many vertices or edges have the name, unless it is a permanent property name. Readers
     * take it as an estimate.
     */
    public long count;

    /**
     * For a property, the first revision that may have it. Earlier ones see {@link RetiredNames}.
     */
    final long since;

    /** False once the name has been freed or taken back. */
    boolean isCurrent;

    private boolean isInStep;
    private long countInStep;

    /** The revision from which nothing has had the name, or 0 if that was at feature level 1. */
    private long unusedSince;

    /** The exact {@link #count}, with the step that is running. Only the writer may ask. */
    public long countWithStep() {
      return count + countInStep;
    }

    private Entry(String text, int number, int members, long since) {
      this.since = since;
      this.name = Name.of(text);
      this.utf8 = text.getBytes(UTF_8);
      this.number = number;
      this.members = members;
      this.otherLabel = OtherLabels.labelIn(text);
      this.hash = name.hash();
      this.bit = Keys.bit(canBeFreed() ? (int) name.hash() & Integer.MAX_VALUE : number);
    }

    public boolean canBeFreed() {
      return number >= PERMANENT;
    }

    /** What it takes of the {@link NameRoom}. */
    private int bytes() {
      return canBeFreed() ? LogicalSize.ofName(utf8.length) : 0;
    }

    public long unusedSince() {
      return unusedSince;
    }
  }

  /** Tells a graph's dictionaries apart, and is not 0. */
  public final int kind;

  private final Store store;
  private final String plural;
  private final int maxSize;
  private final NameTable table;
  private final RetiredNames retired;
  private volatile Entry[] byNumber = new Entry[4];
  private volatile int acceptedSize;
  private int size;
  private long totalCount;

  /** The names that may be freed, next first: nothing has them, and this step needs none. */
  private final NavigableSet<Entry> unused =
      new TreeSet<>(comparingLong(Entry::unusedSince).thenComparingInt(entry -> entry.number));

  /** From this revision on, nothing has a name whose {@link Entry#unusedSince} is 0. */
  private long levelOneUnusedSince;

  private final BitSet numbersInUse = new BitSet();

  private final List<Entry> inStep = new ArrayList<>();
  private final List<Entry> freedInStep = new ArrayList<>();

  public Names(Store store, int kind, String plural, int maxSize) {
    this.store = store;
    this.kind = kind;
    this.plural = plural;
    this.maxSize = maxSize;
    this.table = new NameTable();
    this.retired = new RetiredNames(store);
  }

  /** How many numbers accepted commits have given out. */
  public int acceptedSize() {
    return acceptedSize;
  }

  /** For the writer: the same, with those of the step in progress. */
  public int size() {
    return size;
  }

  /** For the writer: the names whose {@link Entry#countWithStep} is above 0, by number. */
  public List<Entry> inUse() {
    return numbersInUse.stream().mapToObj(this::get).toList();
  }

  public long totalCount() {
    return totalCount;
  }

  /** Rises after a number has stopped standing for its name. Any thread may ask. */
  public int epoch() {
    return table.removals;
  }

  public Entry get(int number) {
    return byNumber[number];
  }

  public @Nullable Entry find(Name name) {
    return table.find(name);
  }

  /** What a number stood for at a revision in history. */
  public Entry get(int number, long revision) {
    Entry entry = byNumber[number];
    return entry.since <= revision
        ? entry
        : Objects.requireNonNullElse(retired.get(number, revision), entry);
  }

  /** The entry that a name had at a revision in history. It may be null if nothing had the name. */
  public @Nullable Entry find(Name name, long revision) {
    Entry entry = table.find(name);
    return entry != null && entry.since <= revision ? entry : retired.find(name.text(), revision);
  }

  /** The last entry that a name had in history, or null. */
  public @Nullable Entry findLast(Name name) {
    Entry entry = table.find(name);
    return entry != null ? entry : retired.last(name.text());
  }

  /** For the writer. It takes the {@linkplain Name#hash hash} of the bytes. */
  public @Nullable Entry find(long hash, byte[] utf8, int from, int to) {
    return table.find(hash, utf8, from, to);
  }

  /** Adds a name that is not a label. */
  public Entry add(String text) {
    return add(text, () -> 0);
  }

  /** Adds a name. A label that gets a new number gets its {@link Entry#members} from the caller. */
  public Entry add(String text, IntSupplier newMembers) {
    boolean hasSpare =
        unused.size() >= (size == maxSize ? 1 : UNUSED_BEFORE_REUSE)
            && store.level.atLeast(FeatureLevel.TWO);
    if (hasSpare && (size == maxSize || !isRecent(unused.getFirst()))) {
      return replaceUnused(text);
    }
    if (size == maxSize) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a graph has at most " + maxSize + " " + plural);
    }
    if (size >= PERMANENT) {
      // Sparing history must not get a short name refused. Labels and types are few enough for
      // that.
      store.nameRoom.admit(text.getBytes(UTF_8).length, hasSpare ? LogicalSize.ofName(0) : 0);
    }
    return install(append(text, newMembers.getAsInt(), sinceNow()));
  }

  /** Whether replacing it would end the history of the last minute. */
  private boolean isRecent(Entry entry) {
    return store.level.atLeast(FeatureLevel.TEN)
        && !isOfProperties()
        && entry.unusedSince > store.reuseClock.oldRevision();
  }

  /** Adds a name from a checkpoint. {@link #endLoading} follows the last. */
  public void load(String text, int members, long count, long unusedSince) {
    Entry entry = install(append(text, members, 0));
    entry.unusedSince = unusedSince;
    count(entry, count);
  }

  private Entry append(String text, int members, long since) {
    if (size == byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, size * 2);
    }
    return new Entry(text, size++, members, since);
  }

  private Entry replaceUnused(String text) {
    store.nameRoom.admit(text.getBytes(UTF_8).length, unused.getFirst().bytes());
    Entry old = unused.removeFirst();
    long unusedSince = old.unusedSince != 0 ? old.unusedSince : levelOneUnusedSince;
    if (isOfProperties()) {
      retired.add(old, unusedSince);
      trimRetired();
    } else {
      store.history.forgetBefore(unusedSince);
    }
    leave(old);
    freedInStep.add(old);
    return install(new Entry(text, old.number, old.members, sinceNow()));
  }

  private long sinceNow() {
    return isOfProperties() ? store.history.nextRevision() : 0;
  }

  /** Lets go of the old names that history no longer needs. */
  public void trimRetired() {
    retired.trim(this::noteForReaders);
  }

  private boolean isOfProperties() {
    return equals(store.propertyNames);
  }

  private void noteForReaders(Entry entry) {
    if (entry.otherLabel != null && isOfProperties()) {
      String text = entry.name.text();
      store.otherLabelsInHistory.note(text, findLast(entry.name) != null);
    }
  }

  private Entry install(Entry entry) {
    enter(entry);
    reserve(entry);
    return entry;
  }

  private void enter(Entry entry) {
    byNumber[entry.number] = entry;
    table.add(entry);
    store.nameRoom.addHeld(entry.bytes());
    noteCarrier(entry, true);
    noteForReaders(entry);
  }

  private void leave(Entry entry) {
    table.remove(entry);
    store.nameRoom.addHeld(-entry.bytes());
    noteCarrier(entry, false);
    noteForReaders(entry);
  }

  /**
   * Before feature level 3, a label or a type that is spelled like a hidden property counts too.
   */
  private void noteCarrier(Entry entry, boolean isKnown) {
    if (isOfProperties() || !store.level.atLeast(FeatureLevel.THREE)) {
      store.otherLabels.note(entry.name.text(), isKnown);
      store.liveCarriers.onProperty(entry);
    }
  }

  /** The names that stand for {@link OtherLabels}. No step may be open. */
  public List<String> hidden() {
    return Arrays.stream(byNumber, 0, size)
        .filter(entry -> entry.otherLabel != null)
        .map(entry -> entry.name.text())
        .toList();
  }

  /** Keeps a name from being freed in this step. */
  public void reserve(Entry entry) {
    if (entry.canBeFreed()) {
      count(entry, 0);
    }
  }

  public void count(Entry entry, long change) {
    if (!entry.isInStep) {
      entry.isInStep = true;
      inStep.add(entry);
      if (entry.count == 0) {
        unused.remove(entry);
      }
    }
    long before = entry.count + entry.countInStep;
    entry.countInStep += change;
    noteUse(entry, before);
    if (entry.canBeFreed()) {
      int cameIntoUse = Long.signum(before + change) - Long.signum(before);
      store.size.add((long) cameIntoUse * LogicalSize.ofName(entry.utf8.length));
    }
  }

  /** Only a change is noted, since an unused entry may have given its number to another. */
  private void noteUse(Entry entry, long countBefore) {
    if ((countBefore > 0) != (entry.countWithStep() > 0)) {
      numbersInUse.set(entry.number, countBefore <= 0);
      if (equals(store.labels)) {
        store.liveCarriers.onLabel(entry);
      }
    }
  }

  /** Keeps this step's names and counts, or takes them back. */
  public void endStep(boolean kept) {
    if (!kept) {
      takeBackNames();
    }
    while (!inStep.isEmpty()) {
      Entry entry = inStep.removeLast();
      if (kept && entry.canBeFreed() && entry.count + entry.countInStep == 0) {
        noteLastUse(entry);
      }
      settle(entry, kept);
    }
    freedInStep.clear();
    if (size != acceptedSize) {
      acceptedSize = size;
    }
  }

  public void endLoading() {
    while (!inStep.isEmpty()) {
      settle(inStep.removeLast(), true);
    }
    acceptedSize = size;
  }

  private void noteLastUse(Entry entry) {
    if (store.level.atLeast(FeatureLevel.TWO)) {
      entry.unusedSince = store.history.nextRevision();
    } else {
      levelOneUnusedSince = store.history.nextRevision();
    }
  }

  private void settle(Entry entry, boolean kept) {
    long before = entry.countWithStep();
    if (kept) {
      int cameIntoUse = Long.signum(entry.countWithStep()) - Long.signum(entry.count);
      store.nameRoom.addUsed((long) cameIntoUse * entry.bytes());
      entry.count += entry.countInStep;
      totalCount += entry.countInStep;
    }
    entry.countInStep = 0;
    entry.isInStep = false;
    noteUse(entry, before);
    if (entry.count == 0 && entry.canBeFreed() && entry.isCurrent) {
      unused.add(entry);
    }
  }

  private void takeBackNames() {
    while (size > acceptedSize) {
      leave(byNumber[--size]);
    }
    for (Entry old : freedInStep) {
      leave(byNumber[old.number]);
      enter(old);
      unused.add(old);
    }
    if (store.level.atLeast(FeatureLevel.THREE)) {
      // The step may have freed a name and added it again, and that second entry may have left
      // last.
      freedInStep.forEach(old -> noteCarrier(old, true));
    }
  }
}

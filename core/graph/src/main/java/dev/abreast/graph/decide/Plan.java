package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Envelope;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Standing;
import dev.abreast.graph.Turn;
import dev.abreast.graph.Verdicts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One sequence of commits that a leader means to log, from a position that its graph has had. It
 * ends when the log doesn't follow it. The {@link Sequencer}'s lock guards it.
 */
final class Plan {
  /** A commit may be given the time of the one before it, if that is no older than this. */
  private static final long SHARED_TIME_MILLIS = 20;

  /** While commits wait for an entry, their time stands for this long. */
  private static final long TICK_MILLIS = 3;

  /** So that the first of many commits need not wait for the last. */
  private static final int SETTLED_AT_ONCE = 32;

  /** Null below feature level 7, where the log runs queries itself. */
  final @Nullable Settler settler;

  /** Those that have yet to be settled, in order. */
  private final ArrayDeque<Attempt> line = new ArrayDeque<>();

  /** Those that wait for an entry. */
  final ArrayDeque<Attempt> settled = new ArrayDeque<>();

  /** Those that get no entry. An earlier attempt at one of them may be among those before it. */
  private final ArrayDeque<Attempt> refused = new ArrayDeque<>();

  /** Those that the log found void, and their writers. */
  final List<Attempt> voided = new ArrayList<>();

  final Set<String> voidedWriters = new HashSet<>();

  /** Those that are to be handed to workers. */
  final List<Attempt> unstarted = new ArrayList<>();

  long settledBytes;

  /** How many of the unsettled ones the leader decides. */
  int undecided;

  /** How many commits it has that lack an outcome. */
  int open;

  int entriesInLog;
  boolean isSettling;
  boolean awaitsQuiet;
  boolean isOver;

  /** Those that are in no entry yet, and may need their time. */
  private final ArrayDeque<Attempt> timed = new ArrayDeque<>();

  private final SequencedMap<Long, Aside> asides = new LinkedHashMap<>();

  /** The long commit that has begun to run aside, until it is settled. */
  private @Nullable Attempt slow;

  /** Those that give way to it, with all later ones of their origins, in order. */
  private final List<Attempt> givingWay = new ArrayList<>();

  private final LongSet originsGivingWay = new LongOpenHashSet();
  private long added;
  private Turn next;
  private long timeMillis;

  Plan(Turn opening, @Nullable Settler settler, long clockMillis) {
    this.settler = settler;

    next = opening;
    timeMillis = clockMillis;
  }

  /** Whether it has nothing under way, and the graph is not where it left it. */
  boolean isOutdated(Graph graph) {
    if (open > 0 || entriesInLog > 0 || isSettling) {
      return false;
    }
    Standing standing = graph.standing();
    return standing.level().atLeast(FeatureLevel.SEVEN)
        && (settler == null || !settler.isOn(graph) || standing.position() != next.after());
  }

  void add(Attempt attempt, long nowMillis) {
    open++;
    attempt.order = added++;
    if (CommitFormat.hasQueries(attempt.sent)) {
      attempt.needsItsTime = Verdicts.readClockIn(attempt.sent);
      attempt.isDecidedHere =
          settler != null && Envelope.levelNeeded(attempt.sent) <= FeatureLevel.NEWEST.number();
      attempt.isRunning = attempt.isDecidedHere;
    }
    long deadlineMillis = CommitFormat.deadlineOf(attempt.sent);
    // One with verdicts that read the clock has been here before, and they have fixed its time.
    if (deadlineMillis < nowMillis && !attempt.needsItsTime) {
      attempt.earliestMillis = deadlineMillis + 1;
      timeMillis = Math.max(timeMillis, attempt.earliestMillis);
    }
    if (attempt.isDecidedHere) {
      undecided++;
      unstarted.add(attempt);
    }
    enterLine(attempt, nowMillis);
  }

  /**
   * An entry has one time, so each further time among the commits that wait may cost them an
   * entry's delay. There is a third only if the log has stalled.
   */
  private boolean mayMoveTimeBy(long millis) {
    Attempt oldest = timed.peek();
    if (oldest == null) {
      return millis > 0;
    }
    return millis > (oldest.timeMillis == timeMillis ? TICK_MILLIS : SHARED_TIME_MILLIS);
  }

  /** The time waits a little at an appointment, for the long commit that has it. */
  private long timeAt(long nowMillis) {
    Aside first = firstAside();
    if (first == null || !first.hasAppointment) {
      return nowMillis;
    }
    long dueMillis = first.attempts.getFirst().timeMillis;
    return nowMillis - dueMillis > SHARED_TIME_MILLIS / 2
        ? nowMillis
        : Math.min(nowMillis, dueMillis);
  }

  private @Nullable Aside firstAside() {
    return asides.isEmpty() ? null : asides.firstEntry().getValue();
  }

  /** A commit gets its time before it runs. */
  private void enterLine(Attempt attempt, long nowMillis) {
    // Verdicts that read the clock were given at the last entry's time.
    long nextMillis = timeAt(nowMillis);
    if (attempt.isDecidedHere && !attempt.needsItsTime && mayMoveTimeBy(nextMillis - timeMillis)) {
      timeMillis = nextMillis;
    }
    attempt.timeMillis = timeMillis;
    line.add(attempt);
    if (attempt.isDecidedHere || attempt.needsItsTime) {
      timed.add(attempt);
    }
  }

  /** How many wait in line for a worker or to be settled. */
  int inLine() {
    return line.size();
  }

  /** How many have stepped aside, as a long commit or behind one. */
  int setAside() {
    int count = givingWay.size();
    for (Aside aside : asides.values()) {
      count += aside.attempts.size();
    }
    return count;
  }

  /** The first commits in line that can be settled now. No others may be under way. */
  List<Attempt> finished() {
    while (!line.isEmpty() && mustStepAside(line.element())) {
      stepAside(line.remove());
    }
    List<Attempt> finished = new ArrayList<>();
    for (Attempt attempt : line) {
      boolean isEnough = attempt.isDecidedHere && finished.size() >= SETTLED_AT_ONCE;
      if (attempt.isRunning || isEnough || mustStepAside(attempt)) {
        break;
      }
      finished.add(attempt);
    }
    return finished;
  }

  /** Verdicts count only at their revision, so nothing may pass a commit that has them. */
  private boolean mustStepAside(Attempt attempt) {
    return (attempt.isLong() && !Verdicts.areIn(attempt.sent))
        || (!asides.isEmpty() && asides.containsKey(CommitFormat.originOf(attempt.sent)))
        || mustGiveWay(attempt);
  }

  private boolean mustGiveWay(Attempt attempt) {
    return attempt.givesWay
        || (!givingWay.isEmpty() && originsGivingWay.contains(CommitFormat.originOf(attempt.sent)));
  }

  private void stepAside(Attempt attempt) {
    long origin = CommitFormat.originOf(attempt.sent);
    if (mustGiveWay(attempt)) {
      attempt.givesWay = false;
      givingWay.add(attempt);
      originsGivingWay.add(origin);
    } else {
      long after = requireNonNull(settler).end();
      Aside aside = asides.computeIfAbsent(origin, _ -> new Aside(origin, after));
      aside.attempts.add(attempt);
      if (attempt.equals(slow)) {
        asides.putFirst(origin, aside);
      }
    }
    if (attempt.isDecidedHere || attempt.needsItsTime) {
      timed.remove(attempt);
    }
  }

  /** The long commit that is to run now, if any. They run one at a time. */
  @Nullable Aside startAside() {
    Aside first = firstAside();
    if (first == null || first.hasStarted || !requireNonNull(settler).hasApplied(first.after)) {
      return null;
    }
    Attempt attempt = first.attempts.getFirst();
    if (slow != null && !slow.equals(attempt)) {
      return null;
    }
    slow = attempt;
    first.hasStarted = true;
    attempt.runsAside++;
    attempt.needsRunAside = false;
    return first;
  }

  /**
   * If a long commit has read a time that others have passed since, gives it one that should still
   * lie ahead after a second run. Returns how far ahead that is, or 0 if it needs no such run.
   */
  long appoint(Aside aside, long nowMillis) {
    Attempt attempt = aside.attempts.getFirst();
    return !attempt.hasReadClock() || mayKeepItsTime(attempt, nowMillis)
        ? 0
        : appointAnew(aside, nowMillis);
  }

  /** The same, whatever time it has. */
  long appointAnew(Aside aside, long nowMillis) {
    Attempt attempt = aside.attempts.getFirst();
    long leadMillis = attempt.tookMillis * 3 / 2 + TICK_MILLIS;
    attempt.timeMillis = Math.max(nowMillis + leadMillis, timeMillis);
    aside.hasAppointment = true;
    return leadMillis;
  }

  /** The commits before it can't have a later time, so an old one could outwit their deadlines. */
  private boolean mayKeepItsTime(Attempt attempt, long nowMillis) {
    return attempt.timeMillis >= timeMillis
        && (nowMillis - attempt.timeMillis <= SHARED_TIME_MILLIS
            || (line.isEmpty() && settled.isEmpty()));
  }

  /**
   * Puts a long commit that has run at the end of the line, and all of its origin behind it.
   *
   * @param isShareUsedUp then workers refuse the other long ones, which would each take an entry
   */
  void endAside(Aside aside, long nowMillis, boolean isShareUsedUp) {
    takeFromLine(origin -> origin == aside.origin);
    asides.remove(aside.origin);
    Attempt first = aside.attempts.removeFirst();
    boolean keepsItsTime = first.hasReadClock() && mayKeepItsTime(first, nowMillis);
    timeMillis = keepsItsTime ? first.timeMillis : timeMillis;
    enterLine(first, keepsItsTime ? timeMillis : nowMillis);
    for (Attempt attempt : aside.attempts) {
      enterLine(attempt, nowMillis);
      renew(attempt, isShareUsedUp);
    }
  }

  private void takeFromLine(LongPredicate origins) {
    for (Iterator<Attempt> rest = line.iterator(); rest.hasNext(); ) {
      Attempt attempt = rest.next();
      if (origins.test(CommitFormat.originOf(attempt.sent))) {
        rest.remove();
        stepAside(attempt);
      }
    }
  }

  /** The log has caught up with a line that had to wait for it. */
  void endWait() {
    awaitsQuiet = false;
    line.stream().skip(1).forEach(attempt -> renew(attempt, false));
  }

  /** Has a worker run a commit again that was held up, or the settling thread would have to. */
  private void renew(Attempt attempt, boolean isShareUsedUp) {
    boolean turnsHeldBack = isShareUsedUp && attempt.isLong() && !attempt.isHeldBack;
    boolean isStale = attempt.ruling != null && !attempt.wasRenewed;
    if (!attempt.isRunning && !attempt.wasAside() && (isStale || turnsHeldBack)) {
      attempt.isHeldBack = turnsHeldBack;
      attempt.wasRenewed = true;
      attempt.isRunning = true;
      attempt.dropRuling();
      attempt.order = added++;
      unstarted.add(attempt);
    }
  }

  /**
   * Notes that the first few in line have been settled.
   *
   * @param isStuck whether the next could not be
   */
  void advance(int count, boolean isStuck, LongSupplier clockMillis) {
    for (int i = 0; i < count; i++) {
      Attempt attempt = line.remove();
      undecided -= attempt.isDecidedHere ? 1 : 0;
      if (attempt.refusal == null) {
        settled.add(attempt);
        settledBytes += attempt.logged.length;
      } else {
        refused.add(attempt);
        timed.remove(attempt);
      }
      slow = attempt.equals(slow) ? null : slow;
    }
    isSettling = false;
    awaitsQuiet = isStuck && !mustStepAside(line.element());
    if (slow == null && !givingWay.isEmpty()) {
      takeFromLine(originsGivingWay::contains);
      long nowMillis = clockMillis.getAsLong();
      for (Attempt attempt : givingWay) {
        enterLine(attempt, nowMillis);
        renew(attempt, false);
      }
      givingWay.clear();
      originsGivingWay.clear();
    }
  }

  /** Takes the refused commits that no earlier one is still under way for. */
  List<Attempt> takeRefused() {
    List<Attempt> due = new ArrayList<>(0);
    while (!refused.isEmpty()
        && requireNonNull(settler).hasApplied(refused.element().refusedAfter)) {
      due.add(refused.remove());
      open--;
    }
    return due;
  }

  /** Takes the settled commits that fit one entry, which is at least one if there is any. */
  PlannedEntry cut(long mostBytes, long nowMillis) {
    List<Attempt> attempts = new ArrayList<>();
    long bytes = 0;
    Attempt timeSetter = null;
    for (Attempt first; (first = settled.peek()) != null; ) {
      boolean hasOtherTime = timeSetter != null && !mayShareTime(timeSetter, first);
      if (!attempts.isEmpty() && (hasOtherTime || bytes + first.logged.length > mostBytes)) {
        break;
      }
      attempts.add(settled.remove());
      bytes += first.logged.length;
      timeSetter = first.needsItsTime ? first : timeSetter;
      if (first.equals(timed.peek())) {
        timed.remove();
      }
    }
    settledBytes -= bytes;
    timeSetter = timeSetter == null ? timed.peek() : timeSetter;
    long neededMillis =
        timeSetter == null ? Math.max(timeMillis, timeAt(nowMillis)) : timeSetter.timeMillis;
    timeMillis = Math.max(timeMillis, neededMillis);
    entriesInLog++;
    Turn turn = next;
    next = new Turn(turn.first() + attempts.size(), turn.first() + attempts.size());
    return new PlannedEntry(this, turn, neededMillis, attempts);
  }

  /**
   * Whether a later commit may have the time that this one needs. One that came much later may not,
   * nor one that would then apply though it came past its deadline. The time of verdicts may be old
   * already.
   */
  private static boolean mayShareTime(Attempt setter, Attempt later) {
    if (later.needsItsTime) {
      return later.timeMillis == setter.timeMillis;
    }
    return later.submission.arrivedMillis - setter.submission.arrivedMillis <= SHARED_TIME_MILLIS
        && later.earliestMillis <= setter.timeMillis
        && !Verdicts.readClockIn(setter.sent);
  }

  /** Ends the plan, and returns the commits that are in no entry. */
  List<Attempt> end() {
    isOver = true;
    List<Attempt> unlogged = new ArrayList<>(settled);
    unlogged.addAll(refused);
    refused.clear();
    asides.values().forEach(aside -> unlogged.addAll(aside.attempts));
    asides.clear();
    unlogged.addAll(givingWay);
    givingWay.clear();
    unlogged.addAll(line);
    settled.clear();
    line.clear();
    timed.clear();
    settledBytes = 0;
    return unlogged;
  }
}

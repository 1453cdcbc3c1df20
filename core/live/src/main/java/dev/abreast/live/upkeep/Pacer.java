package dev.abreast.live.upkeep;

import dev.abreast.live.budget.Room;
import dev.abreast.live.context.Context;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.terms.FairShare;
import dev.abreast.view.watch.HashSequence;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares the node's time between its groups, max-min fairly. Coordinator only.
 *
 * <p>Every group earns work at one rate, the {@link Level}. It pays for its pushes, and for its
 * share of the routing and the advances of its views. A group in debt is <b>paced</b>: it opens no
 * cut until the debt is paid, and then opens one. So a group that costs less than the level notices
 * nothing, and each other group gets the period at which it costs just that.
 *
 * <p>A group whose console has asked for a gap between pushes waits for that in the same way. Both
 * kinds are <b>periodic</b>, and are <b>paused</b> between their cuts. A view whose groups are all
 * periodic is advanced only for those cuts.
 */
final class Pacer {
  private static final int WORK_A_PUSH = 100;
  private static final int WORK_A_CUT = 10;

  /** A view passes its bill on once that is this much for each of its groups. */
  private static final int LEAST_BILL = 64;

  private static final int SAVINGS_MILLIS = 500;

  /** A paced group saves nothing while its cut takes longer than this. */
  private static final int SLOW_CUT_MILLIS = 100;

  /** The most that a group can owe, in the time that it takes to earn that. */
  private static final int MOST_DEBT_MILLIS = 10_000;

  /** Up to this share of a debt is left for later, or groups that cost alike would keep in step. */
  private static final double JITTER = 0.7;

  /** Pauses end in rounds, so that one advance of a shared view serves many groups. */
  private static final int ROUNDS_A_PAUSE = 8;

  private static final int SHORTEST_ROUND_MILLIS = 10;
  private static final int LONGEST_ROUND_MILLIS = 250;

  /** While other threads still have more advances of paced views, the next round waits. */
  private static final int FEW_AWAY = 64;

  private static final int LONG_ONES_A_THREAD = 2;

  /** About a sixth of a thread, in a millisecond. Long evaluations run at the usual priority. */
  private static final long LINE_WORK_WHILE_LATE = 1000;

  private static final Comparator<Group> BY_END_OF_PAUSE =
      Comparator.<Group>comparingDouble(group -> group.pausedUntil)
          .thenComparingLong(group -> group.serial);

  private final Context context;
  private final FairShare options;
  private final Frontier frontier;
  private final Level level;
  private final HashSequence draws = new HashSequence();

  /** A paused group is in one of these three. This one goes by the monotonic clock. */
  private final TreeSet<Group> inGap = new TreeSet<>(BY_END_OF_PAUSE);

  /** This one goes by {@link #earned}. */
  private final TreeSet<Group> inDebt = new TreeSet<>(BY_END_OF_PAUSE);

  /** The same groups, in the order in which they were paused. */
  private final SequencedSet<Group> inDebtByAge = new ObjectLinkedOpenHashSet<>();

  /** Groups that have paid, and need a long evaluation. */
  private final SequencedSet<Group> inLine = new ObjectLinkedOpenHashSet<>();

  /** What a group has earned since the node started. */
  private double earned;

  /** For how long it has been earning that. */
  private long earningMillis;

  private long nowMillis;
  private long roundMillis;

  /** While the node is late, the line waits until then. */
  private long lineMillis = Long.MIN_VALUE;

  private double usualPauseMillis;
  private int briefAway;
  private int longAway;

  /** Whether the work of the last round is overdue, and whether it has been since the last tick. */
  private boolean isBacklogged;

  private boolean wasBacklogged;

  Pacer(Context context, Frontier frontier) {
    this.context = context;
    this.frontier = frontier;
    options = context.options.fairShare();
    level = new Level(context);
    nowMillis = context.nowMillis();
    roundMillis = nowMillis;
  }

  /** A new group takes over the debt that its client's earlier groups have left. */
  void add(Group group) {
    level.census.add(group);
    group.paidAt = group.client.paidAt;
  }

  void remove(Group group) {
    level.census.remove(group);
    release(group);
    group.client.paidAt = Math.max(group.client.paidAt, group.paidAt);
  }

  /** Lets a group have its next cut at once. It keeps its debt. */
  void release(Group group) {
    if (group.isPaused && !inGap.remove(group)) {
      inDebt.remove(group);
      inDebtByAge.remove(group);
      inLine.remove(group);
    }
    group.isPaused = false;
    setPaced(group, false);
    group.setPeriodic(false);
  }

  /**
   * Brings the level and the earnings up to a time. While the node is backlogged nobody earns, so
   * groups wait before they open a cut, and not after, when its revision would grow old.
   */
  void passTo(long millis) {
    if (millis <= nowMillis) {
      return;
    }
    isBacklogged = briefAway > FEW_AWAY && millis - roundMillis >= roundLength();
    wasBacklogged |= isBacklogged;
    earned += isBacklogged ? 0 : level.perMilli() * (millis - nowMillis);
    earningMillis += isBacklogged ? 0 : millis - nowMillis;
    nowMillis = millis;
  }

  /** Must be called at each tick of the timer. */
  void tick() {
    boolean wasLimited = level.isLimited();
    boolean isNeeded =
        context.counters.groupsPaced.get() > 0
            && (level.mayBind() || wasBacklogged || !inLine.isEmpty());
    level.steer(nowMillis, isNeeded, !wasBacklogged);
    // All debts end with the limit.
    earned += wasLimited && !level.isLimited() ? Level.MOST * MOST_DEBT_MILLIS : 0;
    wasBacklogged = false;
  }

  /** Ends a turn that has taken a batch. */
  void endBatch() {
    level.countBatch(context.nowMillis() - frontier.learntMillis);
  }

  boolean isLimited() {
    return level.isLimited();
  }

  /** What a group earns in so long, while there is a limit. */
  double earningsIn(long millis) {
    return level.perMilli() * millis;
  }

  /** Has a view's groups pay for some work, in equal shares. */
  void bill(SharedView view, long work) {
    view.addUpkeep(work, frontier.turnMillis);
    level.count(work);
    if (level.isLimited()) {
      view.unbilled += work;
      int groups = view.groups.size();
      if (groups > 0 && view.unbilled >= (long) LEAST_BILL * groups) {
        double each = (double) view.unbilled / groups;
        view.unbilled = 0;
        for (int i = 0; i < groups; i++) {
          Group group = view.groups.get(i);
          charge(group, each);
          if (group.isPaced && !group.isPaused && !group.isPeriodic()) {
            pause(group);
          }
        }
      }
    }
  }

  /** Paces a view's groups now, whatever they have saved. Its next bill is still to come. */
  void putInDebt(SharedView view) {
    level.limit(nowMillis);
    if (view.groups.size() <= options.mostGroups()) {
      view.groups.forEach(group -> group.paidAt = Math.max(group.paidAt, earned));
      bill(view, (long) LEAST_BILL * view.groups.size());
    }
  }

  private void charge(Group group, double work) {
    double price = level.perMilli() / level.perMilli(Room.weightOfGroup(group.client));
    group.paidAt =
        Math.min(
            Math.max(group.paidAt, earned - savings()) + price * work,
            earned + earningsIn(MOST_DEBT_MILLIS));
    if (group.paidAt > earned && group.sentRevision() >= 0 && !group.client.isForGuards) {
      setPaced(group, true);
    }
  }

  private double savings() {
    return Math.max((double) options.leastSavings(), earningsIn(SAVINGS_MILLIS));
  }

  private void setPaced(Group group, boolean isPaced) {
    if (isPaced != group.isPaced) {
      group.isPaced = isPaced;
      context.counters.groupsPaced.addAndGet(isPaced ? 1 : -1);
      group.noteCostliest(nowMillis);
    }
  }

  /** Counts the cut that a group has just closed, and pauses it if the next must wait. */
  void afterCut(Group group, boolean isPushed) {
    int work = WORK_A_CUT + (isPushed ? WORK_A_PUSH : 0);
    group.addUpkeep(work, frontier.turnMillis);
    level.count(work);
    if (level.isLimited()) {
      charge(group, work);
    }
    if (group.hasOpenCut()) {
      return;
    }
    group.lagAtCutMillis = group.isLate() ? nowMillis - group.openedMillis : 0;
    if (group.isPaced && nowMillis - group.openedMillis > SLOW_CUT_MILLIS) {
      group.paidAt = Math.max(group.paidAt, earned);
    }
    long gapMillis =
        group.isPaced && group.wantedAt <= frontier.revision() ? 0 : group.mailbox.gapMillis;
    if (gapMillis > 0 && (isPushed || group.isPeriodic())) {
      group.setPeriodic(true);
      long endMillis = group.mailbox.gapEndMillis();
      pauseForGap(group, endMillis > nowMillis ? endMillis : nowMillis + gapMillis);
    } else if (group.isPaced) {
      pause(group);
    }
  }

  private void pauseForGap(Group group, long untilMillis) {
    group.isPaused = true;
    group.pausedUntil = (double) untilMillis;
    group.excuseUntil(untilMillis);
    inGap.add(group);
  }

  /** A group with an open cut is paused once that has closed. */
  private void pause(Group group) {
    group.setPeriodic(true);
    if (group.hasOpenCut()) {
      return;
    }
    double debt = Math.max(0, group.paidAt - earned);
    group.isPaused = true;
    group.pausedUntil = group.paidAt - debt * JITTER * draws.nextDouble();
    group.noteCostliest(nowMillis);
    group.latestEndOfPause = earningMillis + MOST_DEBT_MILLIS;
    inDebt.add(group);
    inDebtByAge.add(group);
  }

  /** Whether a group may open no cut yet. One that is asked for a revision needn't keep its gap. */
  boolean holdsBack(Group group) {
    if (group.isPaused && group.wantedAt <= frontier.revision() && inGap.remove(group)) {
      group.excuseUntil(nowMillis);
      group.isPaused = false;
      if (group.isPaced) {
        pause(group);
      }
    }
    return group.isPaused;
  }

  /** Ends the pauses that are over, and returns those of their groups that need a cut. */
  List<Group> takeDue() {
    if (!isAnyPaused()) {
      return List.of();
    }
    List<Group> due = new ArrayList<>(0);
    while (!inGap.isEmpty() && inGap.first().pausedUntil <= (double) nowMillis) {
      endGap(inGap.removeFirst(), due);
    }
    if (nowMillis - roundMillis >= roundLength() && !isBacklogged) {
      roundMillis = nowMillis;
      endDebts(due);
    }
    serveLine(due);
    return due;
  }

  /** The gap counts from the push, which may have waited for the socket. */
  private void endGap(Group group, List<Group> due) {
    long untilMillis = group.mailbox.gapEndMillis();
    if (untilMillis > nowMillis) {
      pauseForGap(group, untilMillis);
    } else if (group.isPaced) {
      pause(group);
    } else {
      resume(group, due);
    }
  }

  /** What a group has come to owe during its pause lengthens the next, so that this one ends. */
  private void endDebts(List<Group> due) {
    for (Group group; (group = nextOutOfDebt()) != null; ) {
      inDebt.remove(group);
      inDebtByAge.remove(group);
      if (longWorkFor(group) > 0) {
        inLine.add(group);
      } else {
        long millis = Math.min(MOST_DEBT_MILLIS, nowMillis - group.openedMillis);
        usualPauseMillis += group.isLate() ? (millis - usualPauseMillis) / 256 : 0;
        resume(group, due);
      }
    }
  }

  /** A debt takes longer to pay once the level has fallen, so a pause ends with time too. */
  private @Nullable Group nextOutOfDebt() {
    if (inDebt.isEmpty()) {
      return null;
    }
    if (inDebt.first().pausedUntil <= earned) {
      return inDebt.first();
    }
    Group oldest = inDebtByAge.getFirst();
    return oldest.latestEndOfPause <= earningMillis ? oldest : null;
  }

  private void serveLine(List<Group> due) {
    int room = LONG_ONES_A_THREAD * context.host.slowLaneThreads() - longAway;
    while (room > 0 && !inLine.isEmpty() && !(level.isLate() && nowMillis < lineMillis)) {
      Group group = inLine.removeFirst();
      long work = longWorkFor(group);
      if (work > 0) {
        room--;
        lineMillis = nowMillis + work / (LINE_WORK_WHILE_LATE * context.host.slowLaneThreads());
      }
      // Savings from its wait would free it, and with it all others in the line.
      group.paidAt = Math.max(group.paidAt, earned);
      resume(group, due);
    }
  }

  private double roundLength() {
    return Math.clamp(
        usualPauseMillis / ROUNDS_A_PAUSE, SHORTEST_ROUND_MILLIS, LONGEST_ROUND_MILLIS);
  }

  /** The work of the long evaluations that a group's next cut needs. */
  private long longWorkFor(Group group) {
    long work = 0;
    for (SharedView view : group.views) {
      boolean isLong = view.state() == ViewState.UNEVALUATED && view.startWork > options.longWork();
      work += isLong && group.isLate() ? view.startWork : 0;
    }
    return work;
  }

  private void resume(Group group, List<Group> due) {
    group.isPaused = false;
    if (!group.isLate() || !level.isLimited() || earned - group.paidAt >= savings() / 2) {
      setPaced(group, false);
    }
    group.setPeriodic(group.isLate() && (group.isPaced || group.mailbox.gapMillis > 0));
    if (group.isLate()) {
      due.add(group);
    }
  }

  boolean isAnyPaused() {
    return !(inGap.isEmpty() && inDebt.isEmpty() && inLine.isEmpty());
  }

  Stream<Group> paused() {
    return Stream.of(inGap, inDebt, inLine).flatMap(SequencedSet::stream);
  }

  /** Counts the advance of a paced view that goes to another thread. */
  void lend(Advance advance) {
    boolean isLong = advance.from == null && advance.shared.startWork > options.longWork();
    advance.pacedAs = isLong ? Advance.PacedAs.LONG : Advance.PacedAs.BRIEF;
    countAway(advance, 1);
  }

  void takeBack(Advance advance) {
    countAway(advance, -1);
  }

  private void countAway(Advance advance, int change) {
    briefAway += advance.pacedAs == Advance.PacedAs.BRIEF ? change : 0;
    longAway += advance.pacedAs == Advance.PacedAs.LONG ? change : 0;
  }
}

package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Steps {@link LongGuards} by hand, over a real graph. */
final class LongGuardsTest implements LongGuards.Log, GuardViews {
  private static final byte[] LONG =
      CommitCodec.encode(
          new Commit(
              List.of(new Guard.Some(new Member("UNWIND range(1, 100000) AS i RETURN i"))),
              List.of()));
  private static final byte[] PLAIN = CommitCodec.encode(Commit.of());

  private record Timer(long dueNanos, Runnable task) {}

  private final Graph graph = new Graph();
  private final Deque<Runnable> entries = new ArrayDeque<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final List<Outcome> outcomes = new ArrayList<>();
  private final LongGuards guards = new LongGuards(this);
  private long nowNanos;
  private boolean isReady;
  private boolean viewsAnswer = true;
  private boolean readClock;
  private long viewsMillis;
  private int openViews;
  private long stepsToFollow;
  private int closings;
  private @Nullable Failure failure;
  private WeakReference<GuardViews> lastViews = new WeakReference<>(null);

  @Test
  void aLongGuardIsDecidedBetweenTheCommitsAroundIt() {
    ask();
    isReady = true;
    guards.submit(List.of(PLAIN, LONG, PLAIN), outcomes::addAll);
    guards.submit(List.of(PLAIN), outcomes::addAll);
    assertThat(entries).as("only the commit before it is sent").hasSize(1);
    pass(1);
    assertThat(outcomes.stream().map(done -> ((Committed) done).revision()))
        .containsExactly(1L, 2L, 3L, 4L);
    assertThat(openViews).isZero();
  }

  @Test
  void aCommitIsNotKeptWhileItsViewsAreOpen() {
    WeakReference<byte[]> kept = submitWeakly(LONG.clone());
    pass(1);
    guards.submit(List.of(LONG), outcomes::addAll); // The graph keeps the last one that it read.
    pass(1);
    assertThat(openViews).isOne();
    System.gc();
    assertThat(kept.get()).isNull();
  }

  @Test
  void viewsThatLackRoomEndThoseWhoseCommitHasStayedAway() {
    ask();
    isReady = true;
    pass(600);
    var guard = new Guard.Some(new Member("UNWIND range(2, 100000) AS i RETURN i"));
    byte[] other = CommitCodec.encode(new Commit(List.of(guard), List.of()));
    guards.submit(List.of(other), outcomes::addAll);
    pass(1);
    failure = new Failure(ErrorCode.OVERLOADED, "no room");
    guards.submit(List.of(other), outcomes::addAll);
    pass(1);

    assertThat(outcomes).containsExactly(Verdicts.NEEDED, Verdicts.NEEDED);
    assertThat(closings).isEqualTo(2);
  }

  @Test
  void viewsThatFailTogetherBlameAGuardOnlyIfThereIsNoOther() {
    Guard cheap = new Guard.Some(new Member("RETURN 1"));
    byte[] both =
        CommitCodec.encode(
            new Commit(List.of(cheap, Verdicts.guardsOf(LONG).getFirst()), List.of()));
    guards.submit(List.of(LONG, both), _ -> {});
    pass(1);
    failure = new Failure(ErrorCode.TOO_EXPENSIVE, "too many steps");
    guards.submit(List.of(LONG, both), outcomes::addAll);
    pass(1);

    assertThat(outcomes)
        .map(Failure.class::cast)
        .allMatch(each -> each.code() == ErrorCode.TOO_EXPENSIVE)
        .map(Failure::index)
        .containsExactly(0, Failure.NONE);
  }

  @Test
  void noTimerKeepsTheViewsOfADecidedCommit() {
    ask();
    isReady = true;
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(1100);
    assertThat(outcomes).singleElement().isInstanceOf(Committed.class);
    System.gc();
    assertThat(lastViews.get()).isNull();
  }

  @Test
  void slowViewsHoldOtherCommitsOnlyBrieflyAndNotTwiceInARow() {
    ask();
    isReady = true;
    viewsAnswer = false;
    guards.submit(List.of(LONG), outcomes::addAll);
    guards.submit(List.of(PLAIN), outcomes::addAll);
    pass(30);
    guards.submit(List.of(LONG, PLAIN), outcomes::addAll);
    pass(1);
    assertThat(outcomes.stream().map(Verdicts.NEEDED::equals))
        .containsExactly(true, false, true, false);
  }

  @Test
  void viewsMayTakeAnyTimeToStartWhileTheirCommitKeepsComing() {
    ask();
    for (int i = 0; i < 6; i++) {
      pass(10_000);
      guards.submit(List.of(LONG), outcomes::addAll);
    }
    pass(1);
    assertThat(outcomes).hasSize(6).containsOnly(Verdicts.NEEDED);
    assertThat(closings).isZero();

    isReady = true;
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(1);
    assertThat(outcomes.getLast()).isInstanceOf(Committed.class);
  }

  @Test
  void viewsEndOnceTheirCommitStaysAway() {
    ask();
    pass(15_100);
    assertThat(openViews).isZero();
  }

  @Test
  void cheapViewsThatABusyMachineHoldsUpDoNotRefuseTheCommit() {
    viewsAnswer = false;
    assertThat(sendUntilDecided()).isEqualTo(Verdicts.NEEDED);

    viewsAnswer = true;
    pass(1100);
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(1);
    assertThat(outcomes.getLast()).isInstanceOf(Committed.class);
  }

  @Test
  void commitsThatWereGivenUpMakeRoomForAnother() {
    for (int i = 0; i < 100; i++) {
      Guard other = new Guard.Some(new Member("UNWIND range(1, 100000) AS i RETURN i + " + i));
      guards.submit(List.of(CommitCodec.encode(new Commit(List.of(other), List.of()))), _ -> {});
    }
    pass(600);
    ask();
    isReady = true;
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(1);
    assertThat(outcomes).singleElement().isInstanceOf(Committed.class);
  }

  @Test
  void aGuardThatReadsTheClockIsJudgedAtTheCommitsOwnTime() {
    readClock = true;
    viewsMillis = 10;
    ask();
    isReady = true;
    pass(2000);
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(20);
    Committed done = (Committed) outcomes.getFirst();
    assertThat(done.timeMillis())
        .isEqualTo(graph.pin(done.revision() - 1).timeMillis())
        .isGreaterThan(2000);
  }

  @Test
  void theLogIgnoresVerdictsOfAnotherTime() {
    graph.apply(5, List.of(PLAIN));
    byte[] judged = new Verdicts(1, Collections.singletonList(null), true).addTo(LONG);
    assertThat(graph.apply(6, List.of(judged)).outcomes()).containsExactly(Verdicts.NEEDED);
  }

  @Test
  void viewsThatAreSlowToFollowGetLongerEachTime() {
    viewsMillis = 300;
    assertThat(sendUntilDecided()).isInstanceOf(Committed.class);
  }

  @Test
  void costlyViewsThatNeverCatchUpRefuseTheCommit() {
    stepsToFollow = 5_000_000;
    viewsAnswer = false;
    assertThat(((Failure) sendUntilDecided()).code()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
  }

  private Outcome sendUntilDecided() {
    ask();
    isReady = true;
    for (int i = 0; i < 20 && (i == 0 || outcomes.getLast().equals(Verdicts.NEEDED)); i++) {
      guards.submit(List.of(LONG), outcomes::addAll);
      pass(1100);
    }
    return outcomes.getLast();
  }

  /** The first attempt, which opens the views. */
  private void ask() {
    guards.submit(List.of(LONG), outcomes::addAll);
    pass(1);
    assertThat(outcomes).containsExactly(Verdicts.NEEDED);
    assertThat(openViews).isOne();
    outcomes.clear();
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i++, nowNanos += MILLISECONDS.toNanos(1)) {
      while (!entries.isEmpty() || (!timers.isEmpty() && timers.peek().dueNanos() <= nowNanos)) {
        (entries.isEmpty() ? timers.remove().task() : entries.remove()).run();
      }
    }
  }

  private WeakReference<byte[]> submitWeakly(byte[] commit) {
    guards.submit(List.of(commit), outcomes::addAll);
    return new WeakReference<>(commit);
  }

  @Override
  public void submit(List<byte[]> commits, Consumer<List<Outcome>> done) {
    long timeMillis =
        Verdicts.readClockIn(commits.getFirst()) ? graph.head().timeMillis() : nowNanos / 1_000_000;
    entries.add(() -> done.accept(graph.apply(timeMillis, commits).outcomes()));
  }

  @Override
  public long appliedRevision() {
    return graph.revision();
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, task));
  }

  @Override
  public GuardViews openViews(byte[] commit) {
    openViews = 1;
    var views =
        (GuardViews)
            Proxy.newProxyInstance(
                GuardViews.class.getClassLoader(),
                new Class<?>[] {GuardViews.class},
                (_, method, arguments) -> method.invoke(this, arguments));
    lastViews = new WeakReference<>(views);
    return views;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public long stepsToFollow() {
    return stepsToFollow;
  }

  @Override
  public boolean readClock() {
    return readClock;
  }

  @Override
  public @Nullable Failure failure() {
    return failure;
  }

  @Override
  public void verdictsAt(long revision, Consumer<Verdicts> answer) {
    if (viewsAnswer) {
      Verdicts verdicts = new Verdicts(revision, Collections.singletonList(null), readClock);
      schedule(MILLISECONDS.toNanos(viewsMillis), () -> answer.accept(verdicts));
    }
  }

  @Override
  public void close() {
    openViews = 0;
    closings++;
  }
}

package dev.abreast.replication.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader where its history ends, on behalf of fresh reads and of this node's own lag, and
 * checks that this node's history passes through each answer.
 *
 * <p>A read may use only a request sent after it arrived. An answer therefore serves the reads of
 * its own request and of all earlier ones, so a lost request needs no repair but the next. Lag is
 * the age of the newest request whose answer has been checked and applied, which takes no clock but
 * our own. So a node with another history is never ready, live or fresh, whatever its revision.
 */
final class FreshnessCheck {
  private static final long NEVER = NodeStatus.UNKNOWN_LAG_MILLIS * Timing.MILLISECOND;
  private static final long URGENT_GAP = 500 * Timing.MICROSECOND;

  /** However large its subtree, a node asks for lag's sake at most 40 times a second. */
  private static final long PROBE_GAP = 25 * Timing.MILLISECOND;

  /** Past this many, a node that is far behind reads as further behind than it is. */
  private static final int MAX_MARKS = 1 << 14;

  /** Hears the leader's answer, or null if none came in time. */
  interface Asker extends Consumer<@Nullable Confirmation> {}

  private record Request(
      long id, long sentNanos, long heldRevision, boolean urgent, List<Asker> askers) {}

  private record Mark(long sentNanos, Confirmation leader, boolean corroborates) {}

  private final Environment environment;
  private final FeedHost host;
  private final BlockRing ring;
  private final RateLimitedAction pacer;
  private final ArrayDeque<Request> open = new ArrayDeque<>();

  /** Answers that the ring has yet to reach, and then those that the graph has yet to. */
  private final ArrayDeque<Mark> unchecked = new ArrayDeque<>();

  private final ArrayDeque<Mark> unapplied = new ArrayDeque<>();
  private List<Asker> unasked = new ArrayList<>();
  private boolean unaskedUrgent;
  private @Nullable Upstream upstream;
  private long nextId;
  private long askers;
  private long checkedRevision = -1;
  private boolean corroborated;
  private @Nullable Long differsSinceNanos;
  private long differingNanos;
  private volatile @Nullable String distrust;
  private volatile @Nullable Mark newest;
  private volatile long confirmedNanos;
  private volatile long heardNanos;
  private volatile long appliedNanos;
  private volatile boolean keptUp;

  FreshnessCheck(Environment environment, FeedHost host, BlockRing ring) {
    this.environment = environment;
    this.host = host;
    this.ring = ring;
    pacer = new RateLimitedAction(environment, this::send);
    confirmedNanos = environment.nanoTime() - NEVER;
    heardNanos = confirmedNanos;
    appliedNanos = confirmedNanos;
  }

  /** Answers with a revision no older than any committed before now. It is not checked yet. */
  void ask(boolean urgent, Asker asker) {
    unasked.add(asker);
    unaskedUrgent |= urgent;
    askers++;
    pacer.request(urgent ? URGENT_GAP : PROBE_GAP);
  }

  void use(@Nullable Upstream next) {
    upstream = next;
    if (next != null) {
      unaskedUrgent |= open.stream().anyMatch(Request::urgent);
      pacer.runNow();
    }
  }

  /**
   * Takes the answer to a request.
   *
   * @param corroborates whether any voter but this node stands behind it
   */
  void onConfirmed(long id, Confirmation leader, boolean corroborates) {
    while (!open.isEmpty() && open.getFirst().id() <= id) {
      Request request = open.remove();
      if (request.id() == id) {
        mark(request, new Mark(request.sentNanos(), leader, corroborates));
      }
      answer(request, leader);
    }
  }

  /** The leader has its majority, and can't answer until it has applied a slow commit. */
  void onLeaderBusy() {
    heardNanos = environment.nanoTime();
  }

  void onTick() {
    failRequests(Timing.LOST);
    if (pacer.nanosSinceRun() >= Timing.PULSE) {
      pacer.runNow();
    }
    check();
  }

  /** Compares what the ring has reached, and lets the lag fall if the graph has moved on. */
  void check() {
    while (!unchecked.isEmpty()
        && unchecked.getFirst().leader().revision() <= ring.head().revision()) {
      compare(unchecked.remove());
    }
    while (!unapplied.isEmpty()
        && unapplied.getFirst().leader().revision() <= host.appliedRevision()) {
      appliedNanos = unapplied.remove().sentNanos();
      if (lagNanos() + Timing.PULSE + Timing.TICK < Timing.BEHIND) {
        keptUp = true;
      }
    }
  }

  /** The graph is another one now, of which nothing is known. */
  void reset() {
    forgetChecks();
    unchecked.clear();
    differsSinceNanos = null;
    differingNanos = 0;
    List<Request> asked = List.copyOf(open);
    open.clear();
    for (Request old : asked) {
      unasked.addAll(old.askers());
    }
  }

  /**
   * The graph may not be the cluster's. It serves nobody until it passes through another answer.
   */
  void distrust(String why) {
    distrust = why;
    forgetChecks();
  }

  /** Why the graph may not be the cluster's, or null. Any thread may ask. */
  @Nullable String distrust() {
    return distrust;
  }

  void stop() {
    upstream = null;
    send();
    failRequests(0);
  }

  /** The history is known to be the leader's up to this revision, or it is -1. */
  long checkedRevision() {
    return checkedRevision;
  }

  /** Whether another voter has been found to share this history, since the graph was loaded. */
  boolean isCorroborated() {
    return corroborated;
  }

  /** For how long the leader has gone on giving answers that this history does not pass through. */
  long differingNanos() {
    return differingNanos;
  }

  /** Any thread may ask. */
  long lagNanos() {
    return environment.nanoTime() - appliedNanos;
  }

  /** How long ago it asked for the oldest answer that the graph has yet to reach, or 0. */
  long backlogNanos() {
    Mark oldest = unapplied.isEmpty() ? unchecked.peek() : unapplied.peek();
    return oldest == null ? 0 : environment.nanoTime() - oldest.sentNanos();
  }

  /** The leader read its clock after the request was sent, and before now. Any thread may ask. */
  long clockMillis(long ownMillis) {
    Mark last = newest;
    if (last == null) {
      return ownMillis;
    }
    long readMillis = last.leader().clockMillis();
    long sinceMillis = (environment.nanoTime() - last.sentNanos()) / Timing.MILLISECOND;
    return Math.clamp(ownMillis, readMillis, readMillis + Math.max(0, sinceMillis));
  }

  /** How long the leader has not answered. Any thread may ask. */
  long unansweredNanos() {
    return environment.nanoTime() - confirmedNanos;
  }

  /** How long a leader of this history has not been heard from. Any thread may ask. */
  long silenceNanos() {
    return distrust != null
        ? NEVER
        : Math.min(unansweredNanos(), environment.nanoTime() - heardNanos);
  }

  /** Whether the graph has reached a confirmed revision since it was loaded. Any thread may ask. */
  boolean hasCaughtUp() {
    return lagNanos() < NEVER;
  }

  /**
   * Whether the graph has, since it was loaded, come so near the leader's that it would not be a
   * second late by the next answer. Any thread may ask.
   */
  boolean hasKeptUp() {
    return keptUp;
  }

  long pendingReads() {
    return askers;
  }

  private void send() {
    Request request =
        new Request(
            ++nextId, environment.nanoTime(), ring.head().revision(), unaskedUrgent, unasked);
    open.add(request);
    unasked = new ArrayList<>();
    unaskedUrgent = false;
    if (upstream != null) {
      upstream.confirm(request.id(), request.urgent());
    }
  }

  private void mark(Request request, Mark mark) {
    long revision = mark.leader().revision();
    confirmedNanos = request.sentNanos();
    newest = mark;
    while (!unchecked.isEmpty() && unchecked.getLast().leader().revision() >= revision) {
      unchecked.removeLast();
    }
    if (revision < request.heldRevision()) {
      unchecked.clear();
      differ(mark);
    } else {
      addBounded(unchecked, mark);
      check();
    }
  }

  private void compare(Mark mark) {
    Confirmation leader = mark.leader();

    if (!ring.reaches(leader.revision())) {
      return; // A later answer will do as well.
    }
    if (!ring.passesThrough(leader.revision(), leader.digest())) {
      differ(mark);
      return;
    }
    distrust = null;
    differsSinceNanos = null;
    differingNanos = 0;
    checkedRevision = leader.revision();
    corroborated |= mark.corroborates();
    if (leader.epoch() > host.epoch()) {
      host.raiseEpoch(leader.epoch());
    }
    addBounded(unapplied, mark);
  }

  private void differ(Mark mark) {
    if (differsSinceNanos == null) {
      differsSinceNanos = environment.nanoTime();
    }
    differingNanos = mark.sentNanos() - differsSinceNanos;
    distrust("This node's graph differs from the leader's at revision " + mark.leader().revision());
  }

  private void forgetChecks() {
    appliedNanos = environment.nanoTime() - NEVER;
    keptUp = false;
    unapplied.clear();
    checkedRevision = -1;
    corroborated = false;
  }

  private static void addBounded(ArrayDeque<Mark> marks, Mark mark) {
    if (marks.size() == MAX_MARKS) {
      marks.removeLast();
    }
    marks.add(mark);
  }

  private void failRequests(long ageNanos) {
    long now = environment.nanoTime();
    // An asker may ask again, and so open a request that is no older than the limit.
    for (int left = open.size();
        left > 0 && now - open.getFirst().sentNanos() >= ageNanos;
        left--) {
      answer(open.remove(), null);
    }
  }

  private void answer(Request request, @Nullable Confirmation leader) {
    askers -= request.askers().size();
    request.askers().forEach(asker -> asker.accept(leader));
  }
}

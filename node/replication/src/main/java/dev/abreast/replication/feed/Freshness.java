package dev.abreast.replication.feed;

import dev.abreast.model.BrokenInvariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader for its revision, on behalf of fresh reads and of this node's own lag.
 *
 * <p>A read may use only a request sent after it arrived. An answer therefore serves the reads of
 * its own request and of all earlier ones, so a lost request needs no repair but the next. Lag is
 * the age of the newest request whose revision has been applied, which takes no clock but our own.
 */
final class Freshness {
  /** Told to a read that no leader answered. */
  static final long UNCONFIRMED = -1;

  private static final long NEVER = 365 * 86_400_000L * Timing.MILLISECOND;
  private static final long URGENT_GAP = 500 * Timing.MICROSECOND;

  /** However large its subtree, a node asks for lag's sake at most 40 times a second. */
  private static final long PROBE_GAP = 25 * Timing.MILLISECOND;

  /** Past this many, a node that is far behind reads as further behind than it is. */
  private static final int MAX_MARKS = 1 << 14;

  private record Request(
      long id, long sentNanos, long heldRevision, boolean urgent, List<LongConsumer> readers) {}

  private record Mark(long sentNanos, long revision) {}

  private final Environment environment;
  private final Host host;
  private final BlockRing ring;
  private final Pacer pacer;
  private final ArrayDeque<Request> open = new ArrayDeque<>();
  private final ArrayDeque<Mark> unapplied = new ArrayDeque<>();
  private List<LongConsumer> unasked = new ArrayList<>();
  private boolean unaskedUrgent;
  private @Nullable Upstream upstream;
  private long nextId;
  private long readers;
  private volatile long confirmedNanos;
  private volatile long appliedNanos;

  Freshness(Environment environment, Host host, BlockRing ring) {
    this.environment = environment;
    this.host = host;
    this.ring = ring;
    pacer = new Pacer(environment, this::send);
    confirmedNanos = environment.nanoTime() - NEVER;
    appliedNanos = confirmedNanos;
  }

  /** Answers with a revision no older than any committed before now, or {@link #UNCONFIRMED}. */
  void ask(boolean urgent, LongConsumer reader) {
    unasked.add(reader);
    unaskedUrgent |= urgent;
    readers++;
    pacer.request(urgent ? URGENT_GAP : PROBE_GAP);
  }

  void use(@Nullable Upstream next) {
    upstream = next;
    if (next != null) {
      unaskedUrgent |= open.stream().anyMatch(Request::urgent);
      pacer.runNow();
    }
  }

  void onConfirmed(long id, long revision) {
    while (!open.isEmpty() && open.getFirst().id() <= id) {
      Request request = open.remove();
      if (request.id() == id) {
        mark(request, revision);
      }
      answer(request, revision);
    }
  }

  void onTick() {
    failRequests(Timing.LOST);
    if (pacer.nanosSinceRun() >= Timing.PULSE) {
      pacer.runNow();
    }
    checkApplied();
  }

  /** Lets the lag fall if the graph has moved on. */
  void checkApplied() {
    while (!unapplied.isEmpty() && unapplied.getFirst().revision() <= host.appliedRevision()) {
      appliedNanos = unapplied.remove().sentNanos();
    }
  }

  /** The graph is another one now, of which nothing is known. */
  void reset() {
    appliedNanos = environment.nanoTime() - NEVER;
    unapplied.clear();
    List<Request> asked = List.copyOf(open);
    open.clear();
    for (Request old : asked) {
      unasked.addAll(old.readers());
    }
  }

  void stop() {
    upstream = null;
    send();
    failRequests(0);
  }

  /** Any thread may ask. */
  long lagNanos() {
    return environment.nanoTime() - appliedNanos;
  }

  /** How long the leader has not been heard from. Any thread may ask. */
  long silenceNanos() {
    return environment.nanoTime() - confirmedNanos;
  }

  /** Whether the graph has reached a confirmed revision since it was loaded. Any thread may ask. */
  boolean hasCaughtUp() {
    return lagNanos() < NEVER;
  }

  long pendingReads() {
    return readers;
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

  private void mark(Request request, long revision) {
    if (revision < request.heldRevision()) {
      throw new BrokenInvariant(
          "this node holds revision %d, but the leader's history ends at %d"
              .formatted(request.heldRevision(), revision));
    }
    confirmedNanos = request.sentNanos();
    if (unapplied.size() == MAX_MARKS) {
      unapplied.removeLast();
    }
    unapplied.add(new Mark(request.sentNanos(), revision));
    checkApplied();
  }

  private void failRequests(long ageNanos) {
    long now = environment.nanoTime();
    while (!open.isEmpty() && now - open.getFirst().sentNanos() >= ageNanos) {
      answer(open.remove(), UNCONFIRMED);
    }
  }

  private void answer(Request request, long revision) {
    readers -= request.readers().size();
    request.readers().forEach(reader -> reader.accept(revision));
  }
}

package dev.abreast.replication.feed;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.replication.peer.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries commits toward the leader, this node's and its children's, and their outcomes back.
 *
 * <p>A commit is either queued or in flight. One that fails while queued never left, so it gets
 * {@code unavailable}; one that fails in flight gets {@code unknown_outcome}. None is sent twice.
 * All flights use one route, and a new route waits until they have landed or been given up, so no
 * commit overtakes another that goes on to succeed.
 */
final class Forwarder {
  /**
   * Past this or {@link #maxPendingBytes}, queued and in flight together, commits get {@code
   * overloaded}.
   */
  static final int MAX_PENDING_COMMITS = 1 << 16;

  /** Commits that are not large always have this much room, whatever large ones have taken. */
  private static final long RESERVED_BYTES = 4L << 20;

  /** A flight stays whole in one log entry, and consoles see nothing of an entry until its end. */
  private static final long FLIGHT_BYTES = 128 << 10;

  private static final long FLIGHT_GAP = 250 * Timing.MICROSECOND;
  private static final long QUEUE_TIMEOUT = 2_500 * Timing.MILLISECOND;
  static final long FLIGHT_TIMEOUT = 10_000 * Timing.MILLISECOND;

  /** Still within the minute for which a commit that is sent again gets its first outcome. */
  private static final long BUSY_FLIGHT_TIMEOUT = 45_000 * Timing.MILLISECOND;

  /** With no route for longer than an election takes, the writers may do better at another node. */
  private static final long STRANDED = 1_200 * Timing.MILLISECOND;

  /** Not zero, or writers would send their commits round and round while no node has a leader. */
  private static final long STRANDED_TIMEOUT = 300 * Timing.MILLISECOND;

  private static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "too many commits are waiting for the leader")
          .retryAfter(100);
  private static final Failure NO_LEADER =
      new Failure(ErrorCode.UNAVAILABLE, "this node cannot reach a leader; nothing was applied")
          .retryAfter(100);
  private static final Failure JUST_WOKEN =
      new Failure(
              ErrorCode.UNAVAILABLE,
              "this node has been paused for over an hour, and takes no commits for a few seconds")
          .retryAfter(500);
  private static final Failure UNKNOWN =
      new Failure(
          ErrorCode.UNKNOWN_OUTCOME,
          "the way to the leader failed after the commit was sent; send it again with the same"
              + " writer and seq");

  private record Batch(
      List<byte[]> commits,
      long bytes,
      boolean isLarge,
      long arrivedNanos,
      Consumer<List<Outcome>> answer) {}

  private static final class Flight {
    final List<Batch> batches = new ArrayList<>();
    final long sentNanos;
    long bytes;
    boolean isInLink = true;
    boolean isGivenUp;

    Flight(long sentNanos) {
      this.sentNanos = sentNanos;
    }
  }

  private final Environment environment;
  private final long maxPendingBytes;
  private final RateLimitedAction pacer;
  private final LongPause pause;
  private final ArrayDeque<Batch> queue = new ArrayDeque<>();
  private final LinkedHashMap<Long, Flight> flights = new LinkedHashMap<>();
  private final Map<Child, Long> arriving = new LinkedHashMap<>();
  private @Nullable Upstream upstream;
  private @Nullable Upstream routeOfFlights;
  private long routeChangedNanos;
  private long nextId;
  private long pendingCommits;
  private long pendingBytes;
  private long pendingSmallBytes;

  /** Of the flights that have been given up, and that a link still holds. */
  private long abandonedBytes;

  private long refused;
  private long unknown;

  Forwarder(Environment environment, long maxPendingBytes) {
    pause = new LongPause(environment);
    this.maxPendingBytes = maxPendingBytes;
    this.environment = environment;
    pacer = new RateLimitedAction(environment, this::flush);
    routeChangedNanos = environment.nanoTime();
  }

  /**
   * Makes room for long commits that a child has begun to send, if there is any. Only other long
   * ones have to leave that free, since the child may stall. One that needs the room takes it from
   * a child that is too slow to get an outcome anyway.
   */
  boolean reserve(Child sender, long bytes) {
    boolean fits = makeRoomFor(bytes, true);
    if (fits) {
      arriving.put(sender, bytes);
    }
    return fits;
  }

  /** They have arrived, or never will. */
  void release(Child sender) {
    arriving.remove(sender);
  }

  private boolean makeRoomFor(long bytes, boolean isLarge) {
    if (pendingCommits >= MAX_PENDING_COMMITS) {
      return false;
    }
    if (pendingBytes() >= maxPendingBytes) {
      return !isLarge && pendingSmallBytes + abandonedBytes < RESERVED_BYTES;
    }
    if (bytes < Link.LONG_MESSAGE_BYTES) {
      return true;
    }
    for (Child sender : List.copyOf(arriving.keySet())) {
      if (!hasUnreservedRoom() && sender.isArrivingTooSlowly()) {
        sender.connection().close("its long commit came too slowly, and another needed the room");
      }
    }
    return hasUnreservedRoom();
  }

  private boolean hasUnreservedRoom() {
    return arriving.values().stream().reduce(pendingBytes(), Long::sum) < maxPendingBytes;
  }

  List<Outcome> refuse(int commits) {
    refused += commits;
    return Collections.nCopies(commits, OVERLOADED);
  }

  void submit(List<byte[]> commits, Consumer<List<Outcome>> answer) {
    long bytes = 0;
    boolean isLarge = false;
    for (byte[] commit : commits) {
      isLarge |= Feed.isLarge(commit);
      bytes += commit.length;
    }
    if (!makeRoomFor(bytes, isLarge)) {
      answer.accept(refuse(commits.size()));
      return;
    }
    pendingCommits += commits.size();
    pendingBytes += bytes;
    pendingSmallBytes += isLarge ? 0 : bytes;
    queue.add(new Batch(commits, bytes, isLarge, environment.nanoTime(), answer));
    // Raft batches by itself, and a call to it costs no packet.
    pacer.request(upstream instanceof Parent ? FLIGHT_GAP : 0);
  }

  /** Sets where commits go next; with null, they wait. */
  void use(@Nullable Upstream next) {
    upstream = next;
    routeChangedNanos = environment.nanoTime();
    flush();
  }

  void onOutcomes(long id, List<Outcome> outcomes) {
    Flight flight = flights.remove(id);
    if (flight == null) {
      return;
    }
    int from = 0;
    for (Batch batch : flight.batches) {
      int to = from + batch.commits().size();
      finish(batch, outcomes.subList(from, to));
      from = to;
    }
    if (flights.isEmpty() && !Objects.equals(routeOfFlights, upstream)) {
      flush();
    }
  }

  /** Gives up on whatever is in flight on this route. */
  void abandon(Upstream route) {
    if (route.equals(routeOfFlights)) {
      giveUpFlights(0);
    }
  }

  void onTick(boolean leaderBusy) {
    pause.onTick();
    boolean stranded = upstream == null && environment.nanoTime() - routeChangedNanos >= STRANDED;
    // While the route itself is alive, the leader may only be busy, such as with these commits.
    long timeout = leaderBusy ? BUSY_FLIGHT_TIMEOUT : FLIGHT_TIMEOUT;
    giveUpFlights(stranded ? 0 : timeout);
    refuseQueued(stranded ? STRANDED_TIMEOUT : QUEUE_TIMEOUT, NO_LEADER);
  }

  /** Answers everything, for good. */
  void stop() {
    upstream = null;
    giveUpFlights(0);
    refuseQueued(0, NO_LEADER);
  }

  long pendingCommits() {
    return pendingCommits;
  }

  long pendingBytes() {
    return pendingBytes + abandonedBytes;
  }

  long refused() {
    return refused;
  }

  long unknown() {
    return unknown;
  }

  private void flush() {
    if (pause.hasJustEnded()) {
      refuseQueued(0, JUST_WOKEN);
    }
    while (upstream != null
        && !queue.isEmpty()
        && (flights.isEmpty() || upstream.equals(routeOfFlights))) {
      Flight flight = new Flight(environment.nanoTime());
      List<byte[]> commits = new ArrayList<>();
      // A flight is refused as a whole, so large commits travel alone.
      boolean isLarge = queue.element().isLarge();
      do {
        Batch batch = queue.remove();
        flight.batches.add(batch);
        flight.bytes += batch.bytes();
        commits.addAll(batch.commits());
      } while (!isLarge
          && flight.bytes < FLIGHT_BYTES
          && commits.size() < Feed.COMMITS_AT_ONCE
          && !queue.isEmpty()
          && !queue.element().isLarge());
      routeOfFlights = upstream;
      flights.put(++nextId, flight);
      upstream.forward(nextId, commits, () -> onGone(flight));
    }
  }

  private void onGone(Flight flight) {
    flight.isInLink = false;
    abandonedBytes -= flight.isGivenUp ? flight.bytes : 0;
  }

  private void giveUpFlights(long ageNanos) {
    long now = environment.nanoTime();
    while (!flights.isEmpty() && now - flights.firstEntry().getValue().sentNanos >= ageNanos) {
      Flight flight = flights.pollFirstEntry().getValue();
      flight.isGivenUp = true;
      abandonedBytes += flight.isInLink ? flight.bytes : 0;
      for (Batch batch : flight.batches) {
        unknown += batch.commits().size();
        finish(batch, Collections.nCopies(batch.commits().size(), UNKNOWN));
      }
      flight.batches.clear();
    }
    flush();
  }

  private void refuseQueued(long ageNanos, Failure refusal) {
    long now = environment.nanoTime();
    while (!queue.isEmpty() && now - queue.getFirst().arrivedNanos() >= ageNanos) {
      Batch batch = queue.remove();
      refused += batch.commits().size();
      finish(batch, Collections.nCopies(batch.commits().size(), refusal));
    }
  }

  static List<Outcome> unavailable(int commits) {
    return Collections.nCopies(commits, NO_LEADER);
  }

  private void finish(Batch batch, List<Outcome> outcomes) {
    pendingCommits -= batch.commits().size();
    pendingBytes -= batch.bytes();
    pendingSmallBytes -= batch.isLarge() ? 0 : batch.bytes();
    batch.answer().accept(outcomes);
  }
}

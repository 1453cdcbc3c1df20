package dev.abreast.bench.commits;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.net.Link;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Pipelines commits on one connection, and sends each again under the same retry key until it has
 * an outcome. Its caller bounds how many wait.
 */
final class Writer implements Link.Owner {
  private static final int MOST_IN_FLIGHT = 16_384;
  private static final int LEAST_IN_FLIGHT = 256;
  private static final long LEAST_PAUSE_MILLIS = 10;

  /** A node that refuses for longer than an election takes is left for another. */
  private static final long TIMEOUT_NANOS = 1500 * Clock.NANOS_PER_MILLI;

  /** A commit, and what its sender wants back with the outcome. */
  record Job(long number, long dueNanos, CommitLine line) {}

  /** Called on the writer's thread. */
  interface Listener {
    /** Called once for each job, with no transient failure unless it {@link #shedsExcess}. */
    void onOutcome(Job job, Outcome outcome, long nanos);

    /** Whether {@code overloaded} is an outcome, if no earlier attempt may have applied. */
    default boolean shedsExcess() {
      return false;
    }

    void onDropped(long nanos, String reason);

    /** The node sent something that belongs to no job and that retrying cannot cure. */
    void onFault(Failure failure);
  }

  private record Numbered(long seq, Job job, boolean isRetry) {
    Numbered again() {
      return new Numbered(seq, job, true);
    }
  }

  private final String name = "bench-" + UUID.randomUUID().toString().substring(0, 13);
  private final LinkOwner linkOwner;
  private final Link link;
  private final boolean keepsOrder;
  private final Listener listener;
  private final Queue<Numbered> fresh = new ArrayDeque<>();
  private final Queue<Numbered> retries =
      new PriorityQueue<>(Comparator.comparingLong(Numbered::seq));
  private final Long2ObjectMap<Numbered> inFlight = new Long2ObjectOpenHashMap<>();
  private long nextSeq = 1;

  /** It halves at each pause for an overload, and grows by one with each outcome. */
  private int mostInFlight = MOST_IN_FLIGHT;

  private boolean paused;
  private long refusedSinceNanos;
  private volatile boolean up;

  /**
   * Starts to connect.
   *
   * @param keepsOrder whether a retry first waits for every other answer, so that as few commits as
   *     possible overtake it
   */
  Writer(LinkOwner linkOwner, int number, boolean keepsOrder, Listener listener) {
    this.linkOwner = linkOwner;
    this.keepsOrder = keepsOrder;
    this.listener = listener;
    link = new Link(linkOwner, number, false, this);
    linkOwner.thread().execute(link::open);
  }

  /** Any thread may call it. */
  void submit(List<Job> jobs) {
    linkOwner
        .thread()
        .execute(() -> {
          jobs.forEach(job -> fresh.add(new Numbered(nextSeq++, job, false)));
          pump();
        });
  }

  /** Any thread may call it. */
  boolean isUp() {
    return up;
  }

  /** Any thread may call it. */
  void close() {
    linkOwner.thread().execute(link::close);
  }

  @Override
  public void onUp() {
    up = true;
    refusedSinceNanos = 0;
    pump();
  }

  @Override
  public void onDown(long nanos) {
    up = false;
    inFlight.values().forEach(sent -> retries.add(sent.again()));
    inFlight.clear();
    listener.onDropped(nanos, link.lastProblem());
  }

  @Override
  public void onViolation(String problem) {
    listener.onFault(new Failure(ErrorCode.BAD_REQUEST, problem));
  }

  @Override
  public void onResponse(Response response, int bytes, long readNanos) {
    if (response instanceof Response.Committed committed) {
      finish(
          committed.id(), new Committed(committed.revision(), committed.timeMillis()), readNanos);
    } else if (response instanceof Response.Refused refused) {
      if (refused.failure().code().isTransient() && !isShed(refused)) {
        retry(refused.id(), refused.failure(), readNanos);
      } else if (refused.id() == Protocol.NO_ID) {
        listener.onFault(refused.failure());
      } else {
        finish(refused.id(), refused.failure(), readNanos);
      }
    }
  }

  private boolean isShed(Response.Refused refused) {
    Numbered sent = inFlight.get(refused.id());
    return refused.failure().code() == ErrorCode.OVERLOADED
        && listener.shedsExcess()
        && sent != null
        && !sent.isRetry;
  }

  private void finish(long seq, Outcome outcome, long nanos) {
    Numbered answered = inFlight.remove(seq);
    if (answered == null) {
      onViolation("a node answered commit " + seq + ", which was not waiting for an answer");
      return;
    }
    refusedSinceNanos = 0;
    listener.onOutcome(answered.job, outcome, nanos);
    mostInFlight = Math.min(MOST_IN_FLIGHT, mostInFlight + 1);
    if (inFlight.size() <= mostInFlight * 3 / 4 && !(retries.isEmpty() && fresh.isEmpty())) {
      pump();
    }
  }

  private void retry(long seq, Failure failure, long nanos) {
    Numbered refused = inFlight.remove(seq);
    if (refused != null) {
      retries.add(refused.again());
    }
    if (refusedSinceNanos == 0) {
      refusedSinceNanos = nanos;
    }
    if (failure.code() != ErrorCode.OVERLOADED && nanos - refusedSinceNanos > TIMEOUT_NANOS) {
      link.leave(failure.message());
    } else if (!paused) {
      paused = true;
      if (failure.code() == ErrorCode.OVERLOADED) {
        mostInFlight = Math.max(LEAST_IN_FLIGHT, mostInFlight / 2);
      }
      long pause = Math.max(LEAST_PAUSE_MILLIS, failure.retryAfterMillis());
      var _ = linkOwner.thread().schedule(this::resume, pause, TimeUnit.MILLISECONDS);
    }
  }

  private void resume() {
    paused = false;
    pump();
  }

  private void pump() {
    if (paused || !link.isUp() || (keepsOrder && !retries.isEmpty() && !inFlight.isEmpty())) {
      return;
    }
    while (inFlight.size() < mostInFlight && !(retries.isEmpty() && fresh.isEmpty())) {
      Numbered next = retries.isEmpty() ? fresh.remove() : retries.remove();
      inFlight.put(next.seq, next);
      link.write(next.job.line.request(name, next.seq));
    }
    link.flush();
  }
}

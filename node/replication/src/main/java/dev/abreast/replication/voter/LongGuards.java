package dev.abreast.replication.voter;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the guards that are too long to run in the log. When the log asks for {@link Verdicts},
 * this opens views of the commit's guards. When the commit comes again and they are ready, it holds
 * later commits back until all earlier ones have been applied, reads the views at that revision,
 * and sends the commit on with their verdicts. So a long guard costs the log about one round trip,
 * whatever its query, and no write can slip in between. A guard that reads the clock costs two: an
 * empty commit first brings the views to the present, and the commit then takes that one's time.
 *
 * <p>Views may take any time to start, since their own limits are in steps and memory. So a busy
 * machine delays a commit, and doesn't refuse it.
 *
 * <p>Nothing here bears on safety: the log ignores verdicts from any revision but its newest. Any
 * thread may call it.
 */
final class LongGuards {
  private static final int MOST_OPEN = 64;

  /** A client that was refused may take this long to come again. */
  private static final long OPEN_NANOS = SECONDS.toNanos(15);

  /** But when places or memory are short, views go once their commit has stayed away this long. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(500);

  /** A hold ends after this long, and sooner if the views are slow. */
  private static final long HOLD_NANOS = SECONDS.toNanos(1);

  /** It doubles each time that a commit's views miss it. */
  private static final long VIEW_WAIT_NANOS = MILLISECONDS.toNanos(25);

  /** Views that miss every hold with fewer steps than this lack only the machine's time. */
  private static final long MANY_STEPS = 1_000_000;

  private static final Failure NO_VIEWS =
      new Failure(
          ErrorCode.TOO_EXPENSIVE,
          "the guards of this commit take too many steps; start each pattern from an id or a selective property");

  private static final Failure TOO_SLOW =
      new Failure(
          ErrorCode.TOO_EXPENSIVE,
          "the guards of this commit take more than 1 s to follow a change; start each pattern from an id or a selective property");

  /** What it needs of the voter. */
  interface Log {
    void submit(List<byte[]> commits, Consumer<List<Outcome>> done);

    long appliedRevision();

    long nanoTime();

    /** Runs a task later, and never inside the call. */
    void schedule(long delayNanos, Runnable task);

    /** Null if this node keeps no views. */
    @Nullable GuardViews openViews(byte[] commit);
  }

  /**
   * @param serial names it to timers, which outlast it and so must not keep its views
   * @param askedNanos when its commit last came
   * @param waitNanos how long the next hold waits for the views
   */
  private record Open(
      long serial, @Nullable GuardViews views, AtomicLong askedNanos, AtomicLong waitNanos) {}

  private record Submission(List<byte[]> commits, Consumer<List<Outcome>> done) {}

  /** One commit that waits for its verdicts, ahead of all in {@link #waiting}. */
  private static final class Hold {
    final Submission alone;
    final GuardViews views;
    final AtomicLong waitNanos;
    final long sinceNanos;
    boolean hasBegun;
    boolean hasAsked;

    Hold(Submission alone, Open known, long sinceNanos) {
      this.alone = alone;
      this.views = requireNonNull(known.views());
      this.waitNanos = known.waitNanos();
      this.sinceNanos = sinceNanos;
    }
  }

  private final Log log;
  private final Map<ByteBuffer, Open> open = new HashMap<>();
  private final Deque<Submission> waiting = new ArrayDeque<>();
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile @Nullable Hold hold;

  /** Each hold is followed by as long without one, so other commits keep flowing. */
  private long nextHoldNanos;

  private long opened;

  LongGuards(Log log) {
    this.log = log;
    nextHoldNanos = log.nanoTime();
  }

  /** As {@link Voter#submit}. */
  synchronized void submit(List<byte[]> commits, Consumer<List<Outcome>> done) {
    waiting.add(new Submission(commits, done));
    drain();
  }

  private void drain() {
    while (hold == null && !waiting.isEmpty()) {
      Submission next = waiting.remove();
      int index = open.isEmpty() ? -1 : firstDecidable(next.commits());
      if (index < 0) {
        pass(next.commits(), next.done());
      } else if (next.commits().size() > 1) {
        split(next, Math.max(index, 1));
      } else {
        decide(next);
      }
    }
  }

  private int firstDecidable(List<byte[]> commits) {
    for (int i = 0; i < commits.size(); i++) {
      Open known = CommitFormat.hasQueries(commits.get(i)) ? open.get(keyOf(commits.get(i))) : null;
      if (known != null) {
        known.askedNanos().set(log.nanoTime());
      }
      if (known != null && (failureOf(known) != null || requireNonNull(known.views()).isReady())) {
        return i;
      }
    }
    return -1;
  }

  private @Nullable Failure failureOf(Open known) {
    GuardViews views = known.views();
    if (views == null) {
      return NO_VIEWS;
    }
    Failure failure = views.failure();
    boolean isSlow = known.waitNanos().get() >= 2 * HOLD_NANOS;
    return failure == null && isSlow && views.stepsToFollow() > MANY_STEPS ? TOO_SLOW : failure;
  }

  /** Puts a submission back as two, which answer as one. */
  private void split(Submission whole, int at) {
    var first = new CompletableFuture<List<Outcome>>();
    var second = new CompletableFuture<List<Outcome>>();
    List<byte[]> commits = whole.commits();
    waiting.addFirst(new Submission(commits.subList(at, commits.size()), second::complete));
    waiting.addFirst(new Submission(commits.subList(0, at), first::complete));
    var _ =
        first.thenAcceptBoth(
            second, (a, b) -> whole.done().accept(Stream.concat(a.stream(), b.stream()).toList()));
  }

  private void decide(Submission alone) {
    ByteBuffer key = keyOf(alone.commits().getFirst());
    Open known = requireNonNull(open.get(key));
    Failure failure = failureOf(known);
    if (failure != null) {
      close(key, known);
      if (failure.code() == ErrorCode.OVERLOADED) {
        closeIdle(MOST_OPEN);
      }
      pass(alone, failure.code().isTransient() ? null : Verdicts.refusing(failure));
    } else if (log.nanoTime() - nextHoldNanos < 0) {
      // The log has no need to run the guards again, only to be asked later.
      alone.done().accept(List.of(Verdicts.NEEDED));
    } else {
      Hold started = new Hold(alone, known, log.nanoTime());
      hold = started;
      log.schedule(HOLD_NANOS, () -> release(started, null));
      askIfQuiet();
    }
  }

  private synchronized void askIfQuiet() {
    Hold held = hold;
    if (held == null || held.hasBegun || unanswered.get() > 0) {
      return;
    }
    held.hasBegun = true;
    if (held.views.readClock()) {
      pass(
          List.of(CommitCodec.ownEmptyCommit()),
          tick ->
              log.schedule(
                  0,
                  tick.getFirst() instanceof Committed
                      ? () -> ask(held)
                      : () -> release(held, null)));
    } else {
      ask(held);
    }
  }

  private synchronized void ask(Hold held) {
    if (held.equals(hold)) {
      held.hasAsked = true;
      log.schedule(held.waitNanos.get(), () -> release(held, null));
      held.views.verdictsAt(
          log.appliedRevision(), verdicts -> log.schedule(0, () -> release(held, verdicts)));
    }
  }

  private synchronized void release(Hold held, @Nullable Verdicts verdicts) {
    if (!held.equals(hold)) {
      return;
    }
    hold = null;
    nextHoldNanos = 2 * log.nanoTime() - held.sinceNanos;
    if (verdicts != null) {
      ByteBuffer key = keyOf(held.alone.commits().getFirst());
      Optional.ofNullable(open.get(key)).ifPresent(known -> close(key, known));
    } else if (held.hasAsked) {
      held.waitNanos.updateAndGet(missed -> 2 * Math.min(missed, HOLD_NANOS));
    }
    pass(held.alone, verdicts);
    drain();
  }

  private void pass(Submission alone, @Nullable Verdicts verdicts) {
    pass(
        verdicts == null ? alone.commits() : List.of(verdicts.addTo(alone.commits().getFirst())),
        alone.done());
  }

  /** The answer takes no lock, as it may come under the log's own. */
  private void pass(List<byte[]> commits, Consumer<List<Outcome>> done) {
    unanswered.incrementAndGet();
    log.submit(
        commits,
        outcomes -> {
          for (int i = 0; i < commits.size(); i++) {
            if (Verdicts.NEEDED.equals(outcomes.get(i))) {
              byte[] commit = commits.get(i);
              log.schedule(0, () -> openViews(commit));
            }
          }
          if (unanswered.decrementAndGet() == 0 && hold != null) {
            log.schedule(0, this::askIfQuiet);
          }
          done.accept(outcomes);
        });
  }

  private synchronized void openViews(byte[] commit) {
    ByteBuffer key = keyOf(commit);
    if (open.size() == MOST_OPEN && !open.containsKey(key)) {
      closeIdle(1);
    }
    if (open.size() < MOST_OPEN && !open.containsKey(key)) {
      long serial = ++opened;
      Open known =
          new Open(
              serial,
              log.openViews(commit),
              new AtomicLong(log.nanoTime()),
              new AtomicLong(VIEW_WAIT_NANOS));
      open.put(key, known);
      closeOnceForgotten(key, known);
    }
  }

  /** A digest of what is the same in each attempt, since a commit may be too large to keep. */
  private static ByteBuffer keyOf(byte[] commit) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(Verdicts.contentOf(commit));
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  private void later(long delayNanos, ByteBuffer key, long serial, Consumer<Open> action) {
    log.schedule(delayNanos, () -> ifStillOpen(key, serial, action));
  }

  private synchronized void ifStillOpen(ByteBuffer key, long serial, Consumer<Open> action) {
    Open known = open.get(key);
    if (known != null && known.serial() == serial) {
      action.accept(known);
    }
  }

  private void closeIdle(int most) {
    open.entrySet().stream()
        .filter(each -> log.nanoTime() - each.getValue().askedNanos().get() > IDLE_NANOS)
        .limit(most)
        .toList()
        .forEach(idle -> close(idle.getKey(), idle.getValue()));
  }

  private void closeOnceForgotten(ByteBuffer key, Open known) {
    long leftNanos = known.askedNanos().get() + OPEN_NANOS - log.nanoTime();
    if (leftNanos <= 0) {
      close(key, known);
    } else {
      later(leftNanos, key, known.serial(), same -> closeOnceForgotten(key, same));
    }
  }

  private synchronized void close(ByteBuffer key, Open known) {
    if (open.remove(key, known) && known.views() != null) {
      known.views().close();
    }
  }
}

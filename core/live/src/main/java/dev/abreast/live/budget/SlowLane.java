package dev.abreast.live.budget;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs work that may take long, without letting it crowd out work that doesn't.
 *
 * <p>A brief task goes straight to the pool. Long jobs take turns, a slice each, and at most one
 * for each thread is in the pool's queue. So however many runaway queries there are, a brief task
 * waits for about one slice.
 *
 * <p>With equal turns, a crowd of like evaluations would all end at the very end. So evaluations
 * also stand in a line, and give most of their turns to its first. They keep some, because that one
 * may be a runaway.
 */
public final class SlowLane implements Executor {
  /** How long a slice may last, if it is of work that counts no units. */
  public static final long SLICE_MILLIS = 20;

  /** An evaluation keeps its first so many turns, and then one in so many. */
  private static final int KEPT_TURNS = 4;

  /** A client goes to the back of the line after about a group's worth of evaluations. */
  private static final int EVALUATIONS_AT_THE_FRONT = 16;

  private static final class Job {
    final BooleanSupplier slice;

    /** Null unless it is an evaluation. */
    final @Nullable Account client;

    int turns;

    Job(BooleanSupplier slice, @Nullable Account client) {
      this.slice = slice;
      this.client = client;
    }
  }

  /** One client's evaluations, oldest first. */
  private static final class Place {
    final SequencedSet<Job> jobs = new LinkedHashSet<>();
    int finished;
  }

  private final Executor pool;
  private final int threads;

  /** Those that are not in the pool, in the order of their next turns. */
  private final SequencedSet<Job> longJobs = new LinkedHashSet<>();

  private final SequencedMap<Account, Place> line = new LinkedHashMap<>();
  private int turnsInPool;

  public SlowLane(Executor pool, int threads) {
    this.pool = pool;
    this.threads = threads;
  }

  @Override
  public void execute(Runnable briefTask) {
    pool.execute(briefTask);
  }

  /** Calls {@code slice}, on one thread at a time, until it returns true. */
  public synchronized void grind(BooleanSupplier slice) {
    longJobs.add(new Job(slice, null));
    fillPool();
  }

  /** As {@link #grind}, for an evaluation from nothing. Those end in about the order they came. */
  public synchronized void evaluate(Account client, BooleanSupplier slice) {
    var job = new Job(slice, client);
    line.computeIfAbsent(client, _ -> new Place()).jobs.add(job);
    longJobs.add(job);
    fillPool();
  }

  /**
   * Calls {@code slice} until it returns true, and then runs {@code then}. Each slice is a brief
   * task, so the job gets about as many turns as all long jobs on a thread together. It is for the
   * one job that many others wait for.
   */
  public void alternate(BooleanSupplier slice, Runnable then) {
    pool.execute(() -> {
      if (slice.getAsBoolean()) {
        then.run();
      } else {
        alternate(slice, then);
      }
    });
  }

  public synchronized int longJobs() {
    return longJobs.size() + turnsInPool;
  }

  private synchronized void fillPool() {
    while (turnsInPool < threads && !longJobs.isEmpty()) {
      Job job = takeTurn();
      turnsInPool++;
      pool.execute(() -> endTurn(job, job.slice.getAsBoolean()));
    }
  }

  private Job takeTurn() {
    Job due = longJobs.getFirst();
    boolean givesWay =
        due.client != null && ++due.turns > KEPT_TURNS && due.turns % KEPT_TURNS != 0;
    Job taker = givesWay ? firstInLine() : due;
    longJobs.addLast(due);
    longJobs.remove(taker);
    return taker;
  }

  /** It passes over those that are in the pool, which are at most one for each thread. */
  private Job firstInLine() {
    for (Place place : line.values()) {
      for (Job job : place.jobs) {
        if (longJobs.contains(job)) {
          return job;
        }
      }
    }
    throw new IllegalStateException("an evaluation waits outside the line");
  }

  private synchronized void endTurn(Job job, boolean finished) {
    turnsInPool--;
    if (!finished) {
      longJobs.add(job);
    } else if (job.client != null) {
      leaveLine(job, job.client);
    }
    fillPool();
  }

  private void leaveLine(Job job, Account client) {
    Place place = requireNonNull(line.get(client));
    place.jobs.remove(job);
    if (place.jobs.isEmpty()) {
      line.remove(client);
    } else if (++place.finished % EVALUATIONS_AT_THE_FRONT == 0) {
      line.putLast(client, place);
    }
  }
}

package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.model.AbreastException;
import dev.abreast.replication.peer.Address;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a {@link Standby} in the place of a voter that has long been silent, on the leader. That is
 * one entry of the log, which any later leader completes if it has it. An attempt that ends earlier
 * leaves the voters as they were. Any thread may call it.
 */
final class Replacement {
  private static final Logger LOG = LoggerFactory.getLogger(Replacement.class);

  /** How long a standby may take to send its consoles elsewhere, and to start as a voter. */
  private static final long PATIENCE_NANOS = MINUTES.toNanos(2);

  /** Each attempt costs the standby its consoles and a copy of the graph. */
  private static final long REST_NANOS = MINUTES.toNanos(10);

  /** A try that fails after this long has been cut off in its copy, and gets the patience anew. */
  private static final long COPYING_NANOS = SECONDS.toNanos(10);

  private static final int MOST_COPIES = 3;

  private final RaftDisk disk;
  private final StateMachine machine;
  private final Executor workers;
  private final RunningRaft raft;
  private final AbsenceWatch absences;
  private final VoterChanges changes;
  private @Nullable Address chosen;
  private long restUntilNanos = System.nanoTime();

  Replacement(
      RunningRaft.Parts parts, RunningRaft raft, VoterChanges changes, AbsenceWatch absences) {
    this.changes = changes;
    disk = parts.disk();
    machine = parts.machine();
    workers = parts.workers();
    this.raft = raft;
    this.absences = absences;
  }

  /** The answer to a standby: the voters to start with, or why it is not taken. */
  synchronized Object consider(Address standby, RaftMessages.Volunteer offer) {
    long term = raft.leadingTerm();
    List<Address> voters = raft.voters();
    if (term == 0 || voters.contains(standby)) {
      return RaftMessages.Done.DONE;
    }
    if (chosen != null) {
      // The chosen one offers again if it has been restarted, and so become a replica.
      return standby.equals(chosen) ? new RaftMessages.Promotion(voters) : RaftMessages.Done.DONE;
    }
    if (disk.replaced().list().contains(standby)) {
      // Only a node whose --voters lacks it makes offers.
      var _ = raft.removeReplaced(standby);
      return RaftMessages.Done.DONE;
    }
    String lasting = changes.obstacleToReplacing(voters);
    if (lasting != null) {
      return new RaftMessages.Declined("This standby can replace no voter yet: " + lasting);
    }
    Address absent =
        voters.stream().max(Comparator.comparingLong(absences::silenceNanos)).orElseThrow();
    long waitNanos = MILLISECONDS.toNanos(offer.afterMillis());
    if (System.nanoTime() - restUntilNanos < 0 || absences.silenceNanos(absent) < waitNanos) {
      return RaftMessages.Done.DONE;
    }
    String obstacle = obstacle(standby, offer, voters);
    if (obstacle != null) {
      return new RaftMessages.Declined(
          "%s is absent, but this standby can't replace it: %s".formatted(absent, obstacle));
    }
    chosen = standby;
    LOG.warn(
        "{} has not answered for {} ms, so {} replaces it.", absent, offer.afterMillis(), standby);
    Attempt attempt =
        new Attempt(
            () -> changes.replace(absent, standby, voters, able -> machine.vet(standby, able)),
            () ->
                raft.leadingTerm() == term
                    && Set.copyOf(raft.voters()).equals(Set.copyOf(voters))
                    && absences.silenceNanos(absent) >= waitNanos);
    var _ = attempt.run().whenComplete((_, problem) -> end(standby, absent, attempt, problem));
    return new RaftMessages.Promotion(voters);
  }

  private @Nullable String obstacle(
      Address standby, RaftMessages.Volunteer offer, List<Address> voters) {
    if (voters.size() % 2 == 0) {
      return "an even number of voters takes no other while one is down. Remove that one";
    }
    try {
      machine.vet(standby, offer.capabilities());
      return null;
    } catch (AbreastException unfit) {
      return unfit.getMessage();
    }
  }

  private synchronized void end(
      Address standby, Address absent, Attempt attempt, @Nullable Throwable problem) {
    chosen = null;
    String voters = String.join(",", Peers.texts(raft.voters()));
    if (problem == null) {
      LOG.warn(
          "{} has replaced {}. Start nodes from now on with --voters {}. Once {} is stopped for good"
              + " or is ready as a replica, run `abreast voters remove {}`.",
          standby,
          absent,
          voters,
          absent,
          absent);
      return;
    }
    // A lost election or the voter's return says nothing against the standby.
    if (attempt.isNeeded.getAsBoolean()) {
      restUntilNanos = System.nanoTime() + REST_NANOS;
    }
    Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
    LOG.warn(
        "{} has not replaced {}, and the voters are {}: {}", standby, absent, voters, "" + cause);
  }

  /**
   * Tries a change again and again, one try at a time, while it is needed and there is patience.
   */
  private final class Attempt {
    private final Supplier<CompletableFuture<Void>> change;
    private final BooleanSupplier isNeeded;
    private long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
    private int copies;

    Attempt(Supplier<CompletableFuture<Void>> change, BooleanSupplier isNeeded) {
      this.change = change;
      this.isNeeded = isNeeded;
    }

    CompletableFuture<Void> run() {
      long startNanos = System.nanoTime();
      return ChangeChecks.pause()
          .thenComposeAsync(_ -> change.get(), workers)
          .exceptionallyCompose(
              problem -> goesOn(startNanos) ? run() : CompletableFuture.failedFuture(problem));
    }

    private boolean goesOn(long startNanos) {
      long now = System.nanoTime();
      if (now - startNanos > COPYING_NANOS && ++copies < MOST_COPIES) {
        deadlineNanos = now + PATIENCE_NANOS;
      }
      return isNeeded.getAsBoolean() && now - deadlineNanos < 0;
    }
  }
}

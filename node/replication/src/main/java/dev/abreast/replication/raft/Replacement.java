package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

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
 * Puts a {@link Standby} in the place of a voter that has long been silent, on the leader. It makes
 * the two changes that an operator would, with the same checks. It adds first, so that the cluster
 * is never smaller than before, and its {@link GrowthLimit} stays. Any thread may call it.
 */
final class Replacement {
  private static final Logger LOG = LoggerFactory.getLogger(Replacement.class);

  /** How long a standby may take to send its consoles elsewhere, and to start as a voter. */
  private static final long PATIENCE_NANOS = MINUTES.toNanos(2);

  /** Each attempt costs the standby its consoles and a copy of the graph. */
  private static final long REST_NANOS = MINUTES.toNanos(10);

  private final RaftDisk disk;
  private final StateMachine machine;
  private final Executor workers;
  private final RunningRaft raft;
  private final AbsenceWatch absences;
  private boolean isUnderWay;
  private long restUntilNanos = System.nanoTime();

  Replacement(RunningRaft.Parts parts, RunningRaft raft, AbsenceWatch absences) {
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
    Address absent =
        voters.stream().max(Comparator.comparingLong(absences::silenceNanos)).orElseThrow();
    long waitNanos = MILLISECONDS.toNanos(offer.afterMillis());
    if (term == 0
        || isUnderWay
        || System.nanoTime() - restUntilNanos < 0
        || voters.contains(standby)
        || absences.silenceNanos(absent) < waitNanos) {
      return RaftMessages.Done.DONE;
    }
    String obstacle = obstacle(standby, offer, voters);
    if (obstacle != null) {
      return new RaftMessages.Declined(
          "%s is absent, but this standby can't replace it: %s".formatted(absent, obstacle));
    }
    isUnderWay = true;
    LOG.warn(
        "{} has not answered for {} ms, so {} replaces it.", absent, offer.afterMillis(), standby);
    BooleanSupplier leads = () -> raft.leadingTerm() == term;
    BooleanSupplier isNeeded =
        () ->
            leads.getAsBoolean()
                && Set.copyOf(raft.voters()).equals(Set.copyOf(voters))
                && absences.silenceNanos(absent) >= waitNanos;
    var _ =
        retry(() -> raft.addVoter(standby, able -> machine.vet(standby, able)), isNeeded)
            .thenCompose(_ -> retry(() -> raft.removeVoter(absent), leads))
            .whenComplete((_, problem) -> end(standby, absent, problem));
    return new RaftMessages.Promotion(voters);
  }

  private @Nullable String obstacle(
      Address standby, RaftMessages.Volunteer offer, List<Address> voters) {
    if (voters.size() % 2 == 0) {
      return "an even number of voters takes no other while one is down. Remove that one";
    }
    if (voters.size() >= GrowthLimit.at(disk, Long.MAX_VALUE)) {
      return "the cluster may not have more voters. Remove that one, and then add another";
    }
    try {
      machine.vet(standby, offer.capabilities());
      return null;
    } catch (AbreastException unfit) {
      return unfit.getMessage();
    }
  }

  private CompletableFuture<Void> retry(
      Supplier<CompletableFuture<Void>> change, BooleanSupplier isNeeded) {
    long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
    return attempt(change, () -> isNeeded.getAsBoolean() && System.nanoTime() - deadlineNanos < 0);
  }

  private CompletableFuture<Void> attempt(
      Supplier<CompletableFuture<Void>> change, BooleanSupplier goesOn) {
    return ChangeChecks.pause()
        .thenComposeAsync(_ -> change.get(), workers)
        .exceptionallyCompose(problem ->
            goesOn.getAsBoolean()
                ? attempt(change, goesOn)
                : CompletableFuture.failedFuture(problem));
  }

  private synchronized void end(Address standby, Address absent, @Nullable Throwable problem) {
    isUnderWay = false;
    String voters = String.join(",", Peers.texts(raft.voters()));
    if (problem == null) {
      LOG.warn(
          "{} has replaced {}, whose folder must be emptied. Start nodes from now on with --voters {}",
          standby,
          absent,
          voters);
      return;
    }
    restUntilNanos = System.nanoTime() + REST_NANOS;
    Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
    LOG.warn(
        "{} has not replaced {}, and the voters are {}: {}", standby, absent, voters, "" + cause);
  }
}

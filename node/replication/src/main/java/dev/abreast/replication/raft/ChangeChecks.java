package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a leader makes sure of before it changes the voters. Any thread may call it.
 *
 * <p>It refuses each change after which a minority on old disks could lead, by the rule that {@code
 * testing/spec/changes.pml} checks.
 *
 * <p>No log holds the epoch, so these steps keep it from falling. A newcomer stores the leader's
 * before it can vote, and a leader stores one that suits the present voters before it changes them.
 * Every voter therefore holds the epoch, or the odd one before it, whichever others fail.
 */
final class ChangeChecks {
  private static final long ANSWER_MILLIS = 2_500;
  private static final long RETRY_MILLIS = 50;

  /** How long a newcomer may take to start, and a voter to reach the end of the leader's log. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final Address self;
  private final RaftDisk disk;
  private final Supplier<LogPosition> logEnd;
  private final DataFolder folder;
  private final Transport transport;
  private final Executor workers;

  /** {@code logEnd} counts what this disk lacks as yet, since the others may have committed it. */
  ChangeChecks(RunningRaft.Parts parts, Supplier<LogPosition> logEnd) {
    this.logEnd = logEnd;
    self = parts.config().self();
    disk = parts.disk();
    folder = parts.config().folder();
    transport = parts.transport();
    workers = parts.workers();
  }

  /** The failure of a change whose newcomer is not there, or did not catch up. */
  static AbreastException absence(Address newcomer, String why) {
    return new AbreastException(
        ErrorCode.UNAVAILABLE,
        ("%s must be running on an empty folder, with itself and the present voters as its"
                + " --voters (%s)")
            .formatted(newcomer, why));
  }

  /**
   * Completes once the newcomer has said what it can do, and has stored the epoch.
   *
   * @param vet throws if that is not enough
   */
  CompletableFuture<Void> beforeAdding(
      Address newcomer, List<Address> voters, Consumer<Capabilities> vet) {
    if (voters.size() == 1) {
      return refuse(
          "an only voter can't be given others, since an old copy of its folder would go on leading"
              + " alone. Use `abreast grow`, which makes a new cluster of three or five from it");
    }
    int limit = GrowthLimit.at(disk, Long.MAX_VALUE);
    if (voters.size() >= limit) {
      return refuse(
          ("this cluster can't grow past %d voters, since it once had so few that they could lead on"
                  + " their old disks as a minority. To replace a voter, remove it first. For a"
                  + " larger cluster, restore a backup into a new one")
              .formatted(limit));
    }
    List<Address> replaced = disk.replaced().list();
    if (growsMinority(voters) && !replaced.isEmpty()) {
      return refuse("the cluster can't grow yet: " + adviceOn(replaced));
    }
    return welcome(newcomer, voters, vet, () -> awaitAllIfMinorityGrows(voters));
  }

  /** Why no standby may replace another of these voters, or null. */
  @Nullable String obstacleToReplacing(List<Address> voters) {
    List<Address> replaced = disk.replaced().list();
    return replaced.isEmpty() || replaced.size() < (voters.size() - 1) / 2
        ? null
        : adviceOn(replaced);
  }

  /** As {@link #beforeAdding}, for a standby that takes the place of one of an odd number. */
  CompletableFuture<Void> beforeReplacing(
      Address absent, Address standby, List<Address> voters, Consumer<Capabilities> vet) {
    String obstacle = obstacleToReplacing(voters);
    if (obstacle != null) {
      return refuse(obstacle);
    }
    // A voter that has missed the earlier replacement could lead with those that were replaced.
    List<Address> awaited =
        disk.replaced().list().isEmpty()
            ? List.of()
            : voters.stream().filter(voter -> !voter.equals(absent)).toList();
    return welcome(
        standby,
        voters,
        vet,
        () ->
            awaitAll(awaited, "a second voter is replaced only once %s has caught up"::formatted));
  }

  /** What the operator must do about voters that standbys have replaced. */
  static String adviceOn(List<Address> replaced) {
    return ("a standby has replaced %s, which may still start as a voter. Stop it for good or let"
            + " it become ready as a replica, and then run `abreast voters remove %s`")
        .formatted(Peers.list(replaced), replaced.getFirst());
  }

  private CompletableFuture<Void> welcome(
      Address newcomer,
      List<Address> voters,
      Consumer<Capabilities> vet,
      Supplier<CompletableFuture<?>> othersCaughtUp) {
    return awaitStatus(newcomer, System.nanoTime() + PATIENCE_NANOS)
        .thenCompose(status -> othersCaughtUp.get().thenApply(_ -> status))
        .thenComposeAsync(
            status -> {
              vet.accept(status.capabilities());
              store(Epochs.suiting(folder.epoch(), voters.size()));
              String clusterId = Objects.requireNonNull(folder.clusterId());
              return ask(newcomer, new RaftMessages.Welcome(clusterId, folder.epoch()));
            },
            workers)
        .thenAccept(said -> {
          if (said instanceof ErrorResponse refusal) {
            throw absence(newcomer, refusal.getErrorMsg());
          }
        });
  }

  /**
   * Completes once a majority of the voters that stay holds all that this leader does now. One that
   * is still copying answers heartbeats, but can store no commit.
   *
   * @param alive the voters that answer heartbeats, with this one and perhaps the leaving one
   */
  CompletableFuture<Void> beforeRemoving(
      Address leaving, Collection<Address> staying, List<Address> alive) {
    if (staying.size() < 2) {
      return refuse(
          "a cluster can't shrink to one voter, since an old copy of that voter's folder could lead"
              + " alone. To replace a voter, add the new one first. For a cluster of one, restore a"
              + " backup into a new one");
    }
    int majority = Peers.majorityOf(staying);
    String tooFew = "without %s, too few voters would be up to commit".formatted(leaving);
    if (staying.stream().filter(alive::contains).count() < majority) {
      return refuse(tooFew);
    }
    return awaitCaughtUp(
            new CatchUp(
                alive,
                staying,
                majority,
                logEnd.get(),
                System.nanoTime() + PATIENCE_NANOS,
                behind -> "%s: wait until %s has caught up".formatted(tooFew, behind)))
        .thenAcceptAsync(
            heard -> {
              // This leader's disk may have been emptied. But one that has gone on without it must
              // not
              // seem to be outgrown by it.
              long epoch =
                  heard.stream()
                      .filter(status -> status.voters().contains(self))
                      .mapToLong(VoterStatus::epoch)
                      .reduce(folder.epoch(), Math::max);
              store(Epochs.suiting(epoch, staying.size() + 1));
            },
            workers);
  }

  /**
   * One more voter may then lose its disk. Together with a voter that had missed the last changes,
   * those could be all the voters of an earlier time. Of two, the change itself needs both.
   */
  private CompletableFuture<?> awaitAllIfMinorityGrows(List<Address> voters) {
    return awaitAll(
        growsMinority(voters) ? voters : List.of(),
        behind ->
            "%d voters grow to %d only while all are up: wait until %s has caught up, or remove it first"
                .formatted(voters.size(), voters.size() + 1, behind));
  }

  private static boolean growsMinority(List<Address> voters) {
    return voters.size() % 2 == 0 && voters.size() > 2;
  }

  private CompletableFuture<?> awaitAll(List<Address> voters, UnaryOperator<String> refusal) {
    return awaitCaughtUp(
        new CatchUp(
            voters,
            voters,
            voters.size(),
            logEnd.get(),
            System.nanoTime() + PATIENCE_NANOS,
            refusal));
  }

  /**
   * A wait for so many of some voters to hold the log up to {@code end}.
   *
   * @param refusal is given the list of those that don't by the deadline
   */
  private record CatchUp(
      Collection<Address> asked,
      Collection<Address> counted,
      int needed,
      LogPosition end,
      long deadlineNanos,
      UnaryOperator<String> refusal) {}

  private CompletableFuture<VoterStatus> awaitStatus(Address newcomer, long deadlineNanos) {
    return ask(newcomer, RaftMessages.Ask.STATUS)
        .thenCompose(said -> {
          if (!(said instanceof ErrorResponse refusal)) {
            return CompletableFuture.completedFuture((VoterStatus) said);
          }
          if (System.nanoTime() - deadlineNanos > 0) {
            throw absence(newcomer, refusal.getErrorMsg());
          }
          return pause().thenCompose(_ -> awaitStatus(newcomer, deadlineNanos));
        });
  }

  /** Completes with what the voters said last. */
  private CompletableFuture<List<VoterStatus>> awaitCaughtUp(CatchUp wait) {
    Map<Address, CompletableFuture<Object>> answers = new LinkedHashMap<>();
    for (Address voter : wait.asked()) {
      if (!voter.equals(self)) {
        answers.put(voter, ask(voter, RaftMessages.Ask.STATUS));
      }
    }
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(_ -> weigh(wait, answers), workers);
  }

  private CompletableFuture<List<VoterStatus>> weigh(
      CatchUp wait, Map<Address, CompletableFuture<Object>> answers) {
    List<VoterStatus> heard = new ArrayList<>();
    List<Address> behind = new ArrayList<>(wait.counted());
    behind.remove(self);
    for (Map.Entry<Address, CompletableFuture<Object>> answer : answers.entrySet()) {
      if (answer.getValue().join() instanceof VoterStatus status) {
        heard.add(status);
        // The log of one that has led alone may end anywhere.
        if (status.whole()
            && !status.position().isBelow(wait.end())
            && status.voters().contains(self)) {
          behind.remove(answer.getKey());
        }
      }
    }
    if (wait.counted().size() - behind.size() >= wait.needed()) {
      return CompletableFuture.completedFuture(heard);
    }
    if (System.nanoTime() - wait.deadlineNanos() > 0) {
      return refuse(wait.refusal().apply(Peers.list(behind)));
    }
    return pause().thenCompose(_ -> awaitCaughtUp(wait));
  }

  private static <T> CompletableFuture<T> refuse(String why) {
    return CompletableFuture.failedFuture(new AbreastException(ErrorCode.BAD_REQUEST, why));
  }

  private void store(long epoch) {
    try {
      folder.raiseEpoch(epoch);
    } catch (IOException e) {
      throw new AbreastException(
          ErrorCode.UNAVAILABLE,
          "the voters were not changed, since the leader can't store its epoch: " + e.getMessage());
    }
  }

  private CompletableFuture<Object> ask(Address voter, Object request) {
    CompletableFuture<Object> answer = new CompletableFuture<>();
    transport.call(voter, Transport.Channel.CONTROL, request, ANSWER_MILLIS, answer::complete);
    // A transport that has closed answers nothing.
    return answer.completeOnTimeout(
        RaftMessages.refusal("it did not answer in time"), 2 * ANSWER_MILLIS, MILLISECONDS);
  }

  /** The gap before a question is asked again. */
  static CompletableFuture<Void> pause() {
    return new CompletableFuture<Void>().completeOnTimeout(null, RETRY_MILLIS, MILLISECONDS);
  }
}

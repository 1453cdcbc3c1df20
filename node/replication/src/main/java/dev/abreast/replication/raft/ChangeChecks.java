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

/**
 * What a leader makes sure of before it changes the voters. Any thread may call it.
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
  private final DataFolder folder;
  private final Transport transport;
  private final Executor workers;

  ChangeChecks(RunningRaft.Parts parts) {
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
      Address newcomer, Collection<Address> voters, Consumer<Capabilities> vet) {
    return awaitStatus(newcomer, System.nanoTime() + PATIENCE_NANOS)
        .thenComposeAsync(
            status -> {
              // An earlier release, which would not know the next message, ends here.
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
    if (staying.stream().filter(alive::contains).count() < Peers.majorityOf(staying)) {
      return CompletableFuture.failedFuture(tooFew(leaving, ""));
    }
    return awaitMajority(
        new Removal(leaving, staying, alive, disk.position(), System.nanoTime() + PATIENCE_NANOS));
  }

  private record Removal(
      Address leaving,
      Collection<Address> staying,
      List<Address> alive,
      LogPosition end,
      long deadlineNanos) {}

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

  private CompletableFuture<Void> awaitMajority(Removal removal) {
    Map<Address, CompletableFuture<Object>> answers = new LinkedHashMap<>();
    for (Address voter : removal.alive()) {
      if (!voter.equals(self)) {
        answers.put(voter, ask(voter, RaftMessages.Ask.STATUS));
      }
    }
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(_ -> weigh(removal, answers), workers);
  }

  private CompletableFuture<Void> weigh(
      Removal removal, Map<Address, CompletableFuture<Object>> answers) {
    long epoch = folder.epoch();
    List<Address> behind = new ArrayList<>(removal.staying());
    behind.remove(self);
    for (Map.Entry<Address, CompletableFuture<Object>> answer : answers.entrySet()) {
      if (answer.getValue().join() instanceof VoterStatus status) {
        // This leader's disk may have been emptied. But one that has gone on without it must not
        // seem to be outgrown by it.
        if (status.voters().contains(self)) {
          epoch = Math.max(epoch, status.epoch());
        }
        if (status.whole() && !status.position().isBelow(removal.end())) {
          behind.remove(answer.getKey());
        }
      }
    }
    if (removal.staying().size() - behind.size() >= Peers.majorityOf(removal.staying())) {
      store(Epochs.suiting(epoch, removal.staying().size() + 1));
      return CompletableFuture.completedFuture(null);
    }
    if (System.nanoTime() - removal.deadlineNanos() > 0) {
      throw tooFew(
          removal.leaving(), ": wait until %s has caught up".formatted(Peers.list(behind)));
    }
    return pause().thenCompose(_ -> awaitMajority(removal));
  }

  private static AbreastException tooFew(Address leaving, String advice) {
    return new AbreastException(
        ErrorCode.BAD_REQUEST,
        "without %s, too few voters would be up to commit%s".formatted(leaving, advice));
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

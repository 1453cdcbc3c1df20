package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerNetwork;
import dev.abreast.replication.storage.FormerVoterMark;
import dev.abreast.replication.storage.LastVoterList;
import dev.abreast.replication.storage.VoterAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the role of a node that starts on a voter's folder, with a list of voters that lacks it.
 * The cluster may still count on its log and its vote, so it does nothing as a replica meanwhile.
 *
 * <p>It starts as a voter if the longest log that it hears of names it, and the {@link
 * RestartRules} then apply as usual. It is a replica only on the word of a leader that has
 * committed an entry since it was asked, and a {@link FormerVoterMark} remembers that.
 */
public final class RoleCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RoleCheck.class);
  private static final long GAP_MILLIS = 200;
  private static final String NO_LEADER =
      "Waiting for a leader to say whether the voter that wrote this folder is still needed";

  private final RaftConfig config;
  private final Consumer<List<Address>> onVoter;
  private final Runnable onReplica;
  private final Transport transport;
  private final @Nullable Address owner;
  private final @Nullable Set<Address> lastList;
  private final Set<Address> others;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread = DaemonThreads.named("role-check").newThread(this::run);
  private @Nullable List<LoggedMembership> ownLog;
  private volatile @Nullable String reason = NO_LEADER;

  /**
   * Starts asking. At most one of the two callbacks runs, on the check's own thread.
   *
   * @param onVoter is given the list on which the node must start again
   */
  public RoleCheck(RaftConfig config, Consumer<List<Address>> onVoter, Runnable onReplica) {
    this.config = config;
    this.onVoter = onVoter;
    this.onReplica = onReplica;
    owner = new VoterAddress(config.folder()).read();
    lastList = new LastVoterList(config.folder()).read();
    others = new LinkedHashSet<>(config.others());
    transport = new Transport(config, new ClusterClock(config.clockMillis()));
    transport.startTimingCalls();
    thread.start();
  }

  /** Why the node is no replica yet, or null once it is one. Any thread may ask. */
  public @Nullable String reason() {
    return reason;
  }

  /** Returns once the folder is no longer read or written. */
  @Override
  public void close() {
    closed.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try (transport) {
      while (!tryToSettle()) {
        if (closed.await(GAP_MILLIS, MILLISECONDS)) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryToSettle() {
    Map<Address, Object> answers = RollCall.ask(transport, others, RaftMessages.Ask.GLANCE);
    Map<Address, VoterStatus> heard = new HashMap<>();
    answers.forEach((voter, answer) -> {
      if (answer instanceof VoterStatus status) {
        heard.put(voter, status);
      }
    });
    if (meet(heard.values().stream().flatMap(status -> status.voters().stream()).toList())) {
      return false;
    }
    VoterStatus highest = heard.isEmpty() ? null : VoterStatus.highestOf(heard.values());
    Map.Entry<Address, VoterStatus> leader =
        heard.entrySet().stream()
            .filter(said -> said.getValue().leads())
            .max(Comparator.comparingLong(said -> said.getValue().term()))
            .orElse(null);
    String silences = describeSilences(answers);
    String advice =
        silences.contains(PeerNetwork.OTHER_CLUSTER)
            ? ". If the cluster was restored or recovered, start this node on an empty folder"
            : "";
    if (highest != null && highest.voters().contains(config.self())) {
      if (leader != null || !mayBeOldCopy(highest, heard)) {
        onVoter.accept(highest.voters());
        return true;
      }
      advice =
          ". The longest log so far, which may be an old copy, names the voters %s. If this node is still one of them, correct --voters"
              .formatted(Peers.list(highest.voters()));
    }
    if (leader != null) {
      return tryToLeave(leader.getKey(), leader.getValue().voters(), heard);
    }
    reason = NO_LEADER + silences + advice;
    return tryOwnLog(highest == null ? LogPosition.NONE : highest.position());
  }

  /** As a voter, this node would complete the rounds of old disks just by answering them. */
  private boolean mayBeOldCopy(VoterStatus highest, Map<Address, VoterStatus> heard) {
    List<Address> listed = config.voters();
    List<Address> silent = listed.stream().filter(voter -> !heard.containsKey(voter)).toList();
    if (silent.isEmpty()) {
      return false;
    }
    // The operator has taken this node off its list, and named a voter that the log knows nothing
    // of.
    if (lastList != null
        && lastList.contains(config.self())
        && !highest.voters().containsAll(silent)) {
      return true;
    }
    // An emptied voter that the list lacks may have been removed, unless the list is the older one.
    boolean isUnchanged = Set.copyOf(listed).equals(lastList);
    return RestartRules.mayBeOutgrown(highest, listed, isUnchanged ? Map.of() : heard);
  }

  /** Says whether any of these has yet to be asked. */
  private boolean meet(List<Address> voters) {
    return others.addAll(voters.stream().filter(voter -> !voter.equals(config.self())).toList());
  }

  private boolean tryToLeave(
      Address leader, List<Address> voters, Map<Address, VoterStatus> heard) {
    List<Address> missed =
        possibleOwners(voters).stream()
            .filter(voter -> !heard.containsKey(voter) || !heard.get(voter).whole())
            .toList();
    if (!missed.isEmpty()) {
      // As after a restart at a mistyped address. An operator would take it for that voter.
      reason =
          ("This node runs at %s on the folder of %s, and a voter is missing. Correct --listen or"
                  + " --advertise. To run it as a replica, first remove that voter with `abreast"
                  + " voters remove`, or use an empty folder")
              .formatted(
                  config.self(),
                  owner != null ? "the voter " + owner : "one of the voters " + Peers.list(voters));
      return false;
    }
    // A leader that has been deposed may not know of a change that named this node.
    if (!(ask(leader, RaftMessages.Ask.BARRIER) instanceof LogPosition)
        || !(ask(leader, RaftMessages.Ask.GLANCE) instanceof VoterStatus current)
        || !current.leads()
        || !current.voters().equals(voters)
        || voters.contains(config.self())) {
      return false;
    }
    try {
      new FormerVoterMark(config.folder()).set();
    } catch (IOException e) {
      LOG.warn("Cannot note that this node is no longer a voter: {}", e.getMessage());
    }
    reason = null;
    onReplica.run();
    return true;
  }

  /** A folder with no address is of an early release, or of a newcomer that was never added. */
  private List<Address> possibleOwners(List<Address> voters) {
    if (owner != null) {
      return voters.contains(owner) ? List.of(owner) : List.of();
    }
    try (VoteFile vote = RaftDisk.openVote(config.folder())) {
      return vote.isWhole() ? voters : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every voter may be a promoted standby, and then only their own logs name them. */
  private boolean tryOwnLog(LogPosition highestHeard) {
    if (ownLog == null) {
      ownLog = LoggedMembership.readAll(config.folder());
    }
    LoggedMembership newest =
        ownLog.stream().max(Comparator.comparing(LoggedMembership::position)).orElse(null);
    if (newest == null || meet(newest.members().everyone())) {
      return false;
    }
    List<Address> voters = newest.members().voters();
    boolean votes =
        config.self().equals(owner)
            && lastList != null
            && !lastList.contains(config.self())
            && highestHeard.isBelow(newest.position())
            && voters.size() > 1
            && voters.contains(config.self());
    if (votes) {
      onVoter.accept(voters);
    }
    return votes;
  }

  private @Nullable Object ask(Address voter, Object question) {
    return RollCall.ask(transport, List.of(voter), question).get(voter);
  }

  private static String describeSilences(Map<Address, Object> answers) {
    return answers.entrySet().stream()
        .filter(said -> !(said.getValue() instanceof VoterStatus))
        .map(said -> " (%s: %s)".formatted(said.getKey(), RaftMessages.reasonOf(said.getValue())))
        .sorted()
        .collect(joining());
  }
}

package dev.abreast.replication.raft;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks an operator's request to write voters off, and gives the {@link WriteOff} to every other
 * voter. It needs no leader, and runs on a thread that may wait.
 */
final class WriteOffCommand {
  private final RaftConfig config;
  private final Transport transport;

  WriteOffCommand(RaftConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
  }

  /**
   * Throws if the voters could not go on without these, or if one of these seems to run.
   *
   * @param logged the voters by the longest log that this one has heard of
   */
  WriteOff run(List<Address> gone, VoterStatus own, List<Address> logged) {
    if (gone.contains(config.self())) {
      throw refusal("%s is this very node, and it is running".formatted(config.self()));
    }
    Set<Address> others = new LinkedHashSet<>(config.others());
    others.addAll(own.voters());
    others.addAll(logged);
    others.remove(config.self());
    Map<Address, VoterStatus> heard =
        new HashMap<>(RollCall.take(transport, others, RaftMessages.Ask.GLANCE));
    heard.put(config.self(), own);
    List<Address> voters =
        heard.values().stream()
            .max(Comparator.comparing(VoterStatus::position))
            .orElseThrow()
            .voters();
    requireMinorityOf(voters, gone);
    // A node that was removed, or is yet to be added, has no part in this.
    heard.keySet().removeIf(node -> !node.equals(config.self()) && !voters.contains(node));
    requireNeed(heard);
    requireSilence(gone, heard.keySet());
    Map<Address, Long> nonces =
        heard.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, said -> said.getValue().nonce()));
    WriteOff writeOff = new WriteOff(gone, nonces);
    requireAdmission(writeOff, heard);
    askOthers(heard.keySet(), writeOff);
    return writeOff;
  }

  private static void requireMinorityOf(List<Address> voters, List<Address> gone) {
    for (Address voter : gone) {
      if (!voters.contains(voter)) {
        throw refusal(
            "%s is not a voter. Name one exactly as here: %s".formatted(voter, Peers.list(voters)));
      }
    }
    if (voters.size() - gone.size() < Peers.majorityOf(voters)) {
      throw refusal(
          "the voters that are left would be no majority of %s. See `abreast recover --help`"
              .formatted(Peers.list(voters)));
    }
  }

  private static void requireNeed(Map<Address, VoterStatus> heard) {
    heard.forEach((voter, status) -> {
      if (status.capabilities().level() < FeatureLevel.TWELVE.number()) {
        throw refusal(
            ("%s runs a release before 0.11.0. Upgrade it, or start a voter on an empty folder at"
                    + " the address of each that is gone")
                .formatted(voter));
      }
      if (status.leads()) {
        throw refusal(
            "%s leads, so the cluster needs no write-off. Replace the voter that is gone"
                .formatted(voter));
      }
    });
  }

  private void requireSilence(List<Address> gone, Collection<Address> voters) {
    for (Address voter : gone) {
      if (transport.hasJustAnswered(voter)) {
        throw new AbreastException(ErrorCode.UNAVAILABLE, stillRuns(voter));
      }
    }
    askOthers(voters, new RaftMessages.SilenceCheck(gone));
  }

  /** Why a voter that has just answered can't be written off. */
  static String stillRuns(Address voter) {
    return "%s has just answered. Only a voter that is stopped can be written off".formatted(voter);
  }

  private void requireAdmission(WriteOff writeOff, Map<Address, VoterStatus> heard) {
    if (writeOff.goneIn(heard).isEmpty()) {
      throw refusal("none of the voters that are left holds any of the cluster's data");
    }
    switch (RestartRules.judge(config.self(), config.lists(), heard, heard, writeOff)) {
      case RestartRules.Admit _ -> {}
      case RestartRules.Stuck stuck -> throw refusal(stuck.reason());
      case RestartRules.Unheard unheard ->
          throw new AbreastException(
              ErrorCode.UNAVAILABLE,
              "every other voter must be up, and %s has not answered"
                  .formatted(Peers.list(unheard.voters())));
    }
  }

  private void askOthers(Collection<Address> voters, Object request) {
    List<Address> others = voters.stream().filter(voter -> !voter.equals(config.self())).toList();
    RollCall.ask(transport, others, request)
        .forEach((voter, answer) -> {
          if (answer != RaftMessages.Done.DONE) {
            throw new AbreastException(
                ErrorCode.UNAVAILABLE,
                "%s says: %s".formatted(voter, RaftMessages.reasonOf(answer)));
          }
        });
  }

  private static AbreastException refusal(String why) {
    return new AbreastException(ErrorCode.BAD_REQUEST, "nothing was written off: " + why);
  }
}

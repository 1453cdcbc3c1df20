package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from two successive rounds of asking every voter, what a starting voter must assume that
 * it promised before. It is a pure function. {@code testing/spec/} checks the rules.
 *
 * <p>One round is not enough: while it runs, an entry can move from a voter not yet asked to one
 * already asked, and the first can then lose it. The same nonces in both rounds show that nobody
 * restarted in between.
 */
final class RestartRules {
  private RestartRules() {}

  sealed interface Verdict {}

  /**
   * The voter may take part.
   *
   * @param term it must count itself as having voted in this term
   * @param floor it may back no candidate whose log ends below this
   */
  record Admit(long term, LogPosition floor, List<Address> voters, String clusterId)
      implements Verdict {}

  /**
   * These have yet to answer in both rounds.
   *
   * @param logged the voters that the longest log names
   */
  record Unheard(List<Address> voters, List<Address> logged) implements Verdict {}

  /** Everyone has answered, and it takes an operator to go on. */
  record Stuck(String reason) implements Verdict {}

  /**
   * Judges two rounds, each of which includes the voter's own status.
   *
   * @param lists those of voters that it was started with. Each is judged by itself, since together
   *     they may name more voters than the cluster ever had
   * @param writeOff the operator's latest
   */
  static Verdict judge(
      Address self,
      List<List<Address>> lists,
      Map<Address, VoterStatus> first,
      Map<Address, VoterStatus> second,
      WriteOff writeOff) {
    VoterStatus highest = highest(self, second);
    List<Address> voters = highest.voters();
    if (second.values().stream().anyMatch(highest::isOutgrownBy)) {
      return outgrown(highest);
    }
    Set<Address> needed = new LinkedHashSet<>(voters);
    for (List<Address> configured : lists) {
      if (mayBeOutgrown(highest, configured, second)) {
        needed.addAll(configured);
      }
    }
    List<Address> gone = writeOff.goneIn(second);
    needed.removeAll(gone);
    if (second.values().stream().anyMatch(VoterStatus::showsHistory)) {
      needed.remove(answeredFor(self, second));
    }
    List<Address> unheard = new ArrayList<>();
    long term = highest.term();
    for (Address voter : needed) {
      VoterStatus before = first.get(voter);
      VoterStatus after = second.get(voter);
      if (before == null || after == null || before.nonce() != after.nonce()) {
        unheard.add(voter);
      } else {
        term = Math.max(term, after.term());
      }
    }
    if (!unheard.isEmpty()) {
      return new Unheard(unheard, voters);
    }
    List<String> clusters =
        second.values().stream()
            .map(VoterStatus::clusterId)
            .filter(id -> !id.isEmpty())
            .distinct()
            .toList();
    if (clusters.size() > 1) {
      return new Stuck(
          "the voters hold the data of different clusters (%s): empty the folders of those that don't belong"
              .formatted(String.join(", ", clusters)));
    }
    Stuck stuck =
        second.values().stream().anyMatch(VoterStatus::showsHistory)
            ? lostMajority(highest, voter -> gone.contains(voter) || isDamaged(second.get(voter)))
            : disagreement(voters, second);
    if (stuck == null && !clusters.isEmpty() && highest.position().equals(LogPosition.NONE)) {
      // Voters count as whole from the founding, before they have copied the first checkpoint.
      stuck =
          new Stuck(
              ("no voter holds the data of cluster %s: the one that it was restored or recovered on"
                      + " came back empty or damaged before another had copied it. Give it its"
                      + " data back, or restore or recover again")
                  .formatted(clusters.getFirst()));
    }
    return stuck != null
        ? stuck
        : new Admit(
            term, highest.position(), voters, clusters.isEmpty() ? "" : clusters.getFirst());
  }

  /** The longest log knows the newest membership. On a tie, the voter's own word counts. */
  private static VoterStatus highest(Address self, Map<Address, VoterStatus> heard) {
    VoterStatus own = Objects.requireNonNull(heard.get(self));
    VoterStatus highest = VoterStatus.highestOf(heard.values());
    return own.position().isBelow(highest.position()) ? highest : own;
  }

  /** The absent voter that need not answer, since this one's partner in its exclusion has. */
  static @Nullable Address answeredFor(Address self, Map<Address, VoterStatus> heard) {
    VoterStatus highest = highest(self, heard);
    for (Address partner : highest.voters()) {
      VoterStatus status = heard.get(partner);
      Address absent = status == null || partner.equals(self) ? null : status.answersFor();
      if (status != null
          && absent != null
          && !absent.equals(self)
          && status.votersBefore().contains(self)
          && (mayName(status, absent, highest.voters())
              || mayName(highest, absent, status.voters()))) {
        return absent;
      }
    }
    return null;
  }

  /** Whether a log names these voters, or does at some step of replacing the absent one. */
  private static boolean mayName(VoterStatus log, Address absent, List<Address> voters) {
    List<List<Address>> steps =
        log.isReplacing(absent)
            ? List.of(log.votersBefore(), log.voters(), log.votersAfter())
            : List.of(log.voters());
    return steps.stream().map(Set::copyOf).anyMatch(Set.copyOf(voters)::equals);
  }

  private static boolean isDamaged(@Nullable VoterStatus status) {
    return status != null && !status.whole();
  }

  private static Stuck outgrown(VoterStatus lone) {
    String reason =
        lone.epoch() == 0
            ? "the log of %s names no other voter, and it has not said whether the cluster has"
                + " shrunk to it or its folder is an old copy: keep every folder, and wait until"
                + " that voter leads"
            : "the log of %s is from when it was the only voter, and the cluster has had several"
                + " since: if that folder is an old copy, stop that voter and empty it";
    return new Stuck(reason.formatted(lone.voters().getFirst()));
  }

  /**
   * Whether the cluster may have gone on to the configured voters, and left no trace among those
   * that the longest log names. A quorum of them would have logged the change. But a minority of
   * the configured voters may be on old disks, and a voter that was removed may have been emptied.
   * Otherwise the log is trusted, so that a list that still names a dead voter stops nothing.
   */
  static boolean mayBeOutgrown(
      VoterStatus highest, List<Address> configured, Map<Address, VoterStatus> heard) {
    long emptied =
        highest.voters().stream()
            .filter(voter -> !configured.contains(voter))
            .map(heard::get)
            .filter(status -> status != null && !status.whole())
            .count();
    return highest.quorum() - emptied <= Math.max(1, (configured.size() - 1) / 2);
  }

  /**
   * A change that the longest log has begun may have ended, or may have reached no other log. So
   * the voters from before it may have decided alone, and so may those from after it.
   */
  private static @Nullable Stuck lostMajority(VoterStatus highest, Predicate<Address> isLost) {
    Stuck stuck = lostMajority(highest.votersBefore(), isLost);
    return stuck != null ? stuck : lostMajority(highest.votersAfter(), isLost);
  }

  private static @Nullable Stuck lostMajority(List<Address> voters, Predicate<Address> isLost) {
    List<Address> lost = voters.stream().filter(isLost).toList();
    if (lost.size() < Peers.majorityOf(voters)) {
      return null;
    }
    return new Stuck(
        ("a majority of the voters (%s) came back empty or damaged, so acknowledged commits may be"
                + " lost. Give them their data back, or stop every node and run `abreast recover`"
                + " on the folder with the most data")
            .formatted(Peers.list(lost)));
  }

  /** A new cluster has no log to say who votes, so all must have been told the same. */
  private static @Nullable Stuck disagreement(
      List<Address> voters, Map<Address, VoterStatus> heard) {
    for (Address voter : voters) {
      List<Address> theirs = Objects.requireNonNull(heard.get(voter)).voters();
      if (!Set.copyOf(theirs).equals(Set.copyOf(voters))) {
        return new Stuck(
            "%s was started with the voters %s, not %s: give every voter the same list"
                .formatted(voter, Peers.list(theirs), Peers.list(voters)));
      }
    }
    return null;
  }
}

package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a voter says of itself to one that is starting.
 *
 * @param nonce drawn afresh by each process
 * @param position the end of its log, all of which is on disk
 * @param voters all who vote according to that log, or else those that it was started with
 * @param clusterId empty until it has joined one
 * @param whole false if it started empty or damaged, and has not caught up since
 * @param leads whether it is the leader
 * @param quorum the fewest of those voters that can have committed a change that it has missed
 * @param epoch the highest that it has stored, or 0 if it has none. It is odd while the cluster has
 *     one voter, and even while it has several
 * @param agreedMillis the present time by the last {@linkplain ClusterClock agreement} that it
 *     knows of, or 0 if it knows of none
 * @param leaving those of its voters whose removal its log has begun and not ended
 * @param joining the same for those that are being added
 * @param absence null unless it has something to say of an absent voter
 */
record VoterStatus(
    long nonce,
    long term,
    LogPosition position,
    List<Address> voters,
    String clusterId,
    boolean whole,
    boolean leads,
    Capabilities capabilities,
    int quorum,
    long epoch,
    long agreedMillis,
    List<Address> leaving,
    List<Address> joining,
    @Nullable Absence absence) {

  /**
   * Whether its log names a single voter, though the other has known several since. That voter
   * needs no vote to raise its term, so the end of such a log can't be compared with any other.
   * Without its epoch, this has to be assumed.
   */
  boolean isOutgrownBy(VoterStatus other) {
    return voters.size() == 1
        && other.voters.size() > 1
        && other.epoch % 2 == 0
        && other.epoch > epoch;
  }

  /** The one with the longest log, or the first of those. */
  static VoterStatus highestOf(Collection<VoterStatus> some) {
    return some.stream().max(Comparator.comparing(VoterStatus::position)).orElseThrow();
  }

  /** Those who voted before the change that its log has begun, or else the present voters. */
  List<Address> votersBefore() {
    return voters.stream().filter(voter -> !joining.contains(voter)).toList();
  }

  /** Those who vote once that change has ended. */
  List<Address> votersAfter() {
    return voters.stream().filter(voter -> !leaving.contains(voter)).toList();
  }

  /** Whether its log has begun to put a standby in this voter's place. */
  boolean isReplacing(Address voter) {
    return leaving.equals(List.of(voter)) && joining.size() == 1;
  }

  /** The absent voter for which this answer stands too, or null. */
  @Nullable Address answersFor() {
    if (absence == null || absence.stage() != Absence.Stage.VOUCHING) {
      return null;
    }
    List<Address> three = isReplacing(absence.voter()) ? votersBefore() : voters;
    return three.size() == 3 && three.contains(absence.voter()) ? absence.voter() : null;
  }

  /** Whether it holds commits, or held some and has lost them. */
  boolean showsHistory() {
    return LogPosition.FOUNDING.isBelow(position) || (!whole && !clusterId.isEmpty());
  }
}

package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.PeerSecurity;
import dev.abreast.replication.storage.CheckpointSchedule;
import dev.abreast.replication.storage.DataFolder;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a voter starts with. Addresses are those of client ports.
 *
 * @param self the address that the other voters know this one by
 * @param listen the address to bind
 * @param voters the voters of a new cluster, this one among them. Later the log says who votes, and
 *     these are only whom to ask.
 * @param overruledVoters the operator's list, if that lacks this node and so has given way to
 *     {@code voters}. Otherwise it is empty
 * @param checkpointLogBytes the least log that is worth a checkpoint
 * @param absenceMillis the silence after which one of three voters is {@linkplain Exclusion
 *     excluded}
 */
public record RaftConfig(
    Address self,
    Address listen,
    List<Address> voters,
    List<Address> overruledVoters,
    DataFolder folder,
    PeerSecurity security,
    LongSupplier clockMillis,
    long checkpointLogBytes,
    CommitRoom room,
    long absenceMillis) {
  /** Longer than a process takes to start again and open its port. */
  public static final long ABSENCE_MILLIS = 10_000;

  /** With the system's clock, this process's heap, and the usual distance between checkpoints. */
  public RaftConfig(
      Address self,
      Address listen,
      List<Address> voters,
      DataFolder folder,
      PeerSecurity security) {
    this(
        self,
        listen,
        voters,
        List.of(),
        folder,
        security,
        System::currentTimeMillis,
        CheckpointSchedule.LEAST_LOG_BYTES,
        CommitRoom.OF_THIS_PROCESS,
        ABSENCE_MILLIS);
  }

  /** Every other node on its lists of voters. */
  List<Address> others() {
    return lists().stream()
        .flatMap(List::stream)
        .filter(voter -> !voter.equals(self))
        .distinct()
        .toList();
  }

  /** Each list that may name the present voters. */
  List<List<Address>> lists() {
    return List.of(voters, overruledVoters);
  }
}

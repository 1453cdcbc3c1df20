package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.util.List;
import java.util.Map;

/**
 * The operator's word that no process runs at some voters' addresses. A starting voter then counts
 * each as having answered with an empty disk. It is never stored.
 *
 * @param nonces those of the other voters. It lapses if one of them restarts, as a round would
 */
record WriteOff(List<Address> gone, Map<Address, Long> nonces) {
  static final WriteOff NONE = new WriteOff(List.of(), Map.of());

  /** The voters that need not answer in this round. */
  List<Address> goneIn(Map<Address, VoterStatus> round) {
    boolean holds =
        gone.stream().noneMatch(round::containsKey)
            && round.values().stream().anyMatch(VoterStatus::showsHistory)
            && nonces.entrySet().stream()
                .allMatch(noted -> {
                  VoterStatus status = round.get(noted.getKey());
                  return status != null && status.nonce() == noted.getValue();
                });
    return holds ? gone : List.of();
  }
}

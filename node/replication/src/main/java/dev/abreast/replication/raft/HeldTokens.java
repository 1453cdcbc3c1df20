package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.abreast.replication.peer.Address;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The {@link StopToken}s that other voters have left with this one, at most one each, in memory
 * only. A token is spent before this voter does anything that could get its owner admitted: by
 * answering its round, by taking part in a barrier that may be its own, or by honouring the token
 * itself. Any thread may call it.
 */
final class HeldTokens {
  private final Map<Address, RaftMessages.Deposit> unspent = new HashMap<>();

  /** Only the process that has spent a token may hear again that it did. */
  private final Map<Address, RaftMessages.Redeem> redeemed = new HashMap<>();

  /** Takes a token if its owner and this voter, which has caught up, agree on the voters. */
  synchronized boolean take(Address owner, RaftMessages.Deposit deposit, Membership members) {
    if (!agree(deposit, members) || !members.voters().contains(owner)) {
      return false;
    }
    unspent.put(owner, deposit);
    return true;
  }

  /** Once the voters have changed, a majority of them may do without every holder. */
  synchronized boolean redeem(Address owner, RaftMessages.Redeem claim, Membership members) {
    RaftMessages.Deposit deposit = unspent.remove(owner);
    if (deposit != null && deposit.token() == claim.token() && agree(deposit, members)) {
      redeemed.put(owner, claim);
    }
    return claim.equals(redeemed.get(owner));
  }

  /** Sees every request before it is served. */
  synchronized void onRequest(Address from, Object request) {
    if (unspent.isEmpty()) {
      return;
    }
    if (request == RaftMessages.Ask.STATUS || request == RaftMessages.Ask.BARRIER) {
      unspent.remove(from);
    } else if (request instanceof InstallSnapshotRequest) {
      // It may stand for any barrier.
      unspent.clear();
    } else if (request instanceof AppendEntriesRequest append) {
      spendOnBarriers(append);
    }
  }

  private void spendOnBarriers(AppendEntriesRequest append) {
    int end = 0;
    for (EntryMeta meta : append.getEntriesList()) {
      int start = end;
      end += (int) meta.getDataLen();
      if (start < end && append.getData().byteAt(start) == 0) {
        ByteBuffer entry = append.getData().substring(start, end).asReadOnlyByteBuffer();
        unspent.keySet().removeIf(owner -> ControlEntry.mayAdmit(entry, owner));
      }
    }
  }

  private static boolean agree(RaftMessages.Deposit deposit, Membership members) {
    return members.outgoing().isEmpty()
        && Set.copyOf(members.voters()).equals(Set.copyOf(deposit.voters()));
  }
}

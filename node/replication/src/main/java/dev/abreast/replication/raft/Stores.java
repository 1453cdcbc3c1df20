package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Hands JRaft our files in place of its own. */
final class Stores implements JRaftServiceFactory, RaftMetaStorage {
  private final Address self;
  private final RaftDisk disk;
  private final Snapshots snapshots;
  private final BooleanSupplier mayStand;
  private final Consumer<Throwable> onFatal;

  Stores(
      Address self,
      RaftDisk disk,
      Snapshots snapshots,
      BooleanSupplier mayStand,
      Consumer<Throwable> onFatal) {
    this.self = self;
    this.disk = disk;
    this.snapshots = snapshots;
    this.mayStand = mayStand;
    this.onFatal = onFatal;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return disk.log();
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshots;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return this;
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public long getTerm() {
    return disk.vote().term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidate = disk.vote().votedFor();
    return candidate.isEmpty() ? PeerId.emptyPeer() : Peers.id(Address.parse(candidate));
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  /**
   * Every candidacy starts here, even that of a voter whose log says that it needs no other vote.
   * JRaft gives it up on false.
   */
  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    try {
      disk.vote().vote(term, candidate.isEmpty() ? "" : candidate.toString());
    } catch (IOException e) {
      // JRaft would carry on in a term that it couldn't store.
      onFatal.accept(e);
      return false;
    }
    return !candidate.equals(Peers.id(self)) || mayStand.getAsBoolean();
  }

  @Override
  public void shutdown() {}
}

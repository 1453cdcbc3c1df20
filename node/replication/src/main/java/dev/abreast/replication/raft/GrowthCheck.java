package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds out whether a voter whose log names only itself was put back to before the cluster grew. It
 * can't tell that from a restart, and knows nobody to ask, so it asks whoever speaks to it, and
 * hears what {@link LonePeers} tell it. The state belongs to the transport's thread.
 */
final class GrowthCheck {
  /** How long it listens before it leads. Voters that miss it dial at least once a second. */
  static final long LISTEN_MILLIS = 1_500;

  private static final long ASK_GAP_MILLIS = 200;
  private static final long ANSWER_TIMEOUT_MILLIS = 2_500;

  private final Address self;
  private final DataFolder folder;
  private final Transport transport;
  private final Supplier<VoterStatus> own;
  private final Consumer<Throwable> onFatal;
  private long nextAskNanos = System.nanoTime();

  GrowthCheck(
      RaftConfig config,
      Transport transport,
      Supplier<VoterStatus> own,
      Consumer<Throwable> onFatal) {
    self = config.self();
    folder = config.folder();
    this.transport = transport;
    this.own = own;
    this.onFatal = onFatal;
  }

  /** Whether this voter is alone, and has an epoch by which others could show it to be wrong. */
  boolean applies() {
    VoterStatus status = own.get();
    return status.whole() && status.voters().equals(List.of(self)) && status.epoch() != 0;
  }

  /** To be called before this voter can lead, and so take an epoch. */
  void noteLostEpoch() throws IOException {
    VoterStatus status = own.get();
    if (status.voters().equals(List.of(self)) && status.showsHistory() && status.epoch() == 0) {
      folder.noteLostEpoch();
    }
  }

  void onRequest(Address from) {
    if (System.nanoTime() - nextAskNanos < 0) {
      return;
    }
    nextAskNanos = System.nanoTime() + MILLISECONDS.toNanos(ASK_GAP_MILLIS);
    if (applies()) {
      transport.call(
          from,
          Transport.Channel.CONTROL,
          RaftMessages.Ask.STATUS,
          ANSWER_TIMEOUT_MILLIS,
          answer -> {
            if (answer instanceof VoterStatus status) {
              hear(status);
            }
          });
    }
  }

  /** Ends this voter if the other has known it in a later cluster of several. */
  void hear(VoterStatus other) {
    if (applies() && own.get().isOutgrownBy(other) && other.voters().contains(self)) {
      onFatal.accept(verdictOn(other.voters()));
    }
  }

  private IOException verdictOn(List<Address> voters) {
    if (folder.hasLostEpoch()) {
      return new IOException(
          ("another node counts this only voter among %s. This one once lost its epoch, so it"
                  + " can't tell which of them is out of date, and has changed nothing. If the other"
                  + " was removed, stop it and empty its folder. If the cluster has grown since"
                  + " this folder was written, move %s elsewhere and start on an empty one")
              .formatted(Peers.list(voters), folder.path()));
    }
    return new DivergedException(
        "it is from when this was the only voter, and the cluster has since grown to "
            + Peers.list(voters),
        voters);
  }
}

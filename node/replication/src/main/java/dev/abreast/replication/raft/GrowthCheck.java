package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a voter whose log names only itself was put back to before the cluster grew. It
 * can't tell that from a restart, and knows nobody to ask, so it asks whoever speaks to it, and
 * hears what others {@linkplain #warn tell it}. The state belongs to the transport's thread.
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

  /** It is read at the start, before a checkpoint can hide it. Null if it was not alone then. */
  private volatile @Nullable LogPosition aloneSince;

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

  /** To be called before any other voter is heard. */
  void start(RaftDisk disk) {
    aloneSince = disk.isWhole() ? disk.aloneSince(self) : null;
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

  /** Tells another voter that it has been outgrown, since it may be unable to dial back and ask. */
  void warn(Address other, VoterStatus its) {
    VoterStatus status = own.get();
    if (its.epoch() != 0 && its.isOutgrownBy(status)) {
      transport.tell(other, Transport.Channel.CONTROL, status);
    }
  }

  /** Ends this voter if the other may have known it in a later cluster of several. */
  void hear(VoterStatus other) {
    if (applies() && own.get().isOutgrownBy(other) && other.voters().contains(self)) {
      onFatal.accept(verdictOn(other));
    }
  }

  private IOException verdictOn(VoterStatus other) {
    String voters = Peers.list(other.voters());
    if (provesGrowth(other)) {
      return new DivergedException(
          "it is from when this was the only voter, and the cluster has since grown to " + voters,
          other.voters());
    }
    return new IOException(
        ("another node counts this only voter among %s. This one can't tell which of them is out"
                + " of date, and has changed nothing. If the other was removed or never added, stop"
                + " it and empty its folder. If the cluster has grown since this folder was"
                + " written, move %s elsewhere and start on an empty one")
            .formatted(voters, folder.path()));
  }

  /**
   * A later epoch is no proof, since this voter may have missed its own, or lost it. The other's
   * log must go on from where this one was alone, as that of a removed voter can't. It must also
   * have ended an addition, since one that it has only begun may have come to nothing.
   */
  private boolean provesGrowth(VoterStatus other) {
    LogPosition since = Objects.requireNonNullElse(aloneSince, own.get().position());
    return since.isBelow(other.position()) && other.quorum() > 1;
  }
}

package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Message.Blocks;
import dev.abreast.replication.feed.Message.Confirm;
import dev.abreast.replication.feed.Message.Confirmed;
import dev.abreast.replication.feed.Message.Disputed;
import dev.abreast.replication.feed.Message.Forward;
import dev.abreast.replication.feed.Message.Outcomes;
import dev.abreast.replication.feed.Message.Outvoted;
import dev.abreast.replication.feed.Message.Overview;
import dev.abreast.replication.feed.Message.Place;
import dev.abreast.replication.peer.Address;
import java.util.List;

/** The link to the next node toward the leader: a replica's parent, or a follower's leader. */
final class Parent implements Upstream, Connection.Handler {
  private final Feed feed;
  private final Address address;
  private final Connection connection;
  private Place place = Place.NOWHERE;

  Parent(Feed feed, Address address, Connection connection) {
    this.feed = feed;
    this.address = address;
    this.connection = connection;
    connection.handWith(this);
  }

  Address address() {
    return address;
  }

  Connection connection() {
    return connection;
  }

  Place place() {
    return place;
  }

  boolean isSilent() {
    return connection.silenceNanos() >= Timing.SILENT;
  }

  /** Whether a commit sent this way can be expected to reach the leader. */
  boolean isUsable() {
    return place.usable() && !isSilent();
  }

  @Override
  public void forward(long id, List<byte[]> commits, Runnable gone) {
    connection.send(
        new Forward(id, commits),
        bytes -> {
          if (bytes < 0) {
            gone.run();
          }
        });
  }

  @Override
  public void confirm(long id, boolean urgent) {
    connection.send(
        new Confirm(
            id,
            urgent,
            feed.ring.head(),
            feed.host.epoch(),
            feed.logIndex(),
            feed.consoleLag(),
            feed.host.diskRoom()));
  }

  @Override
  public void onMessage(Message message) {
    switch (message) {
      case Blocks blocks -> feed.onBlocks(this, blocks.blocks());
      case Outcomes outcomes -> feed.forwarder.onOutcomes(outcomes.id(), outcomes.outcomes());
      case Confirmed confirmed ->
          feed.freshness.onConfirmed(confirmed.id(), confirmed.leader(), true);
      case Disputed _ -> feed.freshness.distrust(Leadership.DISPUTED);
      // The verdict of voters that lack this node may be that of an only voter on an old disk.
      case Outvoted(List<Address> voters) when !voters.contains(feed.options.self()) ->
          connection.close("this node is not one of its voters");
      case Outvoted(List<Address> voters) ->
          feed.onDiverged("a majority of the voters agrees with the leader's graph", voters);
      case Overview overview -> feed.onOverview(this, overview);
      case Place next -> {
        place = next;
        if (next.path().contains(feed.options.self())) {
          connection.close("it is below this node in the tree");
        }
        feed.review();
      }
      default -> connection.close("it sent " + message.getClass().getSimpleName() + " as a parent");
    }
  }

  @Override
  public void onClose(String reason) {
    feed.onParentClosed(this, reason);
  }
}

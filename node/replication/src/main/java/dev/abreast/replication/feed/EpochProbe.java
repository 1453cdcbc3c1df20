package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Message.Attach;
import dev.abreast.replication.feed.Message.Confirm;
import dev.abreast.replication.feed.Message.Confirmed;
import dev.abreast.replication.peer.Address;
import java.util.function.LongConsumer;

/** Asks a leader of release 0.3.0 for its epoch, which it tells only to those that follow it. */
final class EpochProbe implements Connection.Handler {
  private final Connection connection;
  private final LongConsumer answer;

  private EpochProbe(Connection connection, LongConsumer answer) {
    this.connection = connection;
    this.answer = answer;
  }

  static void send(Feed feed, Address leader, LongConsumer answer) {
    Connection connection = Connection.dial(feed.environment, leader);
    connection.handWith(new EpochProbe(connection, answer));
    connection.send(new Attach(feed.options.self()));
    // The leader would take this voter's epoch for its own, so it is not told it.
    connection.send(new Confirm(1, false, feed.ring.head(), 0, Confirm.NO_INDEX));
    feed.environment.schedule(Timing.LOST, () -> connection.close("it gave no answer"));
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof Confirmed confirmed) {
      connection.close("it has answered");
      answer.accept(confirmed.leader().epoch());
    }
  }

  @Override
  public void onClose(String reason) {}
}

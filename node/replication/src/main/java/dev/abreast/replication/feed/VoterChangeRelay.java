package dev.abreast.replication.feed;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.replication.feed.Message.ChangeVoter;
import dev.abreast.replication.feed.Message.VotersChanged;
import dev.abreast.replication.peer.Address;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a change of the voters on to the leader, over a link of its own. Behind a load balancer,
 * an operator can't choose the node that gets the request.
 */
final class VoterChangeRelay implements Connection.Handler {
  private final Feed feed;
  private final Address leader;
  private final Connection connection;
  private final Consumer<@Nullable Failure> answer;
  private boolean isOver;

  private VoterChangeRelay(Feed feed, Address leader, Consumer<@Nullable Failure> answer) {
    this.feed = feed;
    this.leader = leader;
    this.answer = answer;
    connection = Connection.dial(feed.environment, leader);
  }

  /** Always answers, with null once the change is made. */
  static void send(Feed feed, ChangeVoter change, Consumer<@Nullable Failure> answer) {
    Address leader = feed.leader();
    if (leader == null) {
      answer.accept(new Failure(ErrorCode.UNAVAILABLE, "this node knows of no leader; try again"));
      return;
    }
    VoterChangeRelay relay = new VoterChangeRelay(feed, leader, answer);
    relay.connection.handWith(relay);
    relay.connection.send(change);
    relay.watch();
  }

  /** The leader's end, which shows that it is there for as long as a newcomer copies the graph. */
  static void serve(Feed feed, Connection connection, ChangeVoter change) {
    boolean[] isOver = {false};
    feed.changeOwnVoters(
        change,
        failure -> {
          isOver[0] = true;
          connection.send(new VotersChanged(feed.voters(), failure));
        });
    new Runnable() {
      @Override
      public void run() {
        if (!isOver[0]) {
          connection.send(Message.Place.NOWHERE);
          feed.environment.schedule(Timing.SILENT, this);
        }
      }
    }.run();
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof VotersChanged changed) {
      if (changed.failure() == null) {
        feed.news.onVoters(changed.voters());
      }
      end(changed.failure());
      connection.close("it has answered");
    }
  }

  @Override
  public void onClose(String reason) {
    end(
        new Failure(
            ErrorCode.UNAVAILABLE,
            "the voters may not have changed, since the leader gave no answer (%s: %s): try again, or ask the leader itself"
                .formatted(leader, reason)));
  }

  private void watch() {
    if (connection.silenceNanos() >= Timing.LOST) {
      connection.close("it fell silent");
    } else if (!isOver) {
      feed.environment.schedule(Timing.TICK, this::watch);
    }
  }

  private void end(@Nullable Failure failure) {
    if (!isOver) {
      isOver = true;
      answer.accept(failure);
    }
  }
}

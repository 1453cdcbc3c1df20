package dev.abreast.bench.net;

import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A connection that only tells a lookout how its node is. It belongs to its lane's thread. */
final class Scout implements Lookout.Scout, Socket.Listener {
  /** One process stands for thousands of clients, and has no files for a scout of each. */
  static final Semaphore ROOM = new Semaphore(500);

  private final Lane lane;
  private final Lookout lookout;
  private final Consumer<String> move;
  private final Socket socket;
  private boolean closed;

  /** The caller must have taken a permit of {@link #ROOM}. */
  Scout(Lane lane, int node, Lookout lookout, Consumer<String> move) {
    this.lane = lane;
    this.lookout = lookout;
    this.move = move;
    socket = lane.dialer().dial(lane.loops().get(), node, false, this);
  }

  @Override
  public void onMessage(byte[] json, long readNanos) {
    ifOpen(() -> {
      switch (ResponseJson.decode(json, 0, json.length)) {
        case Response.Hello _ -> lookout.onScoutLag(0);
        case Response.NodeLag(long millis) -> lookout.onScoutLag(millis);
        case Response.Refused _ -> lookout.onScoutLost();
        default -> {}
      }
    });
  }

  @Override
  public void onClose(String reason, boolean silent, long nanos) {
    ifOpen(lookout::onScoutLost);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      socket.close();
      ROOM.release();
    }
  }

  @Override
  public void follow(String reason) {
    move.accept("the node " + reason);
  }

  private void ifOpen(Runnable event) {
    lane.inbox()
        .execute(() -> {
          if (!closed) {
            event.run();
          }
        });
  }
}

package dev.abreast.client;

import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Gives a link's {@link Lookout} its timer and its scouts. Owned by the client's thread. */
final class Scouting implements Lookout.Client {
  private final Environment environment;
  private final NodeDirectory nodes;
  private final Link link;
  private final Lookout lookout;
  private Environment.Timer review = Environment.Timer.NONE;
  private @Nullable URI watched;

  Scouting(Environment environment, NodeDirectory nodes, Link link) {
    this.environment = environment;
    this.nodes = nodes;
    this.link = link;
    lookout = new Lookout(this, environment.random());
  }

  void watch(URI node) {
    watched = node;
  }

  void stop() {
    watched = null;
    review.cancel();
    lookout.stop();
  }

  boolean isLate() {
    return lookout.isLate();
  }

  void onLag(long millis) {
    lookout.onLag(millis);
  }

  @Override
  public long monotonicMillis() {
    return environment.monotonicMillis();
  }

  @Override
  public void reviewIn(long millis) {
    review.cancel();
    review = environment.schedule(millis, lookout::review);
  }

  @Override
  public Lookout.@Nullable Scout scout() {
    return watched == null ? null : nodes.besides(watched).map(Scout::new).orElse(null);
  }

  private final class Scout implements Lookout.Scout, Environment.SocketListener {
    private final URI node;
    private final Environment.Socket socket;
    private boolean greeted;
    private boolean closed;

    Scout(URI node) {
      this.node = node;
      socket = environment.open(node, this);
    }

    @Override
    public void onOpen() {
      if (!closed) {
        link.presentOn(socket);
      }
    }

    @Override
    public void onProgress() {}

    @Override
    public void onMessage(byte[] message) {
      try {
        if (!closed) {
          receive(ResponseJson.decode(message, 0, message.length));
        }
      } catch (ProtocolViolation e) {
        onClose(e.toString());
      }
    }

    private void receive(Response response) {
      if (response instanceof Response.Hello hello && link.objection(hello) == null) {
        greeted = true;
        nodes.reached(node);
        lookout.onScoutLag(0);
      } else if (response instanceof Response.NodeLag lag && greeted) {
        lookout.onScoutLag(lag.millis());
      } else if (response instanceof Response.Hello || response instanceof Response.Refused) {
        onClose("refused");
      }
    }

    @Override
    public void onClose(String reason) {
      if (!closed) {
        nodes.failed(node);
        lookout.onScoutLost();
      }
    }

    @Override
    public void close() {
      closed = true;
      socket.close();
    }

    @Override
    public void follow(String reason) {
      link.moveTo(node, reason);
    }
  }
}

package dev.abreast.client;

import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Response;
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

  private final class Scout extends SideConnection implements Lookout.Scout {
    private boolean greeted;

    Scout(URI node) {
      super(environment, link, node);
    }

    @Override
    void onGreeted(Response.Hello hello) {
      greeted = true;
      nodes.reached(node);
      if (hello.full()) {
        onLost();
      } else {
        lookout.onScoutLag(0);
      }
    }

    @Override
    void onOther(Response response) {
      if (response instanceof Response.NodeLag lag && greeted) {
        lookout.onScoutLag(lag.millis());
      }
    }

    @Override
    void onLost() {
      nodes.failed(node);
      lookout.onScoutLost();
    }

    @Override
    public void follow(String reason) {
      link.moveTo(node, reason);
    }
  }
}

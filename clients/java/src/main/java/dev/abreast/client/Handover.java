package dev.abreast.client;

import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a link from a node that is stopping to another. A <b>forerunner</b> first opens the same
 * groups there, while the old node still keeps them live. The link then finds their views ready.
 * Owned by the client's thread.
 */
final class Handover {
  /** After the link has left, the forerunner keeps the views in use for this long. */
  private static final long OVERLAP_MILLIS = 1000;

  private final Environment environment;
  private final NodeDirectory nodes;
  private final Link link;
  private @Nullable Forerunner forerunner;

  /** The node that has greeted the forerunner, until the link leaves for it. */
  private @Nullable URI destination;

  private Environment.Timer overlap = Environment.Timer.NONE;

  Handover(Environment environment, NodeDirectory nodes, Link link) {
    this.environment = environment;
    this.nodes = nodes;
    this.link = link;
  }

  void begin(URI stopping, List<Request> groups) {
    close();
    URI next = groups.isEmpty() ? null : nodes.bestBesides(stopping).orElse(null);
    if (next == null) {
      askToLeave();
    } else {
      forerunner = new Forerunner(next, groups);
    }
  }

  /** The link has left its node. Returns where it should go, if a forerunner is there. */
  @Nullable URI onLeft() {
    URI to = destination;
    destination = null;
    if (forerunner == null || to == null) {
      close();
    } else {
      forerunner.isAwaited = false;
      overlap = environment.schedule(OVERLAP_MILLIS, this::close);
    }
    return to;
  }

  void close() {
    overlap.cancel();
    if (forerunner != null) {
      forerunner.close();
    }
    forerunner = null;
    destination = null;
  }

  private void askToLeave() {
    link.send(RequestJson.encode(new Request.Leave(Protocol.NO_ID)));
  }

  private final class Forerunner extends SideConnection {
    private final List<Request> groups;
    private final Set<Long> unready = new HashSet<>();
    private boolean isAwaited = true;

    Forerunner(URI node, List<Request> groups) {
      super(environment, link, node);
      this.groups = groups;
    }

    @Override
    void onGreeted(Response.Hello hello) {
      nodes.reached(node);
      destination = node;
      for (Request group : groups) {
        unready.add(group.id());
        send(group);
      }
    }

    @Override
    void onOther(Response response) {
      if (response instanceof Response.Push && unready.remove(response.id()) && unready.isEmpty()) {
        endWait();
      }
    }

    @Override
    void onLost() {
      nodes.failed(node);
      Handover.this.close();
      endWait();
    }

    private void endWait() {
      if (isAwaited) {
        isAwaited = false;
        askToLeave();
      }
    }
  }
}

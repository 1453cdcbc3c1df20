package dev.abreast.client;

import dev.abreast.protocol.Response;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out over side connections whether nodes would take a link. Owned by the client's thread.
 */
final class Probes {
  private final Environment environment;
  private final Link link;
  private final Map<URI, Probe> open = new HashMap<>();

  Probes(Environment environment, Link link) {
    this.environment = environment;
    this.link = link;
  }

  void start(URI node, Runnable onGreeted) {
    open.computeIfAbsent(node, address -> new Probe(address, onGreeted));
  }

  void close() {
    List.copyOf(open.values()).forEach(Probe::end);
  }

  private final class Probe extends SideConnection {
    private final Runnable whenGreeted;
    private final Environment.Timer limit;

    Probe(URI node, Runnable whenGreeted) {
      super(environment, link, node);
      this.whenGreeted = whenGreeted;
      limit = environment.schedule(link.helloTimeoutMillis(), this::end);
    }

    @Override
    void onGreeted(Response.Hello hello) {
      whenGreeted.run();
      end();
    }

    @Override
    void onLost() {
      end();
    }

    void end() {
      if (open.remove(node, this)) {
        limit.cancel();
        super.close();
      }
    }
  }
}

package dev.abreast.client;

import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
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

  private final class Probe implements Environment.SocketListener {
    private final URI node;
    private final Runnable onGreeted;
    private final Environment.Socket socket;
    private final Environment.Timer limit;

    Probe(URI node, Runnable onGreeted) {
      this.node = node;
      this.onGreeted = onGreeted;
      socket = environment.open(node, this);
      limit = environment.schedule(link.helloTimeoutMillis(), this::end);
    }

    @Override
    public void onOpen() {
      if (equals(open.get(node))) {
        link.presentOn(socket);
      }
    }

    @Override
    public void onProgress() {}

    @Override
    public void onMessage(byte[] message) {
      try {
        Response response = ResponseJson.decode(message, 0, message.length);
        if (response instanceof Response.Hello hello && link.objection(hello) == null) {
          onGreeted.run();
        }
        if (response instanceof Response.Hello || response instanceof Response.Refused) {
          end();
        }
      } catch (ProtocolViolation e) {
        end();
      }
    }

    @Override
    public void onClose(String reason) {
      end();
    }

    void end() {
      if (open.remove(node, this)) {
        limit.cancel();
        socket.close();
      }
    }
  }
}

package dev.abreast.bench.net;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.function.Consumer;

/** A connection that only tells a lookout how its node is. It belongs to its owner's thread. */
final class Scout implements Lookout.Scout, Socket.Listener {
  /** Kept for the process's own files, and for sockets that are closing. */
  private static final int SPARE_FILES = 300;

  private static final long MOST_SOCKETS =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount()
          - SPARE_FILES;

  private final LinkOwner linkOwner;
  private final Lookout lookout;
  private final Consumer<String> move;
  private final Socket socket;
  private boolean closed;

  /** One process stands for thousands of clients, and may have no file for a scout of each. */
  static boolean hasRoom(Dialer dialer) {
    return dialer.sockets() < MOST_SOCKETS;
  }

  Scout(LinkOwner linkOwner, URI node, Lookout lookout, Consumer<String> move) {
    this.linkOwner = linkOwner;
    this.lookout = lookout;
    this.move = move;
    socket = linkOwner.dialer().dial(linkOwner.loops().get(), node, false, this);
  }

  @Override
  public void onMessage(byte[] json, long readNanos) {
    ifOpen(() -> {
      switch (ResponseJson.decode(json, 0, json.length)) {
        case Response.Hello hello when hello.full() -> lookout.onScoutLost();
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
    }
  }

  @Override
  public void follow(String reason) {
    move.accept("the node " + reason);
  }

  private void ifOpen(Runnable event) {
    linkOwner
        .urgentInbox()
        .execute(() -> {
          if (!closed) {
            event.run();
          }
        });
  }
}

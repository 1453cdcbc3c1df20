package dev.abreast.bench.net;

import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a console's group on another node before it leaves its own, as the client libraries do. It
 * belongs to its owner's thread.
 */
final class Forerunner implements Socket.Listener {
  private static final long OVERLAP_MILLIS = 1000;

  private final LinkOwner linkOwner;
  private final URI node;
  private final List<byte[]> requests;
  private final Socket socket;
  private @Nullable Consumer<Boolean> onDone;
  private boolean isWelcome;

  /** Calls {@code onDone} with whether the group has its rows there, once it has or has failed. */
  Forerunner(LinkOwner linkOwner, URI node, List<byte[]> requests, Consumer<Boolean> onDone) {
    this.linkOwner = linkOwner;
    this.node = node;
    this.requests = requests;
    this.onDone = onDone;
    socket = linkOwner.dialer().dial(linkOwner.loops().get(), node, false, this);
  }

  /** The console has left its node. Returns where it should go, if anywhere. */
  @Nullable URI onLeft() {
    onDone = null;
    if (!linkOwner.thread().isShuttingDown()) {
      var _ = linkOwner.thread().schedule(socket::close, OVERLAP_MILLIS, TimeUnit.MILLISECONDS);
    }
    return isWelcome ? node : null;
  }

  @Override
  public void onMessage(byte[] json, long readNanos) {
    linkOwner.inbox().execute(() -> receive(json));
  }

  @Override
  public void onClose(String reason, boolean silent, long nanos) {
    linkOwner.inbox().execute(() -> finish(false));
  }

  private void receive(byte[] json) {
    if (onDone == null) {
      return;
    }
    switch (ResponseJson.decode(json, 0, json.length)) {
      case Response.Hello hello -> {
        socket.agreeTo(hello);
        isWelcome = true;
        requests.forEach(socket::write);
        socket.flush();
      }
      case Response.Snapshot _ -> finish(true);
      case Response.Refused _ -> finish(false);
      default -> {}
    }
  }

  private void finish(boolean isServed) {
    isWelcome = isServed;
    if (onDone != null) {
      onDone.accept(isServed);
      onDone = null;
    }
  }
}

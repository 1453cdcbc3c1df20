package dev.abreast.bench.net;

import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a console's group on another node before it leaves its own, and then gives it that
 * connection, as the client libraries do. It belongs to its owner's thread.
 */
final class Forerunner implements Socket.Listener {
  /** The id of its group, which no console uses. */
  static final long GROUP_ID = 2;

  private static final long OVERLAP_MILLIS = 1000;

  private final LinkOwner linkOwner;
  final URI node;
  private final List<byte[]> requests;
  private final Socket socket;
  private @Nullable Consumer<Boolean> onDone;
  private Response.@Nullable Hello greeting;
  private boolean isReady;

  /** Who gets the socket's events, once it has been passed on. */
  private volatile Socket.@Nullable Listener heir;

  /** Calls {@code onDone} with whether the group has its rows there, once it has or has failed. */
  Forerunner(LinkOwner linkOwner, URI node, List<byte[]> requests, Consumer<Boolean> onDone) {
    this.linkOwner = linkOwner;
    this.node = node;
    this.requests = requests;
    this.onDone = onDone;
    socket = linkOwner.dialer().dial(linkOwner.loops().get(), node, false, this);
  }

  /** The greeting of its node, unless that has yet to come or has not served it. */
  Response.@Nullable Hello greeting() {
    return greeting;
  }

  /** Whether its snapshot has arrived, so that nothing would wait behind that. */
  boolean isReady() {
    return isReady;
  }

  /** Gives up the socket, on which its group soon ends. */
  Socket passTo(Socket.Listener listener) {
    onDone = null;
    heir = listener;
    afterOverlap(() -> {
      socket.write(RequestJson.encode(new Request.Unsubscribe(GROUP_ID)));
      socket.flush();
    });
    return socket;
  }

  /** Its views stay in use for a moment, in case the console dials that node. */
  void close() {
    onDone = null;
    afterOverlap(socket::close);
  }

  private void afterOverlap(Runnable task) {
    if (!linkOwner.thread().isShuttingDown()) {
      var _ = linkOwner.thread().schedule(task, OVERLAP_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void onMessage(byte[] json, long readNanos) {
    pass(listener -> listener.onMessage(json, readNanos), () -> receive(json));
  }

  @Override
  public void onClose(String reason, boolean silent, long nanos) {
    pass(listener -> listener.onClose(reason, silent, nanos), () -> finish(false));
  }

  /** The socket may be passed on while an event waits in the inbox. */
  private void pass(Consumer<Socket.Listener> toHeir, Runnable otherwise) {
    Socket.Listener now = heir;
    if (now != null) {
      toHeir.accept(now);
      return;
    }
    linkOwner
        .inbox()
        .execute(() -> {
          Socket.Listener later = heir;
          if (later == null) {
            otherwise.run();
          } else {
            toHeir.accept(later);
          }
        });
  }

  private void receive(byte[] json) {
    if (onDone == null) {
      return;
    }
    switch (ResponseJson.decode(json, 0, json.length)) {
      case Response.Hello hello -> {
        socket.agreeTo(hello);
        greeting = hello;
        requests.forEach(socket::write);
        socket.flush();
      }
      case Response.Snapshot _ -> finish(true);
      case Response.Refused _ -> finish(false);
      default -> {}
    }
  }

  private void finish(boolean isServed) {
    isReady = isServed;
    greeting = isServed ? greeting : null;
    if (onDone != null) {
      onDone.accept(isServed);
      onDone = null;
    }
  }
}

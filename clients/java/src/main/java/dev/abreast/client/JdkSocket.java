package dev.abreast.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.protocol.HostNames;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Protocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Adapts the JDK's WebSocket, whose events come on its own threads, to the client's thread. */
final class JdkSocket implements Environment.Socket, WebSocket.Listener {
  /** Past this many unhandled messages, reading stops, and the node merges its pushes. */
  private static final int READ_AHEAD = 64;

  /** Frees a socket that the client gave up on while it was still opening. */
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(15);

  private static final long BACKLOG_MILLIS = 1000;

  private final AtomicInteger unhandled = new AtomicInteger();
  private final Executor clientThread;
  private final Environment.SocketListener listener;
  private final CompletableFuture<WebSocket> opened = new CompletableFuture<>();

  /** The JDK takes one send at a time, so each waits for this. Owned by the client's thread. */
  private CompletableFuture<WebSocket> lastSend = opened;

  /** The start of an unfinished message. The JDK calls its listener one event at a time. */
  private @Nullable StringBuilder parts;

  /** When reading last kept up. No message read since can have arrived much earlier. */
  private long keptUpAtNanos;

  private JdkSocket(Executor clientThread, Environment.SocketListener listener) {
    this.clientThread = clientThread;
    this.listener = listener;
  }

  static JdkSocket open(
      HttpClient http, URI node, Executor clientThread, Environment.SocketListener listener) {
    var socket = new JdkSocket(clientThread, listener);
    String offers = (node.getRawQuery() == null ? "?" : "&") + Protocol.OFFERS;
    var address = URI.create(NodeDirectory.socketAt(node) + offers);
    WebSocket.Builder builder = http.newWebSocketBuilder().connectTimeout(OPEN_TIMEOUT);
    socket.reportFailure(resolve(address).thenCompose(found -> builder.buildAsync(found, socket)));
    return socket;
  }

  private static CompletableFuture<URI> resolve(URI address) {
    if (!HostNames.hasUnderscore(address)) {
      return CompletableFuture.completedFuture(address);
    }
    return CompletableFuture.supplyAsync(() -> {
      try {
        return HostNames.resolved(address);
      } catch (IOException e) {
        throw new CompletionException(e);
      }
    });
  }

  @Override
  public void send(byte[] message) {
    lastSend = lastSend.thenCompose(socket -> socket.sendText(new String(message, UTF_8), true));
    reportFailure(lastSend);
  }

  @Override
  public void close() {
    Futures.whenDone(
        opened,
        (socket, error) -> {
          if (socket != null) {
            socket.abort();
          }
        });
  }

  @Override
  public void onOpen(WebSocket socket) {
    opened.complete(socket);
    clientThread.execute(listener::onOpen);
    socket.request(READ_AHEAD);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
    if (!last) {
      parts = (parts == null ? new StringBuilder() : parts).append(text);
      deliver(socket, listener::onProgress);
      return null;
    }
    byte[] message = (parts == null ? text : parts.append(text)).toString().getBytes(UTF_8);
    parts = null;
    deliver(socket, () -> listener.onMessage(message));
    return null;
  }

  private void deliver(WebSocket socket, Runnable event) {
    if (unhandled.incrementAndGet() < READ_AHEAD / 2) {
      keptUpAtNanos = System.nanoTime();
    }
    long arrivedNanos = keptUpAtNanos;
    clientThread.execute(() -> {
      unhandled.decrementAndGet();
      try {
        socket.request(1);
        long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivedNanos);
        if (waitedMillis > BACKLOG_MILLIS) {
          listener.onBacklog(waitedMillis);
        }
      } finally {
        event.run();
      }
    });
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
    closed("sent a binary message, so it is not an Abreast node");
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
    if (code == Protocol.GOING_AWAY) {
      clientThread.execute(listener::onDrain);
    } else {
      closed("closed the connection (" + code + ")");
    }
    return null;
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    closed(describe(error));
  }

  private void reportFailure(CompletableFuture<WebSocket> step) {
    Futures.whenDone(
        step,
        (socket, error) -> {
          if (error != null) {
            closed(describe(error));
          }
        });
  }

  private void closed(String reason) {
    clientThread.execute(() -> listener.onClose(reason));
  }

  private static String describe(Throwable error) {
    Throwable cause = error.getCause();
    if (error instanceof CompletionException && cause != null) {
      return describe(cause);
    }
    if (error instanceof ConnectException) {
      return "cannot be reached";
    }
    if (error instanceof WebSocketHandshakeException refused) {
      return "refused the WebSocket with HTTP status " + refused.getResponse().statusCode();
    }
    return "failed: " + error;
  }
}

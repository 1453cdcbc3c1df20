package dev.abreast.kit.history;

import dev.abreast.client.Environment;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import java.net.URI;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** One client's environment, with all that its sockets carry recorded, tokens aside. */
public record Tap(Environment world, Recorder recorder, int client) implements Environment {
  /** An auth message up to the text of its token. */
  private static final byte[] AUTH = RequestJson.encode(new Request.Auth(Protocol.NO_ID, ""));

  private static final int AUTH_PREFIX = AUTH.length - "\"}".length();

  @Override
  public Socket open(URI node, SocketListener listener) {
    return new TappedSocket(node, listener);
  }

  @Override
  public void execute(Runnable task) {
    world.execute(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return world.schedule(delayMillis, task);
  }

  @Override
  public long monotonicMillis() {
    return world.monotonicMillis();
  }

  @Override
  public long unixMillis() {
    return world.unixMillis();
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  private final class TappedSocket implements Socket, SocketListener {
    private final URI node;
    private final SocketListener listener;
    private final Socket socket;
    private boolean closed;

    TappedSocket(URI node, SocketListener listener) {
      this.node = node;
      this.listener = listener;
      socket = world.open(node, this);
    }

    @Override
    public void send(byte[] message) {
      if (Arrays.mismatch(message, AUTH) < AUTH_PREFIX) {
        recorder.add(Event.Kind.SENT, client, message);
      }
      socket.send(message);
    }

    @Override
    public void close() {
      closed = true;
      socket.close();
    }

    @Override
    public void onOpen() {
      if (!closed) {
        recorder.note(Event.Kind.OPENED, client, node.toString());
        listener.onOpen();
      }
    }

    @Override
    public void onProgress() {
      listener.onProgress();
    }

    @Override
    public void onBacklog(long millis) {
      recorder.note(Event.Kind.BACKLOG, client, Long.toString(millis));
      listener.onBacklog(millis);
    }

    @Override
    public void onMessage(byte[] message) {
      if (!closed) {
        recorder.add(Event.Kind.RECEIVED, client, message);
        listener.onMessage(message);
      }
    }

    @Override
    public void onClose(String reason) {
      listener.onClose(reason);
    }

    @Override
    public void onDrain() {
      listener.onDrain();
    }
  }
}

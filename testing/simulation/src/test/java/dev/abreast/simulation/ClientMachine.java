package dev.abreast.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.client.Environment;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Runs the real client on the simulated network, and shows its traffic to an observer. */
final class ClientMachine implements Environment {
  /** Sees each message while the client's socket is open. */
  interface Observer {
    void onSent(Request request);

    /** Must call {@code deliver}, which has the client act on the message before it returns. */
    void onReceived(Response response, long writtenMillis, Runnable deliver);
  }

  final SimNetwork.Program process;
  private final Cluster cluster;
  private final Observer observer;

  ClientMachine(Cluster cluster, String name, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
    process = cluster.network.new Program(new Address(name, 0));
  }

  @Override
  public void execute(Runnable task) {
    process.schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var cancelled = new AtomicBoolean();
    process.schedule(
        MILLISECONDS.toNanos(delayMillis),
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        });
    return () -> cancelled.set(true);
  }

  @Override
  public Socket open(URI node, SocketListener listener) {
    return new Wire(node.getHost(), listener);
  }

  @Override
  public long monotonicMillis() {
    return NANOSECONDS.toMillis(process.nanoTime());
  }

  @Override
  public long unixMillis() {
    return cluster.nowMillis();
  }

  @Override
  public RandomGenerator random() {
    return process.random();
  }

  private final class Wire implements Socket, Link.Listener {
    private final String node;
    private final SocketListener listener;
    private final Link link;
    private boolean opened;

    Wire(String node, SocketListener listener) {
      this.node = node;
      this.listener = listener;
      link = process.dial(Node.clientPort(node), this);
    }

    @Override
    public void send(byte[] json) {
      trace(" > ", new String(json, UTF_8));
      observer.onSent(RequestJson.decode(json, 0, json.length, null));
      link.send(json);
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public void onMessage(Link from, byte[] frame) {
      if (!opened) {
        opened = true;
        listener.onOpen();
      }
      byte[] json = Arrays.copyOfRange(frame, Long.BYTES, frame.length);
      trace(" < ", new String(json, UTF_8));
      observer.onReceived(
          ResponseJson.decode(json, 0, json.length),
          ByteBuffer.wrap(frame).getLong(),
          () -> listener.onMessage(json));
    }

    @Override
    public void onClose(Link from, String reason) {
      trace(" x ", reason);
      listener.onClose(reason);
    }

    private void trace(String sign, String text) {
      cluster.verdict.trace(process.address.host() + sign + node + " " + text);
    }
  }
}

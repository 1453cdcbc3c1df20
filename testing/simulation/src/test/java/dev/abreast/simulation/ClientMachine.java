package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.abreast.client.Environment;
import dev.abreast.kit.history.Tap;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import dev.abreast.transaction.Program;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Runs the real client on the simulated network. */
final class ClientMachine implements Environment {
  final SimNetwork.Program process;

  private final Cluster cluster;
  private final User user;

  ClientMachine(Cluster cluster, User user) {
    this.cluster = cluster;
    this.user = user;
    process = cluster.network.new Program(new Address(user.name, 0));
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
    Address port =
        node.getQuery() == null
            ? SimulatedNode.clientPort(node.getHost())
            : cluster.nodes.stream()
                .filter(it -> it.address.host().equals(node.getHost()))
                .findFirst()
                .orElseThrow()
                .portFor(node.getQuery());
    return new Wire(port, listener);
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
    private final SocketListener listener;
    private final Link link;
    private boolean opened;

    Wire(Address port, SocketListener listener) {
      this.listener = listener;
      link = process.dial(port, this);
    }

    @Override
    public void send(byte[] json) {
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
      long writtenMillis = ByteBuffer.wrap(frame).getLong();
      if (cluster.nowMillis() > writtenMillis) {
        // Its socket may stall, so old data is judged by the time at which the node wrote.
        Tap.noteBacklog(listener, cluster.nowMillis() - writtenMillis);
      }
      listener.onMessage(json);
      user.afterMessage(ResponseJson.decode(json, 0, json.length), writtenMillis);
    }

    @Override
    public void onClose(Link from, String reason) {
      cluster.trace(user.name + " CLOSED " + reason);
      listener.onClose(reason);
    }
  }
}

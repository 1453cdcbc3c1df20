package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.Console;
import dev.abreast.live.Lane;
import dev.abreast.live.Outlet;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.replication.peer.Link;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * A node's end of a client's socket, standing in for the server's session. Its buffer holds few
 * messages, and the node takes no requests while that is full. Each message travels behind the time
 * at which it was written, for the checks.
 */
final class Connection implements Link.Listener, Outlet {
  private static final long ALIVE_NANOS = MILLISECONDS.toNanos(500);

  private final Cluster cluster;
  private final Node node;
  private final Link link;
  private final Pool thread;
  private final int capacity;
  private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
  private final ArrayDeque<byte[]> unsent = new ArrayDeque<>();
  private Console console;
  private long gapMillis;
  private boolean spoke;
  private boolean full;
  private boolean stalled;
  private boolean closed;

  Connection(Cluster cluster, Node node, Link link, Lane lane, Pool thread) {
    this.cluster = cluster;
    this.node = node;
    this.link = link;
    this.thread = thread;
    capacity = 1 << node.process.random().nextInt(6);
    thread.execute(() -> {
      console = lane.open(this);
      answer(
          new Response.Hello(
              Protocol.VERSION,
              Cluster.ID,
              node.toString(),
              node.appliedRevision(),
              node.otherNodes()));
      keepAlive();
    });
  }

  /** The socket takes nothing for this long. */
  void stall(long millis) {
    stalled = true;
    cluster.after(
        millis,
        () ->
            thread.execute(() -> {
              stalled = false;
              flush();
            }));
  }

  /** The socket takes one message in this time, or with 0 any number. */
  void throttle(long millis) {
    gapMillis = millis;
  }

  /** Breaks it, and loses what is in its buffer. */
  void reset() {
    link.close();
  }

  @Override
  public void onMessage(Link from, byte[] message) {
    thread.execute(() -> {
      unread.add(message);
      read();
    });
  }

  @Override
  public void onClose(Link from, String reason) {
    node.connections.remove(this);
    thread.execute(() -> {
      closed = true;
      if (!cluster.has(Bug.KEEPS_CLOSED_CONSOLES)) {
        console.close();
      }
    });
  }

  private void read() {
    while (!closed && !full && !unread.isEmpty()) {
      byte[] json = unread.remove();
      handle(RequestJson.decode(json, 0, json.length, Cluster.ID));
    }
  }

  private void handle(Request sent) {
    Bug bug = cluster.settings.bug();
    Request request = bug == null ? sent : bug.distort(sent, node.toString());
    switch (request) {
      case Request.Commit(long id, Commit commit) -> {
        byte[] bytes = CommitCodec.encode(commit);
        cluster.history.onProposed(bytes, ((Request.Commit) sent).commit());
        node.feedThread.execute(() ->
            node.feed.submit(
                List.of(bytes),
                outcomes -> thread.execute(() -> answer(Response.of(id, outcomes.getFirst())))));
      }
      case Request.Query _, Request.Subscribe _ when !node.isVerified() -> {
        var failure = new Failure(ErrorCode.UNAVAILABLE, node + " is not ready").retryAfter(500);
        console.handle(new Request.Invalid(request.id(), null, failure));
      }
      default -> console.handle(request);
    }
  }

  private void keepAlive() {
    if (!closed) {
      console.checkLag();
      if (!spoke && !full) {
        console.keepAlive();
      }
      spoke = false;
      node.process.schedule(ALIVE_NANOS, () -> thread.execute(this::keepAlive));
    }
  }

  private void answer(Response response) {
    byte[] json = ResponseJson.encode(response);
    send(json, 0, json.length);
    flush();
  }

  @Override
  public boolean isWritable() {
    return !full;
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    Bug bug = cluster.settings.bug();
    byte[] json =
        bug == null
            ? Arrays.copyOfRange(bytes, offset, offset + length)
            : ResponseJson.encode(bug.distort(ResponseJson.decode(bytes, offset, length)));
    unsent.add(
        ByteBuffer.allocate(Long.BYTES + json.length)
            .putLong(cluster.nowMillis())
            .put(json)
            .array());
    spoke = true;
    full |= unsent.size() >= capacity;
  }

  @Override
  public void flush() {
    while (!stalled && !unsent.isEmpty()) {
      link.send(unsent.remove());
      if (gapMillis > 0) {
        stall(gapMillis);
      }
    }
    if (full && unsent.size() <= capacity / 2) {
      full = false;
      thread.execute(() -> {
        console.onWritable();
        read();
      });
    }
  }
}

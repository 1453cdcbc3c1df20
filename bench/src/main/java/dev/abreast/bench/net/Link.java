package dev.abreast.bench.net;

import dev.abreast.bench.measure.Clock;
import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.NodeDirectory;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A connection to whichever node works. It belongs to its owner's thread. */
public final class Link {
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final int MOST_DOUBLINGS = 5;

  /** Called on its owner's thread. */
  public interface Owner {
    /** A node has said hello. */
    void onUp();

    /** May throw {@link ProtocolViolation}. */
    void onResponse(Response response, int bytes, long readNanos);

    /** The link was up, and will try another node. Its node stopped working at {@code nanos}. */
    void onDown(long nanos);

    void onViolation(String problem);

    /** The requests that start its group anew under this id, if it has one. */
    default List<byte[]> groupAnew(long id) {
      return List.of();
    }
  }

  private final LinkOwner linkOwner;
  private final RandomGenerator random = new SplittableRandom();
  private final NodeDirectory nodes;
  private final boolean narrow;
  private final Owner owner;
  private final Scouting scouting = new Scouting();
  private URI node;
  private @Nullable Attempt attempt;
  private @Nullable Forerunner forerunner;
  private boolean hasFollowedForerunner;
  private boolean up;
  private Response.@Nullable Hello greeting;
  private boolean closed;
  private int failuresInARow;
  private String lastProblem = "no answer";

  /**
   * Makes a link that is not yet open.
   *
   * @param number spreads links over the nodes
   * @param narrow whether it may {@link #readSlowly}
   */
  public Link(LinkOwner linkOwner, int number, boolean narrow, Owner owner) {
    this.linkOwner = linkOwner;
    this.narrow = narrow;
    this.owner = owner;
    nodes = linkOwner.dialer().newDirectory(random);
    node = linkOwner.dialer().node(number);
  }

  public void open() {
    if (!closed) {
      Attempt next = new Attempt();
      attempt = next;
      next.socket = linkOwner.dialer().dial(linkOwner.loops().get(), node, narrow, next);
    }
  }

  public boolean isUp() {
    return up;
  }

  /** Why the link last had to move. */
  public String lastProblem() {
    return lastProblem;
  }

  /** Queues a message until the next {@link #flush}, or drops it if the link is down. */
  public void write(byte[] json) {
    if (up && attempt != null && attempt.socket != null) {
      attempt.socket.write(json);
    }
  }

  public void flush() {
    if (up && attempt != null && attempt.socket != null) {
      attempt.socket.flush();
    }
  }

  public void send(byte[] json) {
    write(json);
    flush();
  }

  /** Holds until the link next moves. */
  public void readSlowly(boolean slowly) {
    if (attempt != null && attempt.socket != null) {
      attempt.socket.readSlowly(slowly);
    }
  }

  /** Gives up on a node that still talks but does not serve. */
  public void leave(String reason) {
    move(reason, stoppedAt(Clock.nanos()));
  }

  /**
   * Runs {@code retry} later, on this connection, if no other node has room, and says whether so.
   */
  public boolean retryHere(Response.Refused refusal, Runnable retry) {
    Attempt refused = attempt;
    if (refused == null
        || greeting == null
        || !greeting.isLastResort(refusal)
        || linkOwner.thread().isShuttingDown()) {
      return false;
    }
    lastProblem = refusal.failure().code().wireName() + ": " + refusal.failure().message();
    long delay =
        refusal.failure().retryAfterMillis()
            + random.nextLong(FIRST_BACKOFF_MILLIS << MOST_DOUBLINGS);
    Runnable ifStillHere =
        () -> {
          if (refused.equals(attempt)) {
            retry.run();
          }
        };
    var _ = linkOwner.thread().schedule(ifStillHere, delay, TimeUnit.MILLISECONDS);
    return true;
  }

  public void close() {
    closed = true;
    endHandover();
    hangUp();
  }

  /**
   * A node that fails without closing is noticed late, so this goes back to its last sign of life.
   */
  private long stoppedAt(long noticedNanos) {
    long progress = linkOwner.dialer().progressNanos(node).get();
    return progress == 0 ? noticedNanos : progress;
  }

  private void move(String reason, long stoppedNanos) {
    move(reason, stoppedNanos, null);
  }

  private void move(String reason, long stoppedNanos, @Nullable URI to) {
    boolean wasUp = up;
    lastProblem = reason;
    hangUp();
    nodes.failed(node);
    Forerunner prepared = forerunner;
    Response.Hello hello = prepared == null ? null : prepared.greeting();
    node = to != null ? to : prepared != null && hello != null ? prepared.node : nodes.next();
    if (wasUp) {
      owner.onDown(stoppedNanos);
    }
    if (prepared != null && hello != null && prepared.isReady() && to == null && !narrow) {
      forerunner = null;
      hasFollowedForerunner = true;
      Attempt next = new Attempt();
      attempt = next;
      next.socket = prepared.passTo(next);
      greet(hello);
      return;
    }
    endHandover();
    long ceiling = FIRST_BACKOFF_MILLIS << Math.min(failuresInARow++, MOST_DOUBLINGS);
    long delay = ThreadLocalRandom.current().nextLong(ceiling);
    if (!linkOwner.thread().isShuttingDown()) {
      linkOwner.runUrgentlyIn(delay, this::open);
    }
  }

  private void beginHandover() {
    endHandover();
    List<byte[]> requests = owner.groupAnew(Forerunner.GROUP_ID);
    URI next = requests.isEmpty() ? null : nodes.bestBesides(node).orElse(null);
    if (next == null || !Scout.hasRoom(linkOwner.dialer())) {
      askToLeave();
    } else {
      forerunner = new Forerunner(linkOwner, next, requests, _ -> askToLeave());
    }
  }

  /** Moves to the best hint if that node serves the group, and otherwise stays. */
  private void attemptHandover() {
    endHandover();
    List<byte[]> requests = owner.groupAnew(Forerunner.GROUP_ID);
    URI next = requests.isEmpty() ? null : nodes.firstHint().orElse(null);
    if (next != null && Scout.hasRoom(linkOwner.dialer())) {
      forerunner =
          new Forerunner(
              linkOwner,
              next,
              requests,
              isServed -> {
                if (isServed) {
                  askToLeave();
                } else {
                  endHandover();
                }
              });
    }
  }

  private void askToLeave() {
    send(RequestJson.encode(new Request.Leave(Protocol.NO_ID)));
  }

  private void endHandover() {
    if (forerunner != null) {
      forerunner.close();
    }
    forerunner = null;
  }

  private void hangUp() {
    Attempt last = attempt;
    attempt = null;
    up = false;
    scouting.stop();
    if (last != null && last.socket != null) {
      last.socket.close();
    }
  }

  /** A new link goes on to a hinted node, or stays, as its node says. */
  private void greet(Response.Hello hello) {
    nodes.reached(node);
    nodes.learn(hello.nodes());
    URI home = greeting != null ? node : nodes.spreadFrom(node, hello);
    greeting = hello;
    if (home.equals(node)) {
      if (attempt != null && attempt.socket != null) {
        attempt.socket.agreeTo(hello);
      }
      up = true;
      owner.onUp();
    } else {
      hangUp();
      node = home;
      open();
    }
  }

  private void receive(byte[] json, long readNanos, AtomicLong progressNanos) {
    try {
      Response response = ResponseJson.decode(json, 0, json.length);
      if (hasFollowedForerunner && response.id() == Forerunner.GROUP_ID) {
        return;
      }
      if (response instanceof Response.NodeLag(long millis)) {
        scouting.lookout.onLag(millis);
        return;
      }
      if (response instanceof Response.Stopping) {
        beginHandover();
        return;
      }
      if (response instanceof Response.Hints(List<String> hints, boolean move)) {
        nodes.learn(hints);
        if (move) {
          attemptHandover();
        }
        return;
      }
      if (response instanceof Response.Hello hello) {
        greet(hello);
        return;
      }
      if (response instanceof Response.Alive alive) {
        nodes.learn(alive.nodes());
      }
      if (response instanceof Response.Refused refused) {
        nodes.learn(refused.nodes());
      }
      if (response instanceof Response.Push || response instanceof Response.Committed) {
        failuresInARow = 0;
        nodes.worked();
        progressNanos.lazySet(readNanos);
      }
      owner.onResponse(response, json.length, readNanos);
    } catch (ProtocolViolation e) {
      owner.onViolation(String.valueOf(e.getMessage()));
    }
  }

  /** Looks for a better node, as the client libraries do. */
  private final class Scouting implements Lookout.Client {
    private final Lookout lookout = new Lookout(this, random);
    private @Nullable Future<?> review;

    void stop() {
      lookout.stop();
      cancelReview();
    }

    private void cancelReview() {
      if (review != null) {
        review.cancel(false);
      }
    }

    @Override
    public long monotonicMillis() {
      return Dialer.monotonicMillis();
    }

    @Override
    public void reviewIn(long millis) {
      cancelReview();
      if (!linkOwner.thread().isShuttingDown()) {
        review = linkOwner.thread().schedule(lookout::review, millis, TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public Lookout.@Nullable Scout scout() {
      URI other = nodes.besides(node).orElse(null);
      return other == null || !Scout.hasRoom(linkOwner.dialer())
          ? null
          : new Scout(
              linkOwner, other, lookout, reason -> move(reason, stoppedAt(Clock.nanos()), other));
    }
  }

  /** One socket's life. Its events are ignored once the link has moved on. */
  private final class Attempt implements Socket.Listener {
    private final AtomicLong progressNanos = linkOwner.dialer().progressNanos(node);
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private @Nullable Socket socket;

    /** Only the socket's thread uses this. */
    private boolean hasHeard;

    @Override
    public void onMessage(byte[] json, long readNanos) {
      Executor inbox = hasHeard ? linkOwner.inbox() : linkOwner.urgentInbox();
      hasHeard = true;
      post(inbox, () -> receive(json, readNanos, progressNanos));
    }

    @Override
    public void onClose(String reason, boolean silent, long nanos) {
      post(linkOwner.urgentInbox(), () -> move(reason, silent ? stoppedAt(nanos) : nanos));
    }

    /** An urgent event passes those of other sockets, but takes its own earlier ones along. */
    private void post(Executor inbox, Runnable event) {
      events.add(event);
      inbox.execute(this::takeEvents);
    }

    private void takeEvents() {
      for (Runnable event; (event = events.poll()) != null; ) {
        if (equals(attempt)) {
          event.run();
        }
      }
    }
  }
}

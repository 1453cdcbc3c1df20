package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import dev.abreast.replication.peer.PeerNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests and answers between voters. Any thread may call it and no call blocks. Handlers and
 * answers run on the transport's one thread, never inside the call that caused them.
 */
final class Transport implements AutoCloseable {
  private static final long SWEEP_MILLIS = 100;

  /** TCP's own retries back off for minutes, so a link this silent is dialled afresh. */
  private static final long SILENCE_NANOS = SECONDS.toNanos(2);

  private static final long JUST_NANOS = SECONDS.toNanos(4);

  /** How a voter begins its refusal of a link that was meant for another voter. */
  private static final String OTHER_NAME = "it calls itself ";

  private final RaftConfig config;
  private final ClusterClock clock;
  private final PeerNetwork network;
  private final Map<Route, Dialler> diallers = new ConcurrentHashMap<>();
  private final Map<Address, Acceptor> newestAcceptors = new HashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private volatile boolean muted;

  /** Each channel is a connection of its own, so that no heartbeat waits behind a long entry. */
  enum Channel {
    CONTROL,
    BULK
  }

  interface Handler {
    /** Serves a request. {@code reply} may be called later, on any thread. */
    void onRequest(Address from, Object request, Consumer<Object> reply);

    /**
     * The newest link that this voter had dialled in on has closed. Older ones say nothing about
     * it: one that it gave up during a partition closes here many seconds after that has healed.
     */
    void onHangUp(Address from);
  }

  private record Route(Address to, Channel channel) {}

  private record Call(long deadlineNanos, int bytes, Consumer<Object> onAnswer) {}

  Transport(RaftConfig config, ClusterClock clock) {
    this.config = config;
    this.clock = clock;
    network = new PeerNetwork("raft-network", config.security(), config.folder()::clusterId);
  }

  void listen(Handler handler) throws IOException {
    try {
      network.listen(config.listen().raft(), _ -> new Acceptor(handler));
    } catch (IOException e) {
      network.close();
      throw e;
    }
    startTimingCalls();
  }

  /** From now on a call fails if it is not answered in time. {@link #listen} does this too. */
  void startTimingCalls() {
    sweep();
  }

  /**
   * Sends a request. If no answer comes, {@code onAnswer} gets a {@link RaftMessages#refusal}
   * instead.
   */
  void call(
      Address to, Channel channel, Object request, long timeoutMillis, Consumer<Object> onAnswer) {
    long number = calls.incrementAndGet();
    byte[][] message = encode(number, request);
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    int bytes = 0;
    for (int part = 1; part < message.length; part++) {
      bytes += message[part].length;
    }
    Call call = new Call(deadlineNanos, bytes, onAnswer);
    dialler(to, channel).send(message, number, call, request instanceof RaftMessages.Deposit);
  }

  /** Sends a message that has no answer. */
  void tell(Address to, Channel channel, Object message) {
    dialler(to, channel).send(encode(0, message), 0, null, false);
  }

  boolean isOpen(Address to, Channel channel) {
    return dialler(to, channel).isOpen();
  }

  /** How many calls a node has answered, be it with a refusal. */
  long answers(Address from) {
    return dialler(from, Channel.CONTROL).answers.get() + dialler(from, Channel.BULK).answers.get();
  }

  /** Whether it has within the time in which a voter without a leader asks every other. */
  boolean hasJustAnswered(Address from) {
    Dialler dialler = dialler(from, Channel.CONTROL);
    return dialler.answers.get() > 0 && System.nanoTime() - dialler.answeredNanos < JUST_NANOS;
  }

  /** The size of the appends that a voter has been sent and has yet to answer. */
  long unansweredBytes(Address to) {
    return dialler(to, Channel.BULK).unansweredBytes();
  }

  /** Runs a task on the transport's thread. */
  void execute(Runnable task) {
    network.execute(task);
  }

  void after(long millis, Runnable task) {
    schedule(MILLISECONDS.toNanos(millis), task);
  }

  void schedule(long nanos, Runnable task) {
    network.schedule(nanos, task);
  }

  /**
   * From now on nothing is served, and nothing sent but a stop token. Any thread may do this at
   * once.
   */
  void mute() {
    muted = true;
  }

  @Override
  public void close() {
    mute();
    network.close();
  }

  private Dialler dialler(Address to, Channel channel) {
    return diallers.computeIfAbsent(new Route(to, channel), Dialler::new);
  }

  private byte[][] encode(long call, Object message) {
    return RaftMessages.encode(new RaftMessages.Frame(call, clock.ownMillis(), message));
  }

  private void sweep() {
    diallers.values().forEach(Dialler::expire);
    after(SWEEP_MILLIS, this::sweep);
  }

  /** One channel to one voter, dialled whenever there is something to send and no link. */
  private final class Dialler implements Link.Listener {
    private final Route route;
    private final Map<Long, Call> pending = new LinkedHashMap<>();
    private @Nullable Link link;
    private @Nullable String misdirection;
    private long heardNanos;
    private volatile long answeredNanos;
    private final AtomicLong answers = new AtomicLong();

    Dialler(Route route) {
      this.route = route;
    }

    synchronized void send(
        byte[][] message, long number, @Nullable Call call, boolean evenIfMuted) {
      if (call != null) {
        pending.put(number, call);
      }
      if (muted && !evenIfMuted) {
        return;
      }
      if (link == null) {
        link = network.dial(route.to().raft(), this);
        link.send(encode(0, new RaftMessages.Hello(config.self(), route.to())));
        heardNanos = System.nanoTime();
      }
      link.send(message);
    }

    synchronized boolean isOpen() {
      return link != null && link.isOpen();
    }

    synchronized long unansweredBytes() {
      return pending.values().stream().mapToLong(Call::bytes).sum();
    }

    synchronized void hangUp() {
      if (link != null) {
        link.close();
      }
    }

    @Override
    public void onMessage(Link from, byte[] bytes) {
      RaftMessages.Frame frame = RaftMessages.decode(bytes);
      if (frame.message() instanceof ErrorResponse refusal
          && refusal.getErrorMsg().startsWith(OTHER_NAME)) {
        // The address may have changed hands, and only a new link looks the name up again.
        synchronized (this) {
          misdirection = refusal.getErrorMsg();
        }
        from.close();
        return;
      }
      Call call;
      synchronized (this) {
        heardNanos = System.nanoTime();
        answeredNanos = heardNanos;
        answers.incrementAndGet();
        call = pending.remove(frame.call());
      }
      if (call != null) {
        clock.hear(route.to(), frame.clockMillis());
        if (frame.message() instanceof VoterStatus status) {
          clock.inherit(status.agreedMillis());
        }
        call.onAnswer().accept(frame.message());
      }
    }

    @Override
    public void onClose(Link closed, String reason) {
      List<Call> failed;
      String why;
      synchronized (this) {
        why = Objects.requireNonNullElse(misdirection, reason);
        misdirection = null;
        link = null;
        failed = List.copyOf(pending.values());
        pending.clear();
      }
      if (route.channel() == Channel.CONTROL) {
        // The other channel may be waiting for minutes on one answer, and wouldn't notice by
        // itself.
        dialler(route.to(), Channel.BULK).hangUp();
      }
      failed.forEach(call -> call.onAnswer().accept(RaftMessages.refusal(why)));
    }

    void expire() {
      long now = System.nanoTime();
      List<Call> late = new ArrayList<>();
      synchronized (this) {
        pending.values().removeIf(call -> now - call.deadlineNanos() > 0 && late.add(call));
        if (!late.isEmpty() && now - heardNanos > SILENCE_NANOS) {
          hangUp();
        }
      }
      late.forEach(
          call -> call.onAnswer().accept(RaftMessages.refusal("it did not answer in time")));
    }
  }

  /** Serves one link that another voter dialled. */
  private final class Acceptor implements Link.Listener {
    private final Handler handler;
    private RaftMessages.@Nullable Hello hello;

    Acceptor(Handler handler) {
      this.handler = handler;
    }

    @Override
    public void onMessage(Link link, byte[] bytes) {
      RaftMessages.Frame frame = RaftMessages.decode(bytes);
      long call = frame.call();
      Consumer<Object> reply =
          answer -> {
            if (call != 0 && !muted) {
              link.send(encode(call, answer));
            }
          };
      if (hello == null) {
        hello = (RaftMessages.Hello) frame.message();
        if (hello.to().equals(config.self())) {
          newestAcceptors.put(hello.from(), this);
        }
      } else if (!hello.to().equals(config.self())) {
        // One node under two names would have two votes.
        reply.accept(RaftMessages.refusal(OTHER_NAME + config.self()));
      } else if (frame.message() != RaftMessages.Ask.STATUS && isUninvited(link, hello.from())) {
        reply.accept(
            RaftMessages.refusal("it was started with the voters " + Peers.list(config.voters())));
      } else if (!muted) {
        clock.hear(hello.from(), frame.clockMillis());
        handler.onRequest(hello.from(), frame.message(), reply);
      }
    }

    /** A cluster that once had a voter at this address must not capture one that founds another. */
    private boolean isUninvited(Link link, Address from) {
      return config.folder().clusterId() == null
          && link.remoteClusterId() != null
          && !config.voters().contains(from);
    }

    @Override
    public void onClose(Link link, String reason) {
      if (hello != null && newestAcceptors.remove(hello.from(), this) && !muted) {
        handler.onHangUp(hello.from());
      }
    }
  }
}

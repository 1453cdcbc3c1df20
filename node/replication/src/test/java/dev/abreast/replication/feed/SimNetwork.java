package dev.abreast.replication.feed;

import static dev.abreast.replication.feed.Timing.MICROSECOND;
import static dev.abreast.replication.feed.Timing.MILLISECOND;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.Link;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Simulated time, processes and TCP links, all on one thread and all decided by one seed. */
public final class SimNetwork {
  private record Event(long nanos, long order, Runnable task) {}

  public final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private final Map<Address, Program> processes = new HashMap<>();
  private final Set<End> stalled = new LinkedHashSet<>();
  private Set<Address> island = Set.of();
  private boolean islandHears;

  /** Names that lead to another node's address, for the links that are dialled from now on. */
  final Map<Address, Address> misdirected = new HashMap<>();

  /** The nodes whose links each carry only 125 bytes in a millisecond away from them. */
  final Set<Address> slowSenders = new HashSet<>();

  int skippedMessages;
  private long now;
  private long order;

  public SimNetwork(long seed) {
    random = new Random(seed);
  }

  public long now() {
    return now;
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(now + delayNanos, order++, task));
  }

  public void run(long millis) {
    long end = now + millis * MILLISECOND;
    while (!events.isEmpty() && events.peek().nanos() <= end) {
      Event event = events.remove();
      now = event.nanos();
      event.task().run();
    }
    now = end;
  }

  /** Nothing gets out of these nodes to the rest, nor in unless they still hear. */
  public void partition(Set<Address> nodes, boolean stillHear) {
    island = nodes;
    islandHears = stillHear;
    List<End> waiting = List.copyOf(stalled);
    stalled.clear();
    waiting.forEach(End::deliverDue);
  }

  public void heal() {
    partition(Set.of(), false);
  }

  boolean passes(Address from, Address to) {
    return island.contains(from) == island.contains(to) || (islandHears && island.contains(to));
  }

  /** One run of a node's program. */
  public final class Program implements Environment {
    public final Address address;
    public Function<Link, Link.Listener> acceptor;
    long messagesSent;
    long linksAccepted;
    private final List<Runnable> heldBack = new ArrayList<>();
    private final Set<End> ends = new LinkedHashSet<>();
    private boolean dead;
    private boolean paused;

    public Program(Address address) {
      this.address = address;
      processes.put(address, this);
    }

    public boolean isRunning() {
      return !dead && !paused;
    }

    public boolean isDead() {
      return dead;
    }

    /** What waits in its slow links. */
    long unsentBytes() {
      return ends.stream().mapToLong(end -> end.unsentBytes).sum();
    }

    public void kill() {
      dead = true;
      List.copyOf(ends).forEach(End::close);
    }

    public void pause() {
      paused = true;
    }

    public void resume() {
      paused = false;
      List<Runnable> tasks = List.copyOf(heldBack);
      heldBack.clear();
      tasks.forEach(this::execute);
    }

    void execute(Runnable task) {
      if (paused) {
        heldBack.add(task);
      } else if (!dead) {
        task.run();
      }
    }

    @Override
    public long nanoTime() {
      // No two machines agree on where a monotonic clock starts.
      return now + address.hashCode() * 1_000_003L;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      SimNetwork.this.schedule(delayNanos, () -> execute(task));
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public Link dial(Address node, Link.Listener listener) {
      Program target = processes.get(misdirected.getOrDefault(node, node));
      End near = new End(this);
      near.listener = listener;
      if (target == null || target.dead) {
        schedule(MILLISECOND, () -> near.end("connection refused"));
        return near;
      }
      End far = new End(target);
      near.other = far;
      far.other = near;
      // The handshake takes a few round trips.
      near.lastDueNanos = now + 2 * MILLISECOND;
      near.transmit(() -> {
        target.linksAccepted++;
        far.listener = target.acceptor.apply(far);
      });
      return near;
    }
  }

  private record Packet(long dueNanos, Runnable arrival) {}

  /** One end of a link. What it sends is delayed and may be stalled, but keeps its order. */
  private final class End implements Link {
    private static final int PIECE_BYTES = 12_500;
    private static final long NANOS_PER_SLOW_BYTE = 8_000;

    private final Program owner;
    private final ArrayDeque<Runnable> slowMessages = new ArrayDeque<>();
    private final ArrayDeque<Packet> inTransit = new ArrayDeque<>();
    private End other;
    private Listener listener;
    private long lastDueNanos;
    private long receivedBytes;
    private long unsentBytes;
    private boolean isSkipping;
    private boolean closed;

    End(Program owner) {
      this.owner = owner;
      owner.ends.add(this);
    }

    @Override
    public void send(byte[]... parts) {
      send(parts, () -> {});
    }

    @Override
    public void send(byte[][] parts, Runnable gone) {
      if (!closed && other != null) {
        owner.messagesSent++;
        if (slowSenders.contains(owner.address) || !slowMessages.isEmpty()) {
          sendSlowly(join(parts), gone);
          return;
        }
        transmit(() -> {
          byte[] message = join(parts);
          other.receive(message, 0, message.length);
        });
      }
      owner.schedule(0, gone);
    }

    private void sendSlowly(byte[] message, Runnable gone) {
      unsentBytes += message.length;
      slowMessages.add(() -> trickle(message, 0, gone));
      if (slowMessages.size() == 1) {
        slowMessages.element().run();
      }
    }

    private void trickle(byte[] message, int from, Runnable gone) {
      if (closed || from == message.length) {
        unsentBytes -= message.length;
        slowMessages.remove();
        owner.schedule(0, gone);
        if (!slowMessages.isEmpty()) {
          schedule(0, slowMessages.element());
        }
        return;
      }
      int to = Math.min(message.length, from + PIECE_BYTES);
      transmit(() -> other.receive(message, from, to));
      long nanos = slowSenders.contains(owner.address) ? (to - from) * NANOS_PER_SLOW_BYTE : 0;
      schedule(nanos, () -> trickle(message, to, gone));
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        owner.schedule(0, () -> end("this node closed the link"));
        if (other != null) {
          transmit(() -> other.end("it closed the link"));
        }
      }
    }

    @Override
    public boolean isOpen() {
      return !closed;
    }

    @Override
    public long receivedBytes() {
      return receivedBytes;
    }

    @Override
    public String remoteClusterId() {
      return "simulated";
    }

    private void receive(byte[] message, int from, int to) {
      if (closed) {
        return;
      }
      receivedBytes += to - from;
      if (from == 0) {
        isSkipping = message.length >= LONG_MESSAGE_BYTES && !listener.reserve(message.length);
      }
      if (to == message.length && isSkipping) {
        skippedMessages++;
        listener.onSkipped(Arrays.copyOf(message, KEPT_BYTES));
      } else if (to == message.length) {
        listener.onMessage(this, message);
      }
    }

    private void end(String reason) {
      closed = true;
      if (owner.ends.remove(this)) {
        listener.onClose(this, reason);
      }
    }

    private void transmit(Runnable arrival) {
      long delay = random.nextInt(100) == 0 ? 5 * MILLISECOND : 400 * MICROSECOND;
      lastDueNanos = Math.max(lastDueNanos, now + random.nextLong(delay / 4, delay));
      inTransit.add(new Packet(lastDueNanos, arrival));
      schedule(lastDueNanos - now, this::deliverDue);
    }

    private void deliverDue() {
      if (!passes(owner.address, other.owner.address)) {
        stalled.add(this);
        return;
      }
      while (!inTransit.isEmpty() && inTransit.getFirst().dueNanos() <= now) {
        other.owner.execute(inTransit.remove().arrival());
      }
    }
  }

  static byte[] join(byte[]... parts) {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(whole::writeBytes);
    return whole.toByteArray();
  }
}

package dev.abreast.live;

import dev.abreast.live.console.Subscription;
import dev.abreast.live.cut.Mailbox;
import dev.abreast.live.route.Router;
import dev.abreast.model.Limits;
import dev.abreast.protocol.PushWriter;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * The consoles of one socket thread. The coordinator wakes a lane once for many cuts, and the lane
 * turns each into a push.
 */
public final class Lane {
  /**
   * A long turn of the coordinator hands over this many cuts at a time, so writing starts early.
   */
  private static final int POST_SIZE = 32;

  /** Each tick looks at one part of the groups, so that heartbeats do not come in bursts. */
  private static final int SWEEP_PARTS = 5;

  private static final int SAMPLE_EVERY = 16;
  private static final long UNKNOWN = -1;

  public final LiveEngine engine;
  public final PushWriter writer = new PushWriter();
  public final byte[][] bodies = new byte[Limits.MEMBERS_IN_GROUP][];
  private final Executor thread;
  private final ArrayDeque<Console> unflushed = new ArrayDeque<>();
  private final List<Set<Subscription>> groups =
      Stream.<Set<Subscription>>generate(ObjectLinkedOpenHashSet::new).limit(SWEEP_PARTS).toList();
  private final AtomicBoolean sweepAsked = new AtomicBoolean();
  private volatile boolean hasGroups;
  private long groupsAdded;
  private int sweeps;
  private int deliveries;
  private long taskMillis;
  private long nodeLagMillis;

  @SuppressWarnings("UnusedVariable") // Storing what was read keeps the compiler from skipping it.
  private long readAhead;

  /** The coordinator's own: mailboxes that it has filled, and not yet told this lane about. */
  private List<Mailbox> post = new ArrayList<>();

  Lane(LiveEngine engine, Executor thread) {
    this.engine = engine;
    this.thread = thread;
  }

  /** Starts serving a connection. Only this lane's thread may call it. */
  public Console open(Outlet outlet) {
    return new Console(this, outlet);
  }

  /** Runs a task on this lane's thread, later. Any thread may call it. */
  public void execute(Runnable task) {
    thread.execute(() -> run(task));
  }

  /** Runs a task now, and flushes what it sent. */
  void run(Runnable task) {
    taskMillis = engine.context.nowMillis();
    nodeLagMillis = UNKNOWN;
    task.run();
    for (Console console; (console = unflushed.poll()) != null; ) {
      console.flush();
    }
  }

  /** When the running task began, which spares a reading of the clock for each push. */
  public long nowMillis() {
    return taskMillis;
  }

  /** How far the whole node is behind the cluster, read at most once in a task. */
  long nodeLagMillis() {
    if (nodeLagMillis == UNKNOWN) {
      nodeLagMillis = engine.lagMillis();
    }
    return nodeLagMillis;
  }

  void flushLater(Console console) {
    unflushed.add(console);
  }

  /** Adds to the post, and says whether it was empty. Only the coordinator may call it. */
  public boolean post(Mailbox mailbox) {
    post.add(mailbox);
    if (post.size() == POST_SIZE) {
      sendPost();
    }
    return post.size() == 1;
  }

  /** Only the coordinator may call it. */
  public void sendPost() {
    if (!post.isEmpty()) {
      List<Mailbox> filled = post;
      post = new ArrayList<>();
      execute(() -> deliver(filled));
    }
  }

  /** Brings the consoles into the processor's cache first, as {@link Router} does its keys. */
  private void deliver(List<Mailbox> filled) {
    long read = 0;
    for (Mailbox mailbox : filled) {
      read += mailbox.subscription.readAhead();
    }
    for (Mailbox mailbox : filled) {
      read += mailbox.subscription.console.isWritable() ? 1 : 0;
    }
    readAhead = read;
    filled.forEach(mailbox -> mailbox.subscription.deliver());
  }

  public void sampleFreshness(Mailbox mailbox) {
    if (++deliveries % SAMPLE_EVERY == 0) {
      engine.observeDelay(Math.max(0, taskMillis - mailbox.takenSinceMillis()));
    }
  }

  void add(Subscription group) {
    groups.get((int) (groupsAdded++ % SWEEP_PARTS)).add(group);
    hasGroups = true;
  }

  void remove(Subscription group) {
    groups.forEach(part -> part.remove(group));
    hasGroups = groups.stream().anyMatch(part -> !part.isEmpty());
  }

  /** Any thread may call it. */
  void tick() {
    if (hasGroups && sweepAsked.compareAndSet(false, true)) {
      execute(this::sweep);
    }
  }

  private void sweep() {
    sweepAsked.set(false);
    if (engine.isCutOff()) {
      var all = groups.stream().flatMap(Set::stream).toList();
      all.forEach(group -> group.fail(Refusals.unavailable()));
      return;
    }
    long revision = engine.context.graph.revision();
    sweeps = (sweeps + 1) % SWEEP_PARTS;
    // A copy, since a send that fails may close its console.
    for (Subscription group : groups.get(sweeps).toArray(Subscription[]::new)) {
      group.sweep(revision);
    }
  }
}

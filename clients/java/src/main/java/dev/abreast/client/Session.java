package dev.abreast.client;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished operations of a client, which it starts again, in their first order, on each new
 * connection. Owned by the client's thread.
 */
final class Session implements Link.Listener {
  /** Past this many unfinished operations, a new one fails with {@code overloaded}. */
  static final int MOST_OPERATIONS = 100_000;

  static final Failure CLOSED = new Failure(ErrorCode.UNAVAILABLE, "the client is closed");

  /** A message that comes sooner after a notice of lag may have been sent together with it. */
  private static final long RUN_GAP_MILLIS = 500;

  private static final System.Logger LOG = System.getLogger(Client.class.getName());

  final Environment environment;
  final Link link;
  final Doubts doubts = new Doubts();
  final PushDelay delay;
  final long timeoutMillis;

  private final Consumer<ConnectionState> onConnection;
  private final AtomicLong lastId = new AtomicLong();
  private final Set<Operation> operations = new LinkedHashSet<>();
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final Set<Watch> lagging = new LinkedHashSet<>();
  private final Map<Long, Operation> attempts = new HashMap<>();

  /** When the last message came, if that was a notice of lag. */
  private long noticeAtMillis = Long.MIN_VALUE;

  /** When the message at hand came, or else the first of the notices that run up to it. */
  private long runBeganAtMillis;

  private long newestRevision;

  /** The latest time of a revision in any answer or push. */
  long revisionMillis;

  private volatile long writtenRevision;
  private volatile boolean closed;

  Session(Environment environment, ClientOptions options) {
    this.environment = environment;
    timeoutMillis = options.timeoutMillis();
    link = new Link(environment, options, this);
    delay = new PushDelay(environment, this::probe);
    onConnection = options.onConnection();
  }

  /** Calls the caller's code, whose faults must not break the client's state. */
  static <T> void tell(Consumer<T> listener, T event) {
    try {
      listener.accept(event);
    } catch (Throwable e) {
      LOG.log(System.Logger.Level.ERROR, "a listener threw an exception", e);
    }
  }

  /** Any thread may call this. */
  long newId() {
    return lastId.incrementAndGet();
  }

  /** The revision of this client's last acknowledged commit. Any thread may ask. */
  long writtenRevision() {
    return writtenRevision;
  }

  /** The highest revision that any node has mentioned. */
  long newestRevision() {
    return newestRevision;
  }

  /**
   * Hands a task over from any thread, or runs {@code ifClosed} on this one. The lock keeps a task
   * from being queued after the last one that the environment will run.
   */
  void submit(Runnable task, Runnable ifClosed) {
    synchronized (this) {
      if (!closed) {
        environment.execute(task);
        return;
      }
    }
    ifClosed.run();
  }

  /** Ends everything. Any thread may call this. */
  synchronized void close() {
    if (!closed) {
      closed = true;
      environment.execute(() -> {
        subscriptions.forEach(Subscription::stop);
        link.close();
        onRejected(CLOSED, false);
      });
    }
  }

  void add(Operation operation) {
    if (operations.size() >= MOST_OPERATIONS) {
      String message = "this client has " + MOST_OPERATIONS + " unanswered requests; slow down";
      operation.onFailed(new Failure(ErrorCode.OVERLOADED, message));
      return;
    }
    operations.add(operation);
    if (operation instanceof Subscription subscription) {
      subscriptions.add(subscription);
    }
    start(operation);
  }

  /** Makes an attempt at an operation that is due one, and at those that waited for it. */
  void start(@Nullable Operation first) {
    Operation next = first;
    while (next != null && begin(next)) {
      next = next.next();
    }
  }

  private boolean begin(Operation operation) {
    String node = link.nodeName();
    boolean isDue = !operation.paused && operation.retry == null && !isAttempting(operation);
    if (node == null || !isDue || !operations.contains(operation)) {
      return false;
    }
    long holdMillis = operation.quarantine == null ? 0 : operation.quarantine.holdMillis(node);
    if (holdMillis > 0) {
      startIn(holdMillis, operation);
      return false;
    }
    operation.markWorking();
    operation.start();
    return isAttempting(operation);
  }

  private void startIn(long delayMillis, Operation operation) {
    operation.retry =
        environment.schedule(
            delayMillis,
            () -> {
              operation.retry = null;
              start(operation);
            });
  }

  private boolean isAttempting(Operation operation) {
    return attempts.containsKey(operation.id);
  }

  /** Ends a group's or a feed's attempt, and makes no other until it is resumed. */
  void pause(Subscription subscription) {
    if (subscriptions.contains(subscription) && !subscription.paused) {
      subscription.paused = true;
      unsubscribe(subscription);
      interrupt(subscription, "the group is paused", null);
    }
  }

  void resume(Subscription subscription) {
    if (subscription.paused && subscriptions.contains(subscription)) {
      subscription.paused = false;
      start(subscription);
    }
  }

  /** Sends an operation's request, and routes the answers with this id to it. */
  void attempt(Operation operation, long id, byte[] request) {
    operation.id = id;
    attempts.put(id, operation);
    link.send(request);
  }

  void send(Request request) {
    link.send(RequestJson.encode(request));
  }

  /** Ends its attempt, if it has one. */
  void unsubscribe(Subscription subscription) {
    if (attempts.remove(subscription.id) != null) {
      send(new Request.Unsubscribe(subscription.id));
    }
  }

  /** Ending a group that doesn't exist is the cheapest request that has an answer. */
  private long probe() {
    long id = newId();
    send(new Request.Unsubscribe(id));
    return id;
  }

  /** Has every group look again at whether it is live. */
  void reviewGroups() {
    for (Subscription subscription : subscriptions) {
      if (subscription instanceof Watch watch) {
        watch.review();
      }
    }
  }

  /** Forgets an operation, and says whether it was unfinished. */
  boolean remove(Operation operation) {
    operation.cancelRetry();
    attempts.remove(operation.id);
    if (operation instanceof Subscription subscription) {
      subscriptions.remove(subscription);
    }
    return operations.remove(operation);
  }

  void fail(Operation operation, Failure failure) {
    if (remove(operation)) {
      operation.onFailed(failure);
    }
  }

  /** Tells {@code watch} of each message that may show that its lag is over. */
  void trackLag(Watch watch) {
    lagging.add(watch);
  }

  @Override
  public void onState(ConnectionState state) {
    tell(onConnection, state);
  }

  @Override
  public void onConnected(Response.Hello hello) {
    delay.noteInTime();
    newestRevision = Math.max(newestRevision, hello.revision());
    List.copyOf(operations).forEach(this::start);
  }

  @Override
  public void onResponse(Response response) {
    long nowMillis = environment.monotonicMillis();
    if (nowMillis >= noticeAtMillis + RUN_GAP_MILLIS) {
      runBeganAtMillis = nowMillis;
    }
    noticeAtMillis = response instanceof Response.Lagging ? nowMillis : Long.MIN_VALUE;
    if (response instanceof Response.Committed committed) {
      delay.onCommitted(committed.timeMillis());
    }
    if (delay.onMessage(link.messageBytes)) {
      reviewGroups();
    }
    Operation operation = attempts.get(response.id());
    if (operation != null) {
      if (response instanceof Response.Refused refused && !refused.isModify()) {
        refuse(operation, refused);
      } else {
        noteProgress(response);
        operation.receive(response);
      }
    } else if (delay.onAnswer(response.id())) {
      reviewGroups();
    }
    if (!lagging.isEmpty()) {
      // A congested socket delays notices, so only a quiet one or the group's own push ends a lag.
      lagging.removeIf(watch ->
          response instanceof Response.Alive
              ? watch.endLagIfOver(runBeganAtMillis)
              : response instanceof Response.Push
                  && watch.equals(operation)
                  && watch.endLagIfOver(nowMillis));
    }
    delay.probeIfDue(
        () -> subscriptions.stream().anyMatch(it -> it instanceof Watch && it.isServed()));
  }

  @Override
  public List<Request> servedGroups() {
    List<Request> requests = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      if (subscription instanceof Watch watch && watch.isServed()) {
        requests.add(watch.requestAnew(newId()));
      }
    }
    return requests;
  }

  private void noteProgress(Response response) {
    long revision = 0;
    if (response instanceof Response.Push push) {
      revision = push.revision();
      revisionMillis = Math.max(revisionMillis, push.timeMillis());
    } else if (response instanceof Response.Result result) {
      revision = result.revision();
      revisionMillis = Math.max(revisionMillis, result.timeMillis());
    } else if (response instanceof Response.Committed committed) {
      revision = committed.revision();
      revisionMillis = Math.max(revisionMillis, committed.timeMillis());
      writtenRevision = Math.max(writtenRevision, revision);
    }
    newestRevision = Math.max(newestRevision, revision);
  }

  /** The operation tries the same node again if that still serves a group, or no other has room. */
  private void refuse(Operation operation, Response.Refused refusal) {
    Failure failure = refusal.failure();
    operation.markAnswered();
    OptionalLong waitMillis =
        operation instanceof FeedCursor feed ? feed.tryElsewhere(failure) : OptionalLong.empty();
    if (waitMillis.isPresent()) {
      attempts.remove(operation.id);
      if (waitMillis.getAsLong() > 0) {
        startIn(waitMillis.getAsLong(), operation);
      }
      return;
    }
    if (!failure.code().isTransient()) {
      if (operation instanceof CommitCall call) {
        call.onAnswered(failure);
      }
      fail(operation, failure);
      return;
    }
    attempts.remove(operation.id);
    operation.onRefused(failure);
    if (failure.code() == ErrorCode.OUT_OF_ORDER) {
      start(operation);
      return;
    }
    boolean wantsToMove = !(operation instanceof Call<?> call) || call.shouldMove(failure);
    Response.Hello hello = link.hello();
    boolean mayGain = hello == null || !hello.isLastResort(refusal);
    if (wantsToMove && mayGain && subscriptions.stream().noneMatch(Subscription::isServed)) {
      link.move(failure);
      return;
    }
    long backoffMillis = Backoff.RETRY.delayMillis(operation.failures++, environment.random());
    long delayMillis = Math.max(0, failure.retryAfterMillis()) + backoffMillis;
    startIn(delayMillis, operation);
    if (operation instanceof Subscription && failure.code() == ErrorCode.OVERLOADED) {
      link.report(failure);
    }
  }

  @Override
  public void onSlowMessage(long millis) {
    if (delay.onWait(millis)) {
      reviewGroups();
    }
  }

  @Override
  public void onDisconnected(String reason, Link.@Nullable Loss loss) {
    attempts.clear();
    delay.onDisconnected();
    List.copyOf(operations).forEach(operation -> interrupt(operation, reason, loss));
  }

  private static void interrupt(Operation operation, String reason, Link.@Nullable Loss loss) {
    operation.cancelRetry();
    if (operation.quarantine != null) {
      operation.quarantine.onDisconnected(loss);
    }
    operation.onDisconnected(reason);
  }

  @Override
  public void onRejected(Failure failure, boolean mayPass) {
    for (Operation operation : List.copyOf(operations)) {
      if (!(mayPass && operation instanceof Subscription)) {
        fail(operation, failure);
      }
    }
  }
}

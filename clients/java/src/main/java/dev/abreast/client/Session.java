package dev.abreast.client;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The unfinished operations of a client, which it starts again, in their first order, on each new
 * connection. Owned by the client's thread.
 */
final class Session implements Link.Listener {
  /** Past this many unfinished operations, a new one fails with {@code overloaded}. */
  static final int MOST_OPERATIONS = 100_000;

  static final Failure CLOSED = new Failure(ErrorCode.UNAVAILABLE, "the client is closed");

  final Environment environment;
  final Link link;
  final long timeoutMillis;

  private final AtomicLong lastId = new AtomicLong();
  private final Set<Operation> operations = new LinkedHashSet<>();
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final Set<Watch> lagging = new LinkedHashSet<>();
  private final Map<Long, Operation> attempts = new HashMap<>();
  private long newestRevision;
  private volatile long writtenRevision;
  private volatile boolean closed;

  Session(Environment environment, ClientOptions options) {
    this.environment = environment;
    timeoutMillis = options.timeoutMillis();
    link = new Link(environment, options, this);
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
        link.close();
        onRejected(CLOSED);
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
    if (link.connectedNode() != null) {
      operation.start();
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

  boolean isAttempting(Operation operation) {
    return attempts.containsKey(operation.id);
  }

  /** Forgets an operation, and says whether it was unfinished. */
  boolean remove(Operation operation) {
    operation.retry.cancel();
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
  public void onConnected(Response.Hello hello) {
    newestRevision = Math.max(newestRevision, hello.revision());
    List.copyOf(operations).forEach(Operation::start);
  }

  @Override
  public void onResponse(Response response) {
    Operation operation = attempts.get(response.id());
    if (operation != null) {
      if (response instanceof Response.Refused refused && !refused.isModify()) {
        refuse(operation, refused.failure());
      } else {
        noteProgress(response);
        operation.receive(response);
      }
    }
    if (!lagging.isEmpty()) {
      // A congested socket delays notices, so only a quiet one or the group's own push ends a lag.
      lagging.removeIf(watch ->
          (response instanceof Response.Alive
                  || (response instanceof Response.Push && watch.equals(operation)))
              && watch.endLagIfOver());
    }
  }

  private void noteProgress(Response response) {
    long revision =
        switch (response) {
          case Response.Committed committed -> committed.revision();
          case Response.Result result -> result.revision();
          case Response.Push push -> push.revision();
          default -> 0;
        };
    newestRevision = Math.max(newestRevision, revision);
    if (response instanceof Response.Committed) {
      writtenRevision = Math.max(writtenRevision, revision);
    }
  }

  /** A node that still serves a group is worth keeping, so the operation tries it again. */
  private void refuse(Operation operation, Failure failure) {
    if (!failure.code().isTransient()) {
      if (operation instanceof Call<?> call) {
        call.onAnswered(failure);
      }
      fail(operation, failure);
      return;
    }
    attempts.remove(operation.id);
    operation.onRefused(failure);
    boolean wantsToMove = !(operation instanceof Call<?> call) || call.hasLostPatience(failure);
    if (wantsToMove && subscriptions.stream().noneMatch(Subscription::isServed)) {
      link.move(failure);
      return;
    }
    long backoffMillis = Backoff.RETRY.delayMillis(operation.failures++, environment.random());
    long delayMillis = Math.max(0, failure.retryAfterMillis()) + backoffMillis;
    operation.retry = environment.schedule(delayMillis, operation::start);
  }

  /** A node cannot warn of this in time: its notice would wait behind the old pushes. */
  @Override
  public void onBacklog(long millis) {
    for (Subscription subscription : subscriptions) {
      if (subscription instanceof Watch watch) {
        watch.receive(new Response.Lagging(watch.id, millis));
      }
    }
  }

  @Override
  public void onDisconnected(String reason) {
    attempts.clear();
    for (Operation operation : List.copyOf(operations)) {
      operation.retry.cancel();
      operation.onDisconnected(reason);
    }
  }

  @Override
  public void onRejected(Failure failure) {
    List.copyOf(operations).forEach(operation -> fail(operation, failure));
  }
}

package dev.abreast.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.security.SecureRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Real time and the JDK's WebSocket, on one daemon thread. A program with thousands of clients can
 * share a few of these among them, through {@link ClientBuilder#environment}.
 */
public final class JdkEnvironment implements Environment, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Client.class.getName());

  private final HttpClient http;
  private final RandomGenerator random = new SecureRandom();
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, JdkEnvironment::newThread, new ThreadPoolExecutor.DiscardPolicy());

  public JdkEnvironment() {
    this(HttpClient.newBuilder());
  }

  /** Takes TLS and proxy settings from {@code http}. */
  public JdkEnvironment(HttpClient.Builder http) {
    this.http = http.build();
    thread.setRemoveOnCancelPolicy(true);
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(logged(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var scheduled = thread.schedule(logged(task), delayMillis, TimeUnit.MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  private static Thread newThread(Runnable work) {
    var thread = new Thread(work, "abreast-client");
    thread.setDaemon(true);
    return thread;
  }

  /** The executor would keep an exception in a future that nobody reads. */
  private static Runnable logged(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LOG.log(System.Logger.Level.ERROR, "a task of the client failed", e);
      }
    };
  }

  @Override
  public Socket open(URI node, SocketListener listener) {
    return JdkSocket.open(http, node, this::execute, listener);
  }

  @Override
  public long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long unixMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /**
   * Runs the tasks that are already queued, and then stops. The JDK frees its own threads once they
   * are unused.
   */
  @Override
  public void close() {
    thread.shutdown();
  }
}

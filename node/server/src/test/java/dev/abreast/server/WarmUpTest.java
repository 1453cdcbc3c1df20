package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.protocol.RequestJson;
import dev.abreast.replication.Replication;
import dev.abreast.server.port.PortCounters;
import dev.abreast.server.port.SelfSigned;
import dev.abreast.server.warm.Rehearsal;
import dev.abreast.server.warm.ScratchCluster;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  private static final LiveOptions LIMITS = LiveOptions.forHeap(1L << 30);

  private final Threads threads = new Threads(2);
  private final PortCounters traffic = new PortCounters(100, 100, new PrometheusRegistry());
  private final ReplicationBridge bridge = new ReplicationBridge(LIMITS, traffic);
  private final ScratchCluster node = new ScratchCluster(bridge, Runnable::run);
  private final LiveEngine engine =
      bridge.startEngine(node, threads.host(() -> 0), threads.guardThread());
  @TempDir private Path folder;
  private WarmUp warmUp;

  @BeforeEach
  void start() {
    warmUp =
        new WarmUp(
            node,
            engine,
            traffic,
            2,
            1,
            () -> 0,
            () -> Long.MAX_VALUE,
            () -> 0,
            new CrashMark(folder));
  }

  @AfterEach
  void stop() {
    threads.close();
  }

  @Test
  void aNodeRefusesNothingOfTheScript() throws Exception {
    assertThat(WarmUp.rehearse(LIMITS, null, Rehearsal.Size.HANDFUL, played -> played < 1)).isOne();
    assertThat(WarmUp.rehearse(LIMITS, null, Rehearsal.Size.CROWD, played -> played < 2))
        .isEqualTo(2);
  }

  /** Each of these keys has another library serve it. */
  @ParameterizedTest
  @ValueSource(strings = {"rsa:2048", "ed25519"})
  void aNodeRehearsesWithItsOwnCertificate(String key) throws Exception {
    SslContext tls = SelfSigned.server(folder, key);
    assertThat(WarmUp.rehearse(LIMITS, () -> tls, Rehearsal.Size.HANDFUL, played -> played < 1))
        .isOne();
  }

  @Test
  void aNodeThatStartsWithALargeGraphTakesNoConsolesUntilItHasRehearsed() {
    traffic.warmsUpWhile(warmUp::holdsNodeBack);
    addVertex(1);
    addVertex(2);
    assertThat(traffic.isWarmingUp()).isTrue();
    assertThat(bridge.load().full()).isTrue();

    warmUp.runIfDue();

    assertThat(traffic.isWarmingUp()).isFalse();
    assertThat(bridge.load().full()).isFalse();
    assertThat(node.graph().revision()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"127, true", "128, false"})
  void aNodeRehearsesWhileALargeCheckpointIsStillLoading(long bytes, boolean waitsAfterwards) {
    var early =
        new WarmUp(
            loading(bytes, () -> false),
            engine,
            traffic,
            2,
            1,
            () -> 0,
            () -> Long.MAX_VALUE,
            () -> 0,
            new CrashMark(folder));

    early.runIfDue();
    addVertex(1);
    addVertex(2);

    assertThat(early.holdsNodeBack()).isEqualTo(waitsAfterwards);
  }

  @Test
  @Timeout(120)
  void aRehearsalEndsInTimeIfALargeCheckpointHoldsASmallGraph() {
    var seconds = new AtomicLong();
    var endless =
        new WarmUp(
            loading(128, () -> seconds.get() > 0),
            engine,
            traffic,
            2,
            Integer.MAX_VALUE,
            () -> TimeUnit.SECONDS.toNanos(seconds.addAndGet(10)),
            () -> Long.MAX_VALUE,
            () -> 0,
            new CrashMark(folder));

    endless.runIfDue();

    assertThat(Duration.ofSeconds(seconds.get())).isGreaterThan(WarmUp.LONGEST);
  }

  /** This node has two cores, and each reading of its clock takes 5 s. */
  @Test
  @Timeout(120)
  void aNodeWithFewCoresAndNoClientRehearsesOnOnceItIsReady() {
    var seconds = new AtomicLong();
    addVertex(1);
    var endless =
        new WarmUp(
            node,
            engine,
            traffic,
            1,
            Integer.MAX_VALUE,
            () -> TimeUnit.SECONDS.toNanos(seconds.addAndGet(5)),
            () -> Long.MAX_VALUE,
            () -> 0,
            new CrashMark(folder));

    endless.runIfDue();

    assertThat(seconds.get()).isBetween(45L, 90L);
  }

  /** The node has caught up once it has looked at its cores three times. */
  @ParameterizedTest
  @CsvSource({"true, true, 3", "true, false, 1", "false, true, 0"})
  @Timeout(120)
  void afterACrashARehearsalOnFullCoresWaitsUntilTheNodeHasCaughtUp(
      boolean crashed, boolean areFull, int looksBeforeRehearsal) {
    addVertex(1);
    if (crashed) {
      new CrashMark(folder).set();
    }
    var looks = new AtomicInteger();
    var returning =
        new WarmUp(
            loading(0, () -> looks.get() >= 3),
            engine,
            traffic,
            1,
            0,
            () -> 0,
            () -> Long.MAX_VALUE,
            () -> 1,
            new CrashMark(folder));
    returning.giveWayWhile(() -> looks.incrementAndGet() > 0 && areFull);

    returning.runIfDue();

    assertThat(looks).hasValue(looksBeforeRehearsal);
  }

  private Replication loading(long checkpointBytes, BooleanSupplier isReady) {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "checkpointBytes" -> checkpointBytes;
              case "ready" -> isReady.getAsBoolean();
              default -> method.invoke(node, arguments);
            };
    Class<?>[] types = {Replication.class};
    return (Replication) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
  }

  @Test
  void aNodeThatWasReadyStaysSoAsItsGraphGrows() {
    addVertex(1);
    assertThat(warmUp.holdsNodeBack()).isFalse();
    addVertex(2);
    assertThat(warmUp.holdsNodeBack()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false, true", "1, true, true", "1, false, false"})
  void aRehearsalHoldsTheNodeBackForALimitedTimeAndForLessAfterACrashBesideServingNodes(
      long groupsElsewhere, boolean wasStopped, boolean waitsLong) throws InterruptedException {
    addVertex(1);
    var earlier = new CrashMark(folder);
    new WarmUp(node, engine, traffic, 1, 0, () -> 0, () -> 0, () -> 0, earlier).runIfDue();
    if (wasStopped) {
      earlier.clear();
    }
    Thread tester = Thread.currentThread();
    var nanos = new AtomicLong();
    var readings = new AtomicInteger();
    var stuck = new Semaphore(0);
    var freed = new Semaphore(0);
    LongSupplier clock =
        () -> {
          if (!Thread.currentThread().equals(tester) && readings.incrementAndGet() == 2) {
            stuck.release();
            freed.acquireUninterruptibly();
          }
          return nanos.get();
        };
    var slow =
        new WarmUp(
            node,
            engine,
            traffic,
            1,
            1,
            clock,
            () -> Long.MAX_VALUE,
            () -> groupsElsewhere,
            new CrashMark(folder));
    Thread rehearsal = Thread.ofPlatform().start(slow::runIfDue);
    stuck.acquire();
    assertThat(slow.holdsNodeBack()).isTrue();
    nanos.set(WarmUp.LONGEST_AFTER_CRASH.toNanos());
    assertThat(slow.holdsNodeBack()).isEqualTo(waitsLong);
    nanos.set(WarmUp.LONGEST.toNanos());
    assertThat(slow.holdsNodeBack()).isFalse();
    freed.release();
    rehearsal.join();
  }

  @Test
  void aNodeWithLittleMemoryToSpareIsReadyWithoutARehearsal() {
    var tight =
        new WarmUp(
            node, engine, traffic, 1, 1, () -> 0, () -> 150 << 20, () -> 0, new CrashMark(folder));
    addVertex(1);
    var threadsSoFar = ManagementFactory.getThreadMXBean();
    long before = threadsSoFar.getTotalStartedThreadCount();

    tight.loadCode();
    tight.runIfDue();

    // A rehearsal starts threads for sockets, views, timers and commits.
    assertThat(threadsSoFar.getTotalStartedThreadCount() - before).isLessThan(8);
    assertThat(tight.holdsNodeBack()).isFalse();
  }

  private void addVertex(int id) {
    byte[] json = ("{\"do\":[{\"put\":[\"A\"," + id + "]}]}").getBytes(StandardCharsets.UTF_8);
    node.commit(CommitCodec.encode(RequestJson.decodeCommit(json, 0, json.length, null)), _ -> {});
  }
}

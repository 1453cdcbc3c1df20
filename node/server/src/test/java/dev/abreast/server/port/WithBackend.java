package dev.abreast.server.port;

import dev.abreast.live.LiveEngine;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.server.ReplicationBridge;
import dev.abreast.server.access.AccessCheck;
import dev.abreast.server.warm.ScratchCluster;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;

/** A node without a network, whose work runs on the test's thread. */
abstract class WithBackend {
  private final Executor idle = _ -> {};
  final PrometheusRegistry metrics = new PrometheusRegistry();
  private final PortCounters traffic = new PortCounters(100, 100, metrics);
  private final ReplicationBridge bridge =
      new ReplicationBridge(LiveOptions.forHeap(16 << 20), traffic);
  private final ScratchCluster cluster = new ScratchCluster(bridge, Runnable::run);
  final LiveEngine engine =
      bridge.startEngine(cluster, new Host(idle, idle, 1, idle, 1, () -> 0, () -> 0), idle);
  final Backend backend =
      new Backend(
          "test",
          cluster,
          engine,
          new AccessCheck(null, Set.of()),
          traffic,
          new Background(Runnable::run, Runnable::run, Runnable::run, engine.context.work));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }
}

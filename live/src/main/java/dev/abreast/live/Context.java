package dev.abreast.live;

import dev.abreast.graph.Graph;
import dev.abreast.model.Limits;
import dev.abreast.view.Planner;
import dev.abreast.view.ViewLimits;

/** What all parts of one engine share. Any thread may use any of it. */
final class Context {
  private static final long REQUEST_AGAIN_MILLIS = 500;

  final LiveOptions options;
  final Host host;
  final ClusterLink cluster;
  final Planner planner;
  final SlowLane slowLane;
  final MemoryMeter memory;
  final Counters counters = new Counters();
  final WatchIndex watches = new WatchIndex();

  /** Replaced when the node catches up by checkpoint. Handles mean nothing across that. */
  volatile Graph graph;

  private long requestedRevision;
  private long requestedMillis;

  Context(Graph graph, LiveOptions options, Host host, ClusterLink cluster) {
    this.graph = graph;
    this.options = options;
    this.host = host;
    this.cluster = cluster;
    planner =
        new Planner(
            new ViewLimits(
                Limits.ROWS_IN_MEMBER, options.memberWork(), options.memberMemoryBytes()));
    slowLane = new SlowLane(host.slowLane(), host.slowLaneThreads());
    memory = new MemoryMeter(options.memoryBytes());
  }

  /** Has the cluster commit, unless the graph has this revision or it was just asked for. */
  void requestRevision(long revision) {
    if (graph.revision() < revision && isNewRequest(revision)) {
      cluster.requestEmptyCommit();
    }
  }

  private synchronized boolean isNewRequest(long revision) {
    long nowMillis = nowMillis();
    if (revision <= requestedRevision && nowMillis - requestedMillis < REQUEST_AGAIN_MILLIS) {
      return false;
    }
    requestedRevision = revision;
    requestedMillis = nowMillis;
    return true;
  }

  long nowMillis() {
    return host.monotonicMillis().getAsLong();
  }
}

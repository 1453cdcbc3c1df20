package dev.abreast.server;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphStats;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.replication.Replication;
import dev.abreast.replication.feed.FeedStats;
import dev.abreast.replication.feed.Role;
import dev.abreast.replication.raft.RaftStats;
import dev.abreast.replication.voter.Voter;
import dev.abreast.server.port.Backend;
import dev.abreast.server.port.Reply;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /metrics}. The parts keep plain counts, which are read at each scrape.
 */
final class Metrics {
  private final Backend backend;
  private final PrometheusRegistry registry;

  Metrics(Backend backend, PrometheusRegistry registry, File data) {
    this.backend = backend;
    this.registry = registry;
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    Histogram pushSeconds =
        Histogram.builder()
            .name("abreast_push_delay_seconds")
            .help("From applying a revision to writing a push with it, for a sample of pushes")
            .classicOnly()
            .classicExponentialUpperBounds(0.001, 2, 14)
            .withoutExemplars()
            .register(registry);
    backend.engine().observePushDelay(millis -> pushSeconds.observe(Unit.millisToSeconds(millis)));
    register(this::node);
    register(() -> disk(data));
    register(() -> voter(backend.replication().voterStats()));
    register(
        () -> backend.replication().hasGraph() ? graph(backend.replication().graph()) : List.of());
    register(() -> feed(backend.replication().stats()));
    register(() -> live(backend.engine().stats()));
  }

  Reply scrape() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private void register(Supplier<List<MetricSnapshot>> part) {
    registry.register((MultiCollector) () -> new MetricSnapshots(part.get()));
  }

  private List<MetricSnapshot> node() {
    Replication replication = backend.replication();
    return List.of(
        gauge("ready", "1 if the node is ready", backend.isReady() ? 1 : 0),
        gauge("leader", "1 if the node leads", replication.status().role() == Role.LEADER ? 1 : 0),
        gauge("revision", "The newest revision applied here", replication.status().revision()),
        gauge(
            "lag_seconds",
            "The node holds every commit acknowledged this long ago",
            replication.lagMillis() / 1000.0),
        gauge(
            "group_lag_seconds",
            "How far three groups in four are at most behind this node's graph",
            backend.engine().groupLagMillis() / 1000.0),
        gauge("connections", "Open client connections", backend.traffic().connections()),
        gauge("consoles", "Open WebSockets", backend.traffic().consoles()),
        gauge(
            "request_bytes",
            "Large messages that are being read, decoded or encoded",
            backend.traffic().requestBytes() + backend.engine().context.work.bytes()),
        gauge(
            "unsent_bytes",
            "Large answers and pushes that clients have not taken",
            backend.traffic().unsentBytes()));
  }

  private static List<MetricSnapshot> disk(File data) {
    return List.of(
        gauge("disk_bytes", "The size of the data folder's file system", data.getTotalSpace()),
        gauge("disk_free_bytes", "What is free there", data.getUsableSpace()));
  }

  private static List<MetricSnapshot> voter(Voter.@Nullable Stats voter) {
    if (voter == null) {
      return List.of();
    }
    RaftStats log = voter.raft();
    return List.of(
        gauge("raft_term", "Rises with each election", log.term()),
        gauge("log_bytes", "The log on disk", log.logBytes()),
        gauge(
            "log_unapplied_entries",
            "Log entries not yet applied",
            log.lastIndex() - log.appliedIndex()),
        gauge("queued_commits", "Commits that wait for a place in the log", voter.queuedCommits()),
        gauge(
            "commit_rate_limit",
            "Commits a second that the leader takes in an overload, or 0 if it has no limit",
            Double.isFinite(voter.rateLimit()) ? voter.rateLimit() : 0),
        gauge(
            "disks_full",
            "1 if this leader takes only deletes, because most voters' disks are nearly full",
            voter.refusesData() ? 1 : 0),
        counter(
            "serial_query_runs",
            "Commits whose queries the leader ran one at a time, as after a conflict",
            voter.counts().secondRuns.sum()),
        counter(
            "void_commits",
            "Commits that the leader had to send to the log again",
            voter.counts().voids.sum()),
        counter("checkpoints", "Checkpoints written", log.checkpoints()));
  }

  private static List<MetricSnapshot> graph(Graph held) {
    GraphStats graph = held.stats();
    return List.of(
        gauge("vertices", "Vertices in the graph", graph.vertices()),
        gauge("edges", "Edges in the graph", graph.edges()),
        gauge("graph_bytes", "Memory outside the Java heap, history included", graph.memoryBytes()),
        gauge("graph_size_bytes", "What counts against the graph's limit", graph.sizeBytes()),
        gauge(
            "graph_limit_bytes",
            "On a voter, the size past which growth is refused",
            Capacity.limitBytes(held)),
        gauge("graph_capacity_bytes", "The size that this node has room for", held.capacityBytes()),
        gauge("writers", "Writer names used in the last 24 hours", graph.writers()),
        gauge("feature_level", "The rules by which the log is applied", held.level().number()),
        gauge("history_bytes", "Memory that old revisions hold", graph.historyBytes()),
        gauge("history_revisions", "Old revisions that can be read", graph.historyRevisions()),
        gauge("retry_outcomes", "Outcomes kept for retries", graph.retryOutcomes()),
        gauge("indexes", "Property indexes", graph.indexes()));
  }

  private static List<MetricSnapshot> feed(FeedStats feed) {
    return List.of(
        gauge("pending_commits", "Commits that wait for an outcome", feed.pendingCommits()),
        gauge("pending_commit_bytes", "Their size", feed.pendingCommitBytes()),
        gauge("pending_confirmations", "Fresh reads that wait for the leader", feed.pendingReads()),
        gauge("feed_ring_bytes", "Recent changes kept for replicas", feed.ringBytes()),
        gauge(
            "feed_unapplied_bytes", "Changes received and not yet applied", feed.unappliedBytes()),
        counter(
            "feed_parent_changes", "Times that the node took another parent", feed.parentChanges()),
        counter("feed_copies", "Checkpoints sent to replicas", feed.copiesServed()));
  }

  private static List<MetricSnapshot> live(LiveStats live) {
    return List.of(
        gauge("groups", "Open groups", live.groups()),
        gauge(
            "groups_starting",
            "Groups that wait for their first evaluation",
            live.groupsStarting()),
        gauge("views", "Distinct views", live.views()),
        gauge("groups_paced", "Groups that wait between pushes for their cost", live.groupsPaced()),
        gauge("views_away", "Views that a worker or the slow lane holds", live.viewsAway()),
        gauge("watches", "Keys that views wait on", live.watches()),
        gauge("view_bytes", "Estimated memory of views and reads", live.memoryBytes()),
        gauge("reads", "Reads that wait or run", live.reads()),
        counter("batches", "Runs of revisions routed to views", live.batches()),
        counter("advances", "Times that a view was brought forward", live.advances()),
        counter("slow_advances", "Advances that moved to the slow lane", live.slowAdvances()),
        counter("polls", "Advances that ran from nothing for one push", live.polls()),
        counter("routed_events", "Changes looked up in the watch index", live.routing().events()),
        counter(
            "routed_candidates", "Watches that those changes came to", live.routing().candidates()),
        counter(
            "sifts",
            "Times that a view's conditions ran to spare it an advance",
            live.routing().sifts()),
        counter(
            "relayed_edges",
            "Edges walked back from written vertices",
            live.routing().relayedEdges()),
        counter("snapshots", "Snapshots sent", live.snapshots()),
        counter("deltas", "Deltas sent", live.deltas()),
        counter("pushed_bytes", "Size of snapshots and deltas", live.pushedBytes()),
        counter("merged_cuts", "Pushes merged for slow consoles", live.mergedCuts()),
        counter("resyncs", "Groups evaluated afresh on a new checkpoint", live.resyncs()),
        counter("lagging_notices", "Lagging messages sent", live.laggingNotices()),
        counter("overloaded", "Groups and reads refused as overloaded", live.refusals()),
        counter("too_expensive", "Groups and reads ended as too expensive", live.tooExpensive()));
  }

  private static MetricSnapshot gauge(String name, String help, long value) {
    return gauge(name, help, (double) value);
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name("abreast_" + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot counter(String name, String help, long value) {
    return CounterSnapshot.builder()
        .name("abreast_" + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
        .build();
  }
}

package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Loads a backup into a running cluster, which is closed meanwhile.
 *
 * <p>The policies go first, so that no data is loaded without them. The constraints follow the
 * data, since a large vertex may come in several commits. The named queries and writes go last,
 * since a node of an earlier release would serve them from a closed graph.
 */
public final class Restore {
  /** The {@link LoadRecord#note} of a restore that may leave policies even if it loads no data. */
  private static final String WITH_POLICIES = "with policies";

  private static final int POLL_MILLIS = 100;
  private static final int MOST_POLLS = 600;

  private final Graph graph;
  private final Export export;
  private final Client client;
  private final Http http;
  private final Consumer<String> report;

  /** {@code report} takes lines of progress, and one for each thing that is left out. */
  public Restore(Graph graph, Client client, Http http, Consumer<String> report) {
    this.graph = graph;
    this.export = new Export(graph, report);
    this.client = client;
    this.http = http;
    this.report = report;
  }

  /**
   * Fills a cluster that holds nothing, or only an unfinished run of this.
   *
   * @param fingerprint stands for the bytes that the graph was read from. Two backups of one
   *     revision hold their vertices in different orders, so a run goes on only from one on the
   *     same bytes
   */
  public void load(String fingerprint, Announcement done) throws IOException, InterruptedException {
    LegacyImports.adoptAll(client, report);
    List<LoadRecord> existing = LoadRecord.readAll(client);
    String note = graph.definitions().policies().isEmpty() ? "" : WITH_POLICIES;
    LoadRecord wanted =
        LoadRecord.of(
                LoadRecord.idOf("backup " + fingerprint),
                Map.of(LoadRecord.NOTE, note, LoadRecord.INPUT, "a backup"))
            .closingGraph(true);
    Optional<LoadRecord> earlier = wanted.findIn(existing);
    boolean goesOn = earlier.filter(own -> !own.job().wasEmptied()).isPresent();
    boolean hasBegun = goesOn && !earlier.orElseThrow().isUnused();
    var definitions = new RestoredDefinitions(graph.definitions(), client, http, report);
    List<JobStep> replacing = new ArrayList<>();
    // Once it has begun, the other records came with the backup.
    if (!hasBegun) {
      List<LoadRecord> others = othersThan(wanted, existing);
      requireEmpty(others);
      definitions.requireNoForeign();
      others.forEach(other -> replacing.addAll(List.of(other.isUnmoved(), other.end())));
    }
    LoadRun run = LoadRun.start(client, wanted, earlier, goesOn, replacing);
    // Of two restores that found the cluster empty, the later to start sees the other.
    if (run.record().isUnused()
        && (countVertices() > 0 || !othersThan(wanted, LoadRecord.readAll(client)).isEmpty())) {
      run.end(List.of());
      throw new IllegalArgumentException(
          "another restore or client has just written to the cluster, so this has loaded nothing; run it again if the cluster is empty");
    }
    String fault = definitions.storePolicies();
    if (fault != null) {
      if (run.record().isUnused()) {
        run.end(List.of());
      }
      throw new IOException(
          "the cluster refuses a policy of the backup, so this has loaded nothing: "
              + TextFile.plain(fault));
    }
    Loader loader = new Loader(client, http, run, export.newProgress());
    export.forEachCommit((commit, _) -> Batch.of(commit, 0, _ -> "the backup"), loader::add);
    loader.awaitAll();
    requireAll("vertices", countSentVertices(), countVertices());
    requireAll("edges", graph.stats().edges(), countEdges());
    definitions.storeConstraints(export.omissions());
    definitions.storeNames(export.omissions());
    long revision = loader.finish();
    HalfLoads others = HalfLoads.read(client).report(report);
    done.make(revision);
    run.release(List.of(), report);
    others.requireNoneAbandoned(client);
  }

  /**
   * Stands for a graph that a replay has made. Its digest alone won't do, since the order of its
   * elements, and so the batches, depend on the backup from which the replay began.
   */
  public static String fingerprintOf(Graph graph) {
    Snapshot snapshot = graph.pinNewest();
    long order = 0;
    Cursor edges = new Cursor();
    for (Cursor vertices = snapshot.vertices(null, new Cursor()); vertices.next(); ) {
      order = Hashes.combine(order, snapshot.vertexId(vertices.vertex()).hashCode());
      for (snapshot.edges(vertices.vertex(), null, Direction.OUT, edges); edges.next(); ) {
        order = Hashes.combine(order, snapshot.edgeId(edges.edge()).hashCode());
      }
    }
    return "%x:%x".formatted(graph.head().digest(), order);
  }

  private static void requireAll(String elements, long sent, long found) throws IOException {
    if (found < sent) {
      throw new IOException(
          "the backup gave %,d %s, but the cluster now has %,d; unless another client has deleted the rest, restore it again into an empty cluster"
              .formatted(sent, elements, found));
    }
  }

  /** A query would go through all the edges, while a node's status has their number. */
  private long countEdges() throws IOException, InterruptedException {
    long loaded = client.query(Map.of()).join().revision();
    for (int polls = 0; polls < MOST_POLLS; polls++) {
      if (ValueJson.decode(http.get("/v1/status")) instanceof Map<?, ?> status
          && status.get("revision") instanceof Long revision
          && revision >= loaded
          && status.get("edges") instanceof Long edges) {
        return edges;
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw new IOException("the node has not caught up with the restore; run the command again");
  }

  private static List<LoadRecord> othersThan(LoadRecord own, List<LoadRecord> all) {
    return all.stream().filter(other -> !other.name().equals(own.name())).toList();
  }

  /** The records of other input may stay only if the cluster has nothing of theirs. */
  private void requireEmpty(List<LoadRecord> others) {
    long vertices = countVertices();
    List<LoadRecord> begun =
        others.stream()
            .filter(other -> !other.job().wasEmptied())
            .filter(other -> !other.isUnused() || other.note().equals(WITH_POLICIES))
            .toList();
    if (vertices > 0 || !begun.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster %s, and a backup is restored only into an empty one%s"
              .formatted(
                  vertices > 0
                      ? "holds %,d vertices".formatted(vertices)
                      : "may hold the policies of another load",
                  others.isEmpty()
                      ? ""
                      : ". If a restore was interrupted, run it again with the very file that it had, or from an archive that has taken no backup of that revision since; 'abreast jobs' lists it"));
    }
  }

  /** How many things {@link #load} has left out. */
  public long leftOut() {
    return export.leftOut();
  }

  /** It leaves out those of {@link LegacyImports}, which a run that goes on turns into jobs. */
  private long countVertices() {
    return count("MATCH (v) RETURN count(v)")
        - count(
            "MATCH (v:%s) WHERE labels(v)[0] = '%<s' RETURN count(v)"
                .formatted(LegacyImports.LABEL));
  }

  private long count(String query) {
    return Loader.firstValue(client, query, Map.of()) instanceof Long count ? count : 0;
  }

  /** The same for the backup. */
  private long countSentVertices() {
    long count = graph.stats().vertices();
    Cursor legacy = new Cursor();
    for (graph.pinNewest().vertices(Name.of(LegacyImports.LABEL), legacy); legacy.next(); ) {
      count--;
    }
    return count;
  }
}

package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.graph.Graph;
import dev.abreast.model.HalfLoaded;
import java.io.IOException;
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
  /** The {@link Closure#note} of a restore that may leave policies even if it loads no data. */
  private static final String WITH_POLICIES = "with policies";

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
    List<Bookmark> existing = Bookmark.readAll(client);
    Bookmark bookmark = new Bookmark(Bookmark.idOf("backup " + fingerprint), List.of(), 0);
    Optional<Bookmark> earlier = bookmark.findIn(existing);
    List<Bookmark> unused = existing.stream().filter(Bookmark::isUnused).toList();
    boolean hasBegun = earlier.filter(own -> !own.isUnused()).isPresent();
    // Once it has begun, the others came with the backup.
    List<Bookmark> others =
        hasBegun
            ? List.of()
            : unused.stream().filter(other -> !other.id().equals(bookmark.id())).toList();
    if (!hasBegun) {
      requireEmpty(existing, others);
    }
    var definitions = new RestoredDefinitions(graph.definitions(), client, http, report);
    if (!hasBegun) {
      definitions.requireNoForeign();
    }
    Closure closure =
        earlier.filter(Bookmark::isFinished).isPresent()
            ? Closure.NONE
            : new Closure(
                bookmark.id(),
                graph.definitions().policies().isEmpty() ? "" : WITH_POLICIES,
                others.stream().map(Bookmark::id).toList(),
                hasBegun);
    Claim claim =
        Claim.take(
            client, bookmark, existing, earlier.isPresent(), others, List.of(), null, closure);
    // Of two restores that found the cluster empty, the later to claim it sees more than its
    // bookmark.
    if (!hasBegun && claim.earlierBatches() == 0 && countVertices() > 1) {
      var _ = claim.withdraw();
      throw new IllegalArgumentException(
          "another restore or client has just written to the cluster, so this has loaded nothing; run it again if the cluster is empty");
    }
    String fault = definitions.storePolicies();
    if (fault != null) {
      if (!hasBegun) {
        var _ = claim.withdraw();
      }
      throw new IOException(
          "the cluster refuses a policy of the backup, so this has loaded nothing: "
              + TextFile.plain(fault));
    }
    Loader loader = new Loader(client, http, claim, export.newProgress());
    export.forEachCommit((commit, _) -> Batch.of(commit, 0, _ -> "the backup"), loader::add);
    loader.awaitAll();
    long after = countVertices() - 1; // The bookmark is still there.
    long sent = graph.stats().vertices() - (graph.isHalfLoaded() ? 1 : 0);
    if (after < sent) {
      throw new IOException(
          "the backup gave %,d vertices, but the cluster now has %,d; unless another client has deleted the rest, restore it again into an empty cluster"
              .formatted(sent, after));
    }
    definitions.storeConstraints();
    definitions.storeNames(export.omissions());
    if (claim.release(done, loader.finish(), report)) {
      Closure.requireNoneAbandoned(client);
    }
  }

  /** {@code replaced} are the bookmarks of other input that have loaded nothing. */
  private void requireEmpty(List<Bookmark> existing, List<Bookmark> replaced) {
    long vertices = countVertices() - existing.stream().filter(Bookmark::isUnused).count();
    Map<String, String> notes = Closure.readAll(client);
    if (vertices > 0
        || replaced.stream().anyMatch(other -> WITH_POLICIES.equals(notes.get(other.id())))) {
      throw new IllegalArgumentException(
          "the cluster %s, and a backup is restored only into an empty one%s"
              .formatted(
                  vertices > 0
                      ? "holds %,d vertices".formatted(vertices)
                      : "may hold another backup's policies",
                  existing.isEmpty()
                      ? ""
                      : ". If a restore was interrupted, run it again with the very file that it had"));
    }
  }

  /** How many things {@link #load} has left out. */
  public long leftOut() {
    return export.leftOut();
  }

  /** Counts all but the mark of a {@link HalfLoaded} graph. */
  private long countVertices() {
    long all =
        Loader.firstValue(client, "MATCH (v) RETURN count(v)", Map.of()) instanceof Long count
            ? count
            : 0;
    return Closure.readAll(client).isEmpty() ? all : all - 1;
  }
}

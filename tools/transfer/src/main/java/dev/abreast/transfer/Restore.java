package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.Graph;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.protocol.DefinitionJson;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads a backup's definitions, graph and constraints into a running cluster. */
public final class Restore {
  private static final String DEFINITIONS = "/v1/definitions";

  /** The refusals that a definition gets for what it says, and would get again. */
  private static final Set<ErrorCode> FAULTS =
      Set.of(
          ErrorCode.BAD_REQUEST, ErrorCode.BAD_QUERY, ErrorCode.UNSUPPORTED, ErrorCode.TOO_LARGE);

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
    long before = countVertices() - unused.size();
    boolean hasBegun = earlier.filter(own -> !own.isUnused()).isPresent();
    if (!hasBegun && before > 0) {
      throw new IllegalArgumentException(
          "the cluster holds %,d vertices, and a backup is restored only into an empty one%s"
              .formatted(
                  before,
                  existing.isEmpty()
                      ? ""
                      : ". If a restore was interrupted, run it again with the very file that it had"));
    }
    storeDefinitions();
    // Once it has begun, the others came with the backup.
    List<Bookmark> others =
        hasBegun
            ? List.of()
            : unused.stream().filter(other -> !other.id().equals(bookmark.id())).toList();
    Claim claim =
        Claim.take(client, bookmark, existing, earlier.isPresent(), others, List.of(), null);
    Loader loader = new Loader(client, http, claim, export.newProgress());
    export.forEachCommit((commit, _) -> Batch.of(commit, 0, _ -> "the backup"), loader::add);
    long revision = loader.finish();
    long after = countVertices() - 1; // The bookmark is still there.
    long sent = graph.stats().vertices() - export.omissions().vertices();
    if (after < sent) {
      throw new IOException(
          "the backup gave %,d vertices, but the cluster now has %,d; unless another client has deleted the rest, restore it again into an empty cluster"
              .formatted(sent, after));
    }
    storeConstraints();
    claim.release(done, revision, report);
  }

  /** They go last, since a large vertex may come in several commits. */
  private void storeConstraints() {
    graph
        .definitions()
        .constraints()
        .forEach((name, constraint) -> {
          String statement = new ConstraintStatement(name, constraint, true).text();
          while (!isAnswered(Commit.of(new Change.Cypher(new Member(statement))))) {
            report.accept("Still checking the constraint " + TextFile.shown(name));
          }
        });
  }

  private boolean isAnswered(Commit commit) {
    try {
      var _ = client.commit(commit).join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof AbreastException cause
          && cause.code() == ErrorCode.UNKNOWN_OUTCOME) {
        return false;
      }
      throw e;
    }
  }

  /** How many things {@link #load} has left out. */
  public long leftOut() {
    return export.leftOut();
  }

  /** They go first, so that a token which can't store them stops the restore before it begins. */
  private void storeDefinitions() throws IOException, InterruptedException {
    Map<String, Definition> missing = graph.definitions().all();
    if (missing.isEmpty() && graph.definitions().constraints().isEmpty()) {
      return;
    }
    byte[] json = presentDefinitions();
    DefinitionJson.decode(json, 0, json.length)
        .forEach((name, present) -> {
          Definition wanted = missing.remove(name);
          if (present != null
              && wanted != null
              && !Arrays.equals(encode(name, present), encode(name, wanted))) {
            throw new IllegalArgumentException(
                "the cluster defines %s otherwise than the backup does; remove it with 'abreast define', and run this again"
                    .formatted(TextFile.shown(name)));
          }
        });
    if (missing.isEmpty() || define(DefinitionJson.encode(missing)) == null) {
      return;
    }
    // This release may refuse a definition that an older one took.
    for (var entry : missing.entrySet()) {
      String fault = define(encode(entry.getKey(), entry.getValue()));
      if (fault != null) {
        export.omissions().add("definition " + TextFile.shown(entry.getKey()), fault);
      }
    }
  }

  private byte[] presentDefinitions() throws IOException, InterruptedException {
    try {
      return http.get(DEFINITIONS);
    } catch (AbreastException e) {
      throw e.code() == ErrorCode.FORBIDDEN
          ? new AbreastException(
              e.code(), "the backup holds definitions or constraints, so it needs an admin token")
          : e;
    }
  }

  /** Stores definitions, or returns what is wrong with them. */
  private @Nullable String define(byte[] json) throws IOException, InterruptedException {
    try {
      var _ = http.post(DEFINITIONS + "/restore", json);
      return null;
    } catch (AbreastException e) {
      if (FAULTS.contains(e.code())
          && !e.failure().message().equals(OutcomeCodec.LEVEL_TOO_LOW.message())) {
        return e.failure().message();
      }
      throw e;
    }
  }

  private static byte[] encode(String name, Definition definition) {
    return DefinitionJson.encode(Map.of(name, definition));
  }

  private long countVertices() {
    return Loader.firstValue(client, "MATCH (v) RETURN count(v)", Map.of()) instanceof Long count
        ? count
        : 0;
  }
}

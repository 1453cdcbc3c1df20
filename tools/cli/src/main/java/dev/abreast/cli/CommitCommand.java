package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "commit",
    description = "Applies one commit, at most once. For a file of many, see 'abreast import'.",
    footer = {
      "  abreast commit '{\"do\":[{\"put\":[\"Truck\",17],\"set\":{\"status\":\"idle\"}}]}'",
      "  abreast commit -p id=17 --cypher 'MATCH (t:Truck {id: $id}) SET t.km = 0 RETURN t'",
      "  abreast commit --json < reassign.json"
    })
final class CommitCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "JSON",
      description = "The commit (default: standard input).")
  private @Nullable String body;

  @Option(names = "--file", paramLabel = "FILE", description = "A file that holds the commit.")
  private @Nullable Path file;

  @Option(
      names = "--cypher",
      paramLabel = "STATEMENT",
      description = "A Cypher write, in place of the JSON.")
  private @Nullable String statement;

  @Option(
      names = {"-p", "--param"},
      paramLabel = "NAME=VALUE",
      description = "A parameter of --cypher: JSON such as 17, or else plain text.")
  private List<Assignment> params = new ArrayList<>();

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (statement != null) {
      if (body != null || file != null) {
        throw new IllegalArgumentException("give --cypher or a commit's JSON, not both");
      }
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      params.forEach(each -> values.put(each.name(), Members.value(each.text())));
      return send(Commit.of(new Change.Cypher(new Member(statement, values))), null);
    }
    if (!params.isEmpty()) {
      throw new IllegalArgumentException("--param goes with --cypher; in JSON, use \"params\"");
    }
    byte[] bytes = read();
    String cluster = Json.clusterNamedIn(bytes);
    return send(RequestJson.decodeCommit(bytes, 0, bytes.length, cluster), cluster);
  }

  private int send(Commit commit, @Nullable String cluster) throws IOException {
    // A commit with a key may be repeated in the cluster that has replaced the one that it names.
    String firstCluster = commit.retryKey() == null ? null : cluster;
    try (Client client = connection.client(firstCluster == null ? cluster : null)) {
      // Afterwards, a name may be gone because of this very commit.
      new Notices(connection, Notices.queriesIn(commit, "")).print();
      Committed done =
          createsConstraint(commit)
              ? awaitScan(client, commit, firstCluster)
              : client.commit(commit, firstCluster).join();
      format.print(
          () -> ResponseJson.encodeBody(Response.of(Protocol.NO_ID, done)), () -> describe(done));
      return Exit.OK;
    }
  }

  private static boolean createsConstraint(Commit commit) {
    return commit.changes().size() == 1
        && commit.changes().getFirst() instanceof Change.Cypher(Member statement)
        && ConstraintStatement.parse(statement) instanceof ConstraintStatement(_, var made, _)
        && made != null;
  }

  /** A large graph takes a while to check, so the usual timeout only has to reach the cluster. */
  private Committed awaitScan(Client quick, Commit commit, @Nullable String cluster)
      throws IOException {
    try {
      var _ = quick.query(Map.of("reached", new Member("RETURN true"))).join();
    } catch (CompletionException unreached) {
      if (cluster == null) {
        throw unreached;
      }
      String cause = AbreastException.find(unreached).orElseThrow(() -> unreached).message();
      throw new AbreastException(
          ErrorCode.UNKNOWN_OUTCOME,
          "an earlier attempt of this commit may have applied: " + cause);
    }
    try (Client patient =
        connection
            .builder(quick.cluster().orElse(null))
            .followHints(false)
            .timeout(Duration.ofMinutes(10))
            .connect()) {
      return patient.commit(commit, cluster).join();
    }
  }

  private static String describe(Committed done) {
    return done.results().stream()
        .filter(rows -> !rows.columns().isEmpty())
        .map(rows -> "\n" + GroupText.table(rows))
        .collect(Collectors.joining("", "committed at revision " + done.revision() + "\n", ""));
  }

  private byte[] read() throws IOException {
    if (body != null && file != null) {
      throw new IllegalArgumentException("give the commit as an argument or with --file, not both");
    } else if (body != null && !body.equals("-")) {
      return body.getBytes(UTF_8);
    }
    try (InputStream in = file == null ? System.in : Files.newInputStream(file)) {
      return in.readNBytes(Limits.REQUEST_BYTES + 1);
    }
  }
}

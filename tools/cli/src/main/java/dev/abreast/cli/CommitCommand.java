package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Limits;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Mixin private Format format;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException {
    byte[] bytes = read();
    String cluster = Json.clusterNamedIn(bytes);
    Commit commit = RequestJson.decodeCommit(bytes, 0, bytes.length, cluster);
    try (Client client = connection.client(cluster)) {
      Committed done = client.commit(commit).join();
      format.print(
          () -> ResponseJson.encodeBody(Response.of(Protocol.NO_ID, done)),
          () -> "committed at revision " + done.revision() + "\n");
      return Exit.OK;
    }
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

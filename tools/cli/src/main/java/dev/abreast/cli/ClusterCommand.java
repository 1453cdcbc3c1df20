package dev.abreast.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.abreast.cli.LocalCluster.Layout;
import dev.abreast.model.ClusterIds;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = {
      "Runs a cluster on this machine, one process a node, until it is interrupted.",
      "Once all nodes are ready it writes DIR/cluster.json. On an existing DIR it reopens the data."
    },
    footer = {
      "  abreast cluster --dir data",
      "  abreast cluster --dir data --replicas 2 -- --allow-origin http://localhost:8000"
    })
final class ClusterCommand implements Callable<Integer> {
  private static final Layout DEFAULT = new Layout(3, 0, 7400);
  private static final Set<String> FILE_OPTIONS =
      Set.of("--secret-file", "--tls-cert", "--tls-key", "--jwks", "--upgrade");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds each node's data and log.")
  private Path folder;

  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "Nodes that keep the log (default: 3).")
  private @Nullable Integer voters;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Nodes that only serve (default: 0).")
  private @Nullable Integer replicas;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first node's port; each takes 3 (default: 7400).")
  private @Nullable Integer port;

  @Parameters(
      paramLabel = "NODE_OPTION",
      description = "After --, options for every 'abreast node'.")
  private List<String> nodeOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFiles files = new ClusterFiles(folder);
    Optional<Layout> saved = files.savedLayout();
    boolean exists = saved.isPresent();
    if (!exists && Files.isDirectory(folder.resolve("checkpoints"))) {
      throw new IllegalArgumentException(
          "%s holds one node's data, which a cluster would not read: move it to NEW/voter-1, and pass --dir NEW"
              .formatted(folder));
    }
    Layout before = saved.orElse(DEFAULT);
    Layout layout =
        new Layout(
            requireNonNullElse(voters, before.voters()),
            requireNonNullElse(replicas, before.replicas()),
            requireNonNullElse(port, before.port()));
    if (exists && (layout.voters() != before.voters() || layout.port() != before.port())) {
      throw new IllegalArgumentException(
          "%s was made with --voters %d --port %d, and its voters know each other by those ports%s"
              .formatted(
                  folder,
                  before.voters(),
                  before.port(),
                  before.voters() == 1 ? ". For more voters, see 'abreast grow --help'" : ""));
    }
    LocalCluster cluster =
        Foreground.closeOnExit(new LocalCluster(folder, layout, withAbsolutePaths(nodeOptions)));
    Ports.requireFree(layout.port(), layout.ports());
    files.withdraw();
    cluster.start();
    files.publish(layout, cluster);
    String id =
        requireNonNull(DataFolder.readClusterId(folder.resolve(cluster.nodes().getFirst().name)));
    Table table = new Table(List.of("node", "url", "pid", "log"));
    for (NodeProcess node : cluster.nodes()) {
      table.add(node.name, node.url, node.pid(), node.log);
    }
    System.out.printf(
        "%sEach URL opens a page in a browser.%n"
            + "For commands that go on when a node fails: export ABREAST_URL=%s%n"
            + "The cluster is ready. Ctrl-C stops it.%n",
        table,
        cluster.nodes().stream().map(node -> ClusterIds.url(node.url, id)).collect(joining(",")));
    return Foreground.await();
  }

  /** A node's command must work again from any folder. */
  private static List<String> withAbsolutePaths(List<String> options) {
    List<String> words = new ArrayList<>();
    for (String option : options) {
      String[] parts = option.split("=", 2);
      words.addAll(FILE_OPTIONS.contains(parts[0]) ? List.of(parts) : List.of(option));
    }
    for (int i = 1; i < words.size(); i++) {
      if (FILE_OPTIONS.contains(words.get(i - 1)) && !words.get(i).contains("://")) {
        words.set(i, Path.of(words.get(i)).toAbsolutePath().toString());
      }
    }
    return words;
  }
}

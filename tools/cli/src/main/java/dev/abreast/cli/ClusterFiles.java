package dev.abreast.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.abreast.cli.LocalCluster.Layout;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What {@code abreast cluster} writes beside its nodes' folders. */
final class ClusterFiles {
  private record Entry(
      String name, String role, String url, long pid, String data, List<String> command) {}

  private final Path layoutFile;
  private final Path manifest;

  ClusterFiles(Path folder) {
    layoutFile = folder.resolve("layout.json");
    manifest = folder.resolve("cluster.json");
  }

  /** Data put straight into a cluster's folder would be passed over when that cluster starts. */
  static Path requireNodeFolder(Path data) {
    return requireNodeFolder(data, "--data");
  }

  static Path requireNodeFolder(Path data, String option) {
    if (Files.exists(new ClusterFiles(data).layoutFile)) {
      throw new IllegalArgumentException(
          "%s is a whole cluster's folder; %s takes one node's, such as %s"
              .formatted(data, option, data.resolve("voter-1")));
    }
    return data;
  }

  /** The layout with which the cluster last became ready. */
  Optional<Layout> savedLayout() {
    return Files.exists(layoutFile)
        ? Optional.of(Json.MAPPER.readValue(layoutFile, Layout.class))
        : Optional.empty();
  }

  /** Takes away the last run's manifest, whose presence says that the cluster is ready. */
  void withdraw() throws IOException {
    Files.deleteIfExists(manifest);
  }

  /** Saves the layout first, so that whoever has seen the manifest can reopen the cluster. */
  void publish(Layout layout, LocalCluster cluster) throws IOException {
    try (OutputFile output = new OutputFile(layoutFile)) {
      Json.MAPPER.writeValue(Channels.newOutputStream(output.channel()), layout);
      output.publish();
    }
    List<Entry> entries = new ArrayList<>();
    for (NodeProcess it : cluster.nodes()) {
      String role = layout.role(entries.size());
      entries.add(new Entry(it.name, role, it.url, it.pid(), it.data.toString(), it.command()));
    }
    Path draft = manifest.resolveSibling("cluster.json.new");
    Files.writeString(draft, Json.PRETTY.writeValueAsString(Map.of("nodes", entries)) + "\n");
    Files.move(draft, manifest, ATOMIC_MOVE);
  }
}

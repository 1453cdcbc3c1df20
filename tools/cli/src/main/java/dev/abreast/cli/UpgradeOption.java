package dev.abreast.cli;

import dev.abreast.cypher.Coverage;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.replication.voter.FolderDefinitions;
import dev.abreast.server.DefinitionRules;
import dev.abreast.server.upgrade.Losses;
import dev.abreast.server.upgrade.UpgradeFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The option that gives an upgrade file, for commands that open an earlier release's data. */
final class UpgradeOption {
  @Option(
      names = "--upgrade",
      paramLabel = "FILE",
      description =
          "Marks and policies for the definitions of a release before 0.10.0, from 'abreast define --check --upgrade FILE'.")
  private @Nullable Path path;

  boolean isGiven() {
    return path != null;
  }

  @Nullable UpgradeFile read() throws IOException {
    return path == null ? null : read(path);
  }

  /** Throws if one of the file's changes is faulty by itself. */
  static UpgradeFile read(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      UpgradeFile file = UpgradeFile.decode(in.readNBytes(UpgradeFile.MOST_BYTES + 1));
      byte[] changes = DefinitionJson.encode(file.changes());
      DefinitionRules.requireWithinLimit(changes);
      var _ = DefinitionRules.checked(changes);
      DefinitionRules.requireInOrder(file.changes());
      return file;
    } catch (AbreastException e) {
      throw new AbreastException(e.code(), path + ": " + e.failure().message());
    }
  }

  /** The same for a node, which needs one if consoles would lose a definition in its folder. */
  @Nullable UpgradeFile readFor(Path data) throws IOException {
    if (path == null) {
      requireNone(lossesIn(data), data, "start every node");
    }
    return read();
  }

  /** Has a backup's graph give its definitions as the file leaves them, to be stored elsewhere. */
  void applyTo(Graph graph, Path source) throws IOException {
    UpgradeFile file = read();
    Definitions stored = graph.storedDefinitions();
    if (file == null) {
      requireNone(Losses.in(graph), source, "run this again");
    }
    if (file == null || !stored.awaitUpgrade()) {
      return;
    }
    if (!file.isFor(stored.all())) {
      throw new IOException(path + " was written for other definitions than those in " + source);
    }
    graph.overlayDefinitions(old -> file.changesTo(old.all()));
    file.lapsesIn(stored.all())
        .forEach((name, why) -> warn("the upgrade file skips \"%s\": %s".formatted(name, why)));
    Coverage.uncovered(graph.definitions().all())
        .forEach((name, gaps) ->
            warn("consoles will get forbidden for \"%s\": %s".formatted(name, gaps.message())));
  }

  /** For a command that has just made a folder the start of a cluster. */
  static void adviseOn(Path data) {
    SortedMap<String, String> losses = lossesIn(data);
    if (!losses.isEmpty()) {
      warn(explain(losses, data, "start every node"));
    }
  }

  /** A folder that can't be read here is left to the node, which deals with damage. */
  private static SortedMap<String, String> lossesIn(Path data) {
    try {
      if (FolderDefinitions.mayAwaitUpgrade(data, Losses::arePossible)) {
        return FolderDefinitions.inspect(data, Losses::in);
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(UpgradeOption.class)
          .debug("Cannot check the definitions in {} before the start", data, e);
    }
    return new TreeMap<>();
  }

  private static void requireNone(SortedMap<String, String> losses, Path source, String then)
      throws IOException {
    if (!losses.isEmpty()) {
      throw new IOException(explain(losses, source, then) + ". Nothing has been changed");
    }
  }

  private static String explain(SortedMap<String, String> losses, Path source, String then) {
    return ("without an upgrade file, consoles would lose %d of the definitions in %s, such as \"%s\": %s."
            + " Run 'abreast define --check --from %s --upgrade upgrade.json', review that file, and %s with --upgrade upgrade.json")
        .formatted(
            losses.size(), source, losses.firstKey(), losses.firstEntry().getValue(), source, then);
  }

  private static void warn(String text) {
    System.err.println("abreast: " + Table.plainLines(text));
  }
}

package dev.abreast.replication.voter;

import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.apply.DefiningCommits;
import dev.abreast.graph.checkpoint.CheckpointStart;
import dev.abreast.replication.raft.LogReader;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.Checkpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the definitions in a voter's or a replica's data folder, and changes nothing there. They
 * are in its checkpoint, unless its log has later ones. Only a replay tells which of those applied.
 */
public final class FolderDefinitions {
  private static final CheckpointStart NO_CHECKPOINT =
      new CheckpointStart(FeatureLevel.ONE, Definitions.NONE);

  /** A replay then takes no more memory than the node itself will. */
  private static final GraphOptions LITTLE_HISTORY = new GraphOptions(1_000, 1 << 20);

  private final Path data;
  private final DefiningCommits defining = new DefiningCommits();

  /** Whether the running search has found a commit that defines. */
  private boolean isFound;

  private FolderDefinitions(Path data) {
    this.data = data;
  }

  /** Whether a node has ever opened this folder. */
  public static boolean isDataFolder(Path path) {
    return Files.isDirectory(path.resolve(Checkpoints.FOLDER));
  }

  /** Those at the end of all that the folder holds. */
  public static Definitions read(Path data) throws IOException {
    var folder = new FolderDefinitions(data);
    try (Checkpoint checkpoint = folder.newestCheckpoint()) {
      if (!folder.definesAfter(checkpoint, _ -> true)) {
        return startOf(checkpoint).definitions();
      }
    }
    return inspect(data, Graph::storedDefinitions);
  }

  /** Loads the whole graph for one question. */
  public static <T> T inspect(Path data, Function<Graph, T> question) throws IOException {
    var folder = new FolderDefinitions(data);
    GraphMachine machine = GraphMachine.offline(LITTLE_HISTORY);
    try (Checkpoint checkpoint = folder.newestCheckpoint()) {
      folder.replay(checkpoint, machine);
      return question.apply(machine.graph());
    } finally {
      machine.close();
    }
  }

  /**
   * False if the folder's definitions can't both {@linkplain Definitions#awaitUpgrade await an
   * upgrade} and pass a test. It loads no graph, and after the upgrade it reads no log either.
   */
  public static boolean mayAwaitUpgrade(Path data, BiPredicate<Definitions, FeatureLevel> test)
      throws IOException {
    if (!isDataFolder(data)) {
      return false;
    }
    var folder = new FolderDefinitions(data);
    try (Checkpoint checkpoint = folder.newestCheckpoint()) {
      CheckpointStart start = startOf(checkpoint);
      Predicate<FeatureLevel> isOld = level -> !level.marksDefinitions();
      return (start.definitions().awaitUpgrade() && test.test(start.definitions(), start.level()))
          || (isOld.test(start.level()) && folder.definesAfter(checkpoint, isOld));
    }
  }

  private @Nullable Checkpoint newestCheckpoint() throws IOException {
    return Checkpoints.in(data).latest();
  }

  private static CheckpointStart startOf(@Nullable Checkpoint checkpoint) throws IOException {
    return checkpoint == null ? NO_CHECKPOINT : CheckpointStart.read(checkpoint);
  }

  /** Searches the entries and blocks up to the first whose level fails the test. */
  private boolean definesAfter(@Nullable Checkpoint checkpoint, Predicate<FeatureLevel> isSearched)
      throws IOException {
    isFound = false;
    LogReader.forEachEntry(
        data,
        checkpoint,
        bytes -> {
          Entry entry = Entry.decode(bytes);
          FeatureLevel level = entry.stamp().level();
          isFound =
              isSearched.test(level)
                  && entry.commits().stream().anyMatch(commit -> defining.isOne(commit, level));
          return isSearched.test(level) && !isFound;
        });
    BlockLog.forEachIn(
        data, block -> isFound |= isSearched.test(block.level()) && defining.areIn(block));
    return isFound;
  }

  private void replay(@Nullable Checkpoint checkpoint, GraphMachine machine) throws IOException {
    if (checkpoint != null) {
      machine.load(checkpoint);
    }
    LogReader.forEachEntry(
        data,
        checkpoint,
        entry -> {
          machine.apply(entry, null, () -> {}, () -> {});
          return true;
        });
    BlockLog.forEachIn(
        data,
        block -> {
          if (block.follows(machine.graph().head())) {
            machine.graph().replay(block);
          }
        });
  }
}

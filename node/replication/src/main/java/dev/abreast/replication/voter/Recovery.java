package dev.abreast.replication.voter;

import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.Forebears;
import dev.abreast.replication.voter.Choice.RefusedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the folders of stopped nodes, and all that those have kept inside them, and founds a
 * cluster on the one that holds every acknowledged commit. It has one graph in memory at a time,
 * and keeps the folders locked until it is closed.
 */
public final class Recovery implements Closeable {
  private static final List<String> PARTS = List.of("raft", "blocks", "checkpoints");

  private final boolean acceptsReplay;
  private final boolean withoutSetAside;
  private final List<DataFolder> opened = new ArrayList<>();
  private final IdentityHashMap<History, Source> sources = new IdentityHashMap<>();
  private @Nullable Loaded loaded;

  /** A folder, and the node's folder that it was found in or is. */
  private record Source(DataFolder folder, DataFolder home) {
    boolean isKept() {
      return !folder.equals(home);
    }
  }

  private record Loaded(Source source, Salvage salvage, Salvage.Found found) {}

  /** The options are as for {@link NewCluster#recover}. */
  public Recovery(boolean acceptsReplay, boolean withoutSetAside) {
    this.acceptsReplay = acceptsReplay;
    this.withoutSetAside = withoutSetAside;
  }

  /** Reads the folders, and changes none of their data. Call it once. */
  public Survey survey(List<Path> folders) throws IOException {
    List<Source> found = new ArrayList<>();
    List<String> unreadable = new ArrayList<>();
    for (Path path : folders) {
      if (!isOpen(path)) {
        DataFolder home = open(path);
        found.add(new Source(home, home));
      }
    }
    for (Source node : List.copyOf(found)) {
      openKept(node, found, unreadable);
    }
    List<History> histories = new ArrayList<>();
    List<String> empty = new ArrayList<>();
    // The first folder wins a tie, and is then still loaded.
    for (Source source : found.reversed()) {
      try {
        History history = load(source).found().history();
        if (history.last() == 0) {
          empty.addFirst(NewCluster.whyEmpty(history));
        } else {
          histories.addFirst(history);
          sources.put(history, source);
        }
      } catch (IOException e) {
        if (!source.isKept()) {
          throw new IOException(cannotRead(source.folder().path(), e), e);
        }
        unreadable.add(cannotRead(source.folder().path(), e));
      }
    }
    histories.removeIf(this::isOutlived);
    return new Survey(histories, empty, unreadable);
  }

  /**
   * Decides which of this machine's folders to go on from.
   *
   * @param survey this recovery's, followed by those of other machines
   * @param picked a folder to take even if others fork from it or can't be compared with it
   * @throws IOException if no folder has a commit
   */
  public Choice choose(Survey survey, @Nullable Path picked) throws IOException, RefusedException {
    if (survey.histories().isEmpty()) {
      throw NewCluster.nothingToRecover(
          Stream.concat(survey.empty().stream(), survey.unreadable().stream()).toList());
    } else if (picked != null) {
      return Choice.picked(historyAt(picked), survey);
    }
    Choice best = Choice.best(survey);
    if (!sources.containsKey(best.history())) {
      throw new RefusedException(
          "%s holds every acknowledged commit, so nothing was changed here. Run this command on that machine"
              .formatted(best.history().name()));
    }
    return best;
  }

  /** The node's folder that {@link #found} makes the new cluster's. */
  public DataFolder homeOf(Choice choice) {
    return sourceOf(choice).home();
  }

  /** Founds the cluster. A kept history takes the place of its node's, which is kept in turn. */
  public NewCluster found(Choice choice) throws IOException {
    Source source = sourceOf(choice);
    Loaded chosen = load(source);
    return NewCluster.found(source.home(), chosen.salvage(), chosen.found(), source.isKept());
  }

  @Override
  public void close() throws IOException {
    unload();
    for (DataFolder folder : opened) {
      try (folder) {
        folder.returnToOwner();
      }
    }
  }

  /** Whether a replica has proved that it holds this history, by digests that are gone by now. */
  private boolean isOutlived(History kept) {
    Source source = Objects.requireNonNull(sources.get(kept));
    long digest = Objects.requireNonNull(kept.digests().get(kept.last()));
    return Forebears.of(source.home().path()).has(kept.last(), digest)
        && sources.entrySet().stream()
            .anyMatch(other ->
                other.getValue().folder().equals(source.home())
                    && kept.last() < other.getKey().first());
  }

  private Source sourceOf(Choice choice) {
    return Objects.requireNonNull(sources.get(choice.history()));
  }

  private History historyAt(Path path) throws IOException {
    for (Map.Entry<History, Source> entry : sources.entrySet()) {
      if (Files.isSameFile(path, entry.getValue().folder().path())) {
        return entry.getKey();
      }
    }
    throw new IllegalArgumentException(
        path + " is not a folder with commits among those given with --data, or kept in them");
  }

  private Loaded load(Source source) throws IOException {
    if (loaded != null && loaded.source().equals(source)) {
      return loaded;
    }
    unload();
    Salvage salvage = new Salvage(source.folder(), acceptsReplay, withoutSetAside);
    try {
      loaded = new Loaded(source, salvage, salvage.read());
      return loaded;
    } finally {
      if (loaded == null) {
        salvage.close();
      }
    }
  }

  private void unload() {
    if (loaded != null) {
      loaded.salvage().close();
      loaded = null;
      // A graph's memory is unmapped only once it has been collected.
      System.gc();
    }
  }

  private DataFolder open(Path path) throws IOException {
    opened.add(DataFolder.open(path));
    return opened.getLast();
  }

  private boolean isOpen(Path path) throws IOException {
    for (DataFolder folder : opened) {
      if (Files.isSameFile(path, folder.path())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the data folders inside one, at any depth and through links. A draft is half made or half
   * deleted.
   */
  private void openKept(Source outer, List<Source> found, List<String> unreadable)
      throws IOException {
    List<Path> expected = outer.folder().kept().list();
    for (Path inner : Disk.list(outer.folder().path(), ".*(?<!draft)")) {
      try {
        if (PARTS.stream().map(inner::resolve).anyMatch(Files::isDirectory)) {
          if (!isOpen(inner)) {
            found.add(new Source(open(inner), outer.home()));
            openKept(found.getLast(), found, unreadable);
          }
        } else if (expected.contains(inner) && !Files.exists(inner.resolve("identity"))) {
          throw new IOException("it shows none of a node's files. Its disk may not be mounted");
        }
      } catch (IOException e) {
        unreadable.add(cannotRead(inner, e));
      }
    }
  }

  private static String cannotRead(Path folder, IOException problem) {
    return "%s can't be read: %s".formatted(folder, problem.getMessage());
  }
}

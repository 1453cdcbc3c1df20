package dev.abreast.replication.storage;

import dev.abreast.graph.Head;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where the kept histories end that a replica's present one is proved to go on from. The note
 * outlasts the {@link Ancestry} that proved it. It lies among the blocks, so that every release
 * moves it along with the history that it is true of.
 */
public final class Forebears {
  private static final String FILE = "blocks/forebears";
  private static final FileFormat FORMAT = new FileFormat(0x41424642, 1);

  private Forebears() {}

  /** A note that is missing or can't be read proves nothing. */
  public static Ancestors of(Path folder) {
    try {
      return Ancestors.decode(FORMAT.readBody(folder.resolve(FILE)));
    } catch (IOException _) {
      return Ancestors.none();
    }
  }

  /** For a folder whose history as a replica has ended. */
  public static void delete(DataFolder data) throws IOException {
    Files.deleteIfExists(data.path().resolve(FILE));
  }

  /** Whether the history in {@code folder} holds every commit of a replica's kept files. */
  static boolean include(Path folder, Path kept) {
    Head end = BlockLog.reachedIn(kept);
    return end != null && of(folder).has(end.revision(), end.digest());
  }

  /** Brings the note up to date for a history that has just been loaded, and ends in this head. */
  static void update(DataFolder data, Head head, List<Path> kept) throws IOException {
    Ancestors before = of(data.path());
    NavigableMap<Long, Long> proved = new TreeMap<>();
    addAll(proved, before);
    Map<Path, Head> unproved = new HashMap<>();
    for (Path folder : kept) {
      Head end = BlockLog.reachedIn(folder);
      if (end != null && !before.has(end.revision(), end.digest())) {
        unproved.put(folder, end);
      }
    }
    if (!unproved.isEmpty()) {
      data.ancestry().saveAll();
      data.ancestry()
          .walkBack(head.revision(), head.digest(), stretch -> prove(unproved, stretch, proved));
    }
    // Damage may have set the history back, and it need not go on as it did before.
    Ancestors after = Ancestors.none();
    proved.headMap(head.revision(), true).forEach(after::add);
    if (!after.equals(before)) {
      Disk.replace(data.path().resolve(FILE), FORMAT.withBody(after.encode()));
    }
  }

  private static void prove(Map<Path, Head> ends, Ancestors stretch, Map<Long, Long> proved) {
    ends.forEach((folder, end) -> {
      if (stretch.has(end.revision(), end.digest())) {
        addAll(proved, of(folder));
        proved.put(end.revision(), end.digest());
      }
    });
  }

  private static void addAll(Map<Long, Long> digests, Ancestors more) {
    for (int i = 0; i < more.size(); i++) {
      digests.put(more.revisions().getLong(i), more.digests().getLong(i));
    }
  }
}

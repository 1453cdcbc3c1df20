package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.RequestJson;
import dev.abreast.transfer.Revert.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes revisions back, the newest first, and keeps what later ones did. It works each one out on a
 * recent copy of the graph, and sends it under guards that the cluster is still like the copy.
 */
public final class Undo {
  private static final int MOST_CHANGES = 10_000;

  private static final Set<ErrorCode> OF_THE_SIZE =
      Set.of(ErrorCode.TOO_LARGE, ErrorCode.TOO_EXPENSIVE);

  /** These depend on the rows, so others may still be undone. A constraint gives the first. */
  private static final Set<ErrorCode> OF_THE_ROWS =
      Set.of(ErrorCode.BAD_VALUE, ErrorCode.GUARD_FAILED, ErrorCode.MISSING_VERTEX);

  private static final List<Class<?>> ORDER =
      List.of(Change.Put.class, Change.Unlink.class, Change.Link.class, Change.Delete.class);

  private final Graph copy;
  private final LocalGraph local;
  private final @Nullable Consumer<Commit> cluster;
  private final Consumer<String> conflicts;
  private final DiffSummary summary = new DiffSummary();

  /**
   * Prepares an undo, which changes {@code copy}.
   *
   * @param cluster applies a commit, or throws its refusal. It is null in a dry run
   * @param conflicts takes a line for each part that stays: why, and the commit that would undo it
   */
  public Undo(Graph copy, @Nullable Consumer<Commit> cluster, Consumer<String> conflicts) {
    this.copy = copy;
    this.local = new LocalGraph(copy);
    this.cluster = cluster;
    this.conflicts = conflicts;
  }

  /** Undoes revisions that are given oldest first, and says what that changed. */
  public DiffSummary run(List<Diff> diffs, Consumer<String> report) {
    Progress progress = Progress.withBar(0, diffs.size(), report);
    for (Diff diff : diffs.reversed()) {
      List<Part> parts = Revert.of(diff, new Elements(copy.pinNewest()));
      parts.stream()
          .filter(part -> !part.conflicts().isEmpty())
          .forEach(part -> leave(diff, part.changes(), String.join("; ", part.conflicts())));
      send(diff, parts.stream().filter(part -> part.conflicts().isEmpty()).toList());
      progress.add(1);
    }
    return summary;
  }

  private void send(Diff diff, List<Part> parts) {
    List<Change> changes =
        inOrder(parts.stream().flatMap(part -> part.changes().stream()).toList());
    if (parts.size() == 1) {
      sendInPieces(diff, changes);
    } else if (!parts.isEmpty() && tryTo(changes) != null) {
      send(diff, parts.subList(0, parts.size() / 2));
      send(diff, parts.subList(parts.size() / 2, parts.size()));
    }
  }

  private void sendInPieces(Diff diff, List<Change> changes) {
    int size = changes.size();
    for (int from = 0; from < changes.size(); ) {
      int to = Math.min(from + size, changes.size());
      Failure failure = tryTo(changes.subList(from, to));
      if (failure == null) {
        from = to;
      } else if (OF_THE_SIZE.contains(failure.code()) && to - from > 1) {
        size = (to - from) / 2;
      } else {
        leave(
            diff,
            changes.subList(from, changes.size()),
            failure.code() == ErrorCode.GUARD_FAILED
                ? "it has changed since the archive's last revision, so run the command again"
                : failure.message());
        return;
      }
    }
  }

  private @Nullable Failure tryTo(List<Change> changes) {
    if (changes.size() > MOST_CHANGES) {
      return new Failure(ErrorCode.TOO_LARGE, "too many changes");
    }
    try {
      if (cluster != null) {
        cluster.accept(
            new Commit(Preconditions.of(changes, new Elements(copy.pinNewest())), changes));
      }
    } catch (CompletionException | AbreastException e) {
      Failure failure = BulkUpdate.failureOf(e);
      if (!OF_THE_SIZE.contains(failure.code()) && !OF_THE_ROWS.contains(failure.code())) {
        throw e;
      }
      return failure;
    }
    return switch (local.apply(new Commit(List.of(), changes))) {
      case Committed done -> {
        summary.add(new Diff(copy, done.revision()));
        yield null;
      }
      // The cluster's word counts. Later guards fail wherever the copy now differs from it.
      case Failure failure -> cluster == null ? failure : null;
    };
  }

  private static List<Change> inOrder(List<Change> changes) {
    return changes.stream()
        .sorted(Comparator.comparingInt(change -> ORDER.indexOf(change.getClass())))
        .toList();
  }

  private void leave(Diff diff, List<Change> changes, String why) {
    byte[] commit = RequestJson.encodeCommit(new Commit(List.of(), inOrder(changes)));
    conflicts.accept("%d  %s  %s".formatted(diff.revision, why, new String(commit, UTF_8)));
  }
}

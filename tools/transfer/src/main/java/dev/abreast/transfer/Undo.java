package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.RequestJson;
import dev.abreast.transfer.Revert.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes bad commits back, and keeps what other commits did. It works out the {@linkplain Revert
 * parts} on a recent copy of the graph, and sends them under guards that the cluster is still like
 * the copy.
 */
public final class Undo {
  /** Parts share a commit up to this size. A larger part has one to itself. */
  static final int MOST_CHANGES = 10_000;

  private static final Set<ErrorCode> OF_THE_SIZE =
      Set.of(ErrorCode.TOO_LARGE, ErrorCode.TOO_EXPENSIVE);

  /** These depend on the rows, so others may still be undone. A constraint gives the first. */
  private static final Set<ErrorCode> OF_THE_ROWS =
      Set.of(ErrorCode.BAD_VALUE, ErrorCode.GUARD_FAILED, ErrorCode.MISSING_VERTEX);

  private static final List<Class<?>> ORDER =
      List.of(Change.Put.class, Change.Unlink.class, Change.Link.class, Change.Delete.class);

  private record Refusal(Part part, Failure failure) {}

  private final BadWrites writes;
  private final Graph copy;
  private final LocalGraph local;
  private final @Nullable Consumer<Commit> cluster;
  private final Consumer<String> conflicts;
  private final Progress progress;
  private final DiffSummary summary = new DiffSummary();
  private int mostChanges;
  private long partsLeft;

  /**
   * Prepares an undo, which changes {@code copy}.
   *
   * @param copy the graph after the last revision that {@code writes} was given
   * @param cluster applies a commit, or throws its refusal. It is null in a dry run
   * @param conflicts takes a line for each part that stays: why, and the commit that would undo it
   */
  public Undo(
      BadWrites writes,
      Graph copy,
      @Nullable Consumer<Commit> cluster,
      Consumer<String> conflicts,
      Consumer<String> report) {
    this.writes = writes;
    this.copy = copy;
    this.local = new LocalGraph(copy);
    this.cluster = cluster;
    this.conflicts = conflicts;
    progress = Progress.withBar(0, writes.elements().size(), report);
  }

  /** Applies a commit to the cluster and to the copy, or throws its refusal. */
  public void commit(Commit commit) {
    if (cluster != null) {
      cluster.accept(commit);
    }
    Commit unguarded =
        new Commit(List.of(), commit.changes())
            .asPart(commit.stage())
            .withJobSteps(commit.jobSteps());
    // The cluster's word counts. Later guards fail wherever the copy now differs from it.
    if (local.apply(unguarded) instanceof Failure failure && cluster == null) {
      throw new AbreastException(failure);
    }
  }

  /** Says what it has changed. */
  public DiffSummary run() {
    return run(MOST_CHANGES);
  }

  DiffSummary run(int mostChangesInCommit) {
    mostChanges = mostChangesInCommit;
    undo(writes.elements(), writes.range());
    return summary;
  }

  private void undo(Collection<Object> elements, RevisionRange range) {
    List<Part> waiting = new ArrayList<>();
    for (Part part : Revert.of(writes, elements, range, copy)) {
      if (part.conflicts().isEmpty()) {
        waiting.add(part);
      } else {
        leave(part, String.join("; ", part.conflicts()));
      }
    }
    waiting.sort(Comparator.comparingLong(part -> -part.range().last()));
    // A constraint may take a part once others have been undone.
    while (!waiting.isEmpty()) {
      List<Refusal> refusals = new ArrayList<>();
      send(waiting, range, refusals);
      boolean hasProgressed = refusals.size() < waiting.size();
      waiting = new ArrayList<>();
      for (Refusal refusal : refusals) {
        if (hasProgressed && refusal.failure.code() == ErrorCode.BAD_VALUE) {
          waiting.add(refusal.part);
        } else {
          settle(refusal.part, refusal.failure);
        }
      }
    }
  }

  private void settle(Part part, Failure failure) {
    if (failure.code() == ErrorCode.GUARD_FAILED) {
      leave(part, "it has changed since the archive's last revision, so run the command again");
    } else if (!OF_THE_SIZE.contains(failure.code())) {
      leave(part, failure.message());
    } else if (part.range().first() == part.range().last()) {
      leave(part, "it is too large to undo at one revision: " + failure.message());
    } else {
      // Between the halves, the part is as it really was at that revision.
      long leftBefore = partsLeft;
      undo(part.elements(), part.range().newerHalf());
      if (partsLeft == leftBefore) {
        undo(part.elements(), part.range().olderHalf());
      } else {
        Revert.of(writes, part.elements(), part.range().olderHalf(), copy)
            .forEach(older -> leave(older, "it comes before a commit that stays"));
      }
    }
  }

  private void send(List<Part> parts, RevisionRange range, List<Refusal> refusals) {
    if (parts.size() == 1 || countChanges(parts) <= mostChanges) {
      Failure failure = tryTo(parts, range);
      if (failure == null) {
        return;
      } else if (parts.size() == 1) {
        refusals.add(new Refusal(parts.getFirst(), failure));
        return;
      }
    }
    int cut = cutNearMiddle(parts);
    send(parts.subList(0, cut), range, refusals);
    send(parts.subList(cut, parts.size()), range, refusals);
  }

  private static long countChanges(List<Part> parts) {
    return parts.stream().mapToLong(part -> part.reversals().size()).sum();
  }

  /** It keeps the parts of one bad commit together, unless there are no others. */
  private static int cutNearMiddle(List<Part> parts) {
    int middle = parts.size() / 2;
    return IntStream.range(1, parts.size())
        .filter(at -> parts.get(at - 1).range().last() != parts.get(at).range().last())
        .boxed()
        .min(Comparator.comparingInt(at -> Math.abs(at - middle)))
        .orElse(middle);
  }

  private @Nullable Failure tryTo(List<Part> parts, RevisionRange range) {
    List<Reversal> reversals = parts.stream().flatMap(part -> part.reversals().stream()).toList();
    List<Change> changes = changesOf(reversals);
    try {
      Staging.partsOf(
              new Commit(Preconditions.of(changes, new Elements(copy.pinNewest())), changes)
                  .withJobSteps(List.of(range.mark())))
          .forEach(this::commit);
    } catch (CompletionException | AbreastException e) {
      Failure failure = BulkUpdate.failureOf(e);
      if (!OF_THE_SIZE.contains(failure.code()) && !OF_THE_ROWS.contains(failure.code())) {
        throw e;
      }
      return failure;
    }
    reversals.forEach(done -> summary.add(done.element(), Edit.between(done.now(), done.target())));
    progress.add(reversals.size());
    return null;
  }

  private static List<Change> changesOf(List<Reversal> reversals) {
    return reversals.stream()
        .map(Reversal::change)
        .sorted(Comparator.comparingInt(change -> ORDER.indexOf(change.getClass())))
        .toList();
  }

  private void leave(Part part, String why) {
    byte[] commit = RequestJson.encodeCommit(new Commit(List.of(), changesOf(part.reversals())));
    conflicts.accept("%d  %s  %s".formatted(part.range().last(), why, new String(commit, UTF_8)));
    progress.add(part.reversals().size());
    partsLeft++;
  }
}

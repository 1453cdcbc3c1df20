package dev.abreast.view.watch;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The vertices and edges that some revisions touched, or a piece of that list. All that one
 * revision does to a subject is one change. A backlog must get cheaper for each commit as it grows,
 * so a large batch is <b>merged</b>: each of its subjects is one change from the batch's first
 * revision to its last. A view is then known to be true only at the two ends.
 */
public final class Batch {
  enum Kind {
    VERTEX,
    EDGE,
    /** A vertex came or went, and the mask holds the key of its id. */
    ID
  }

  /** All that a piece has of one subject: in one revision, or in any if the batch is merged. */
  static final class Change {
    final Kind kind;
    final long subject;
    final @Nullable Name label;
    final long revision;
    long mask;

    /** Whether routing it has walked many edges. */
    boolean isOfHub;

    private Change(Kind kind, long subject, @Nullable Name label, long mask, long revision) {
      this.kind = kind;
      this.subject = subject;
      this.label = label;
      this.mask = mask;
      this.revision = revision;
    }
  }

  final Snapshot upTo;
  final long after;
  final boolean isMerged;
  final List<Change> changes = new ArrayList<>();
  private final Long2ObjectOpenHashMap<Change> lastBySubject = new Long2ObjectOpenHashMap<>();

  private Batch(Snapshot upTo, long after, boolean isMerged) {
    this.upTo = upTo;
    this.after = after;
    this.isMerged = isMerged;
  }

  /**
   * Gives a taker the changes after a revision, up to that of a snapshot, so many at a time. It
   * returns false if the taker did, which then gets no more.
   *
   * @throws AbreastException {@code compacted} if they have left history
   */
  public static boolean inPieces(
      long after, Snapshot upTo, boolean merged, int mostChanges, Predicate<Batch> taker) {
    var lister = new Lister(new Batch(upTo, after, merged), mostChanges, taker);
    upTo.changes(after, lister);
    return lister.piece != null && taker.test(lister.piece);
  }

  /**
   * The changes after a revision, unmerged and in one piece, or null if they are too many for that.
   *
   * @throws AbreastException {@code compacted} if they have left history
   */
  public static @Nullable Batch whole(long after, Snapshot upTo, int mostChanges) {
    var lister = new Lister(new Batch(upTo, after, false), mostChanges, _ -> false);
    upTo.changes(after, lister);
    return lister.piece;
  }

  public int size() {
    return changes.size();
  }

  /** Returns whether the change is now a part of an earlier one. */
  private boolean absorbs(Change change) {
    Change earlier = change.kind == Kind.ID ? null : lastBySubject.get(identity(change));
    boolean fits =
        earlier != null
            && (isMerged || earlier.revision == change.revision)
            && Objects.equals(earlier.label, change.label);
    if (earlier != null && fits) {
      earlier.mask |= change.mask;
    }
    return fits;
  }

  private void append(Change change) {
    changes.add(change);
    if (change.kind != Kind.ID) {
      lastBySubject.put(identity(change), change);
    }
  }

  private static long identity(Change change) {
    return change.kind == Kind.VERTEX ? ~change.subject : change.subject;
  }

  private record Hub(long vertex, @Nullable Name label) {}

  private static final class Lister implements ChangeVisitor {
    private final int mostChanges;
    private final Predicate<Batch> taker;

    /** For a merged batch, the aspects of each hub that earlier pieces have had routed. */
    private final Object2LongOpenHashMap<Hub> routed = new Object2LongOpenHashMap<>(0);

    /** Null once the taker wants no more. */
    private @Nullable Batch piece;

    Lister(Batch first, int mostChanges, Predicate<Batch> taker) {
      this.piece = first;
      this.mostChanges = mostChanges;
      this.taker = taker;
    }

    @Override
    public void vertex(int vertex, Name label, long mask, long revision) {
      long known = routed.isEmpty() ? 0 : routed.getLong(new Hub(vertex, label));
      if (known == 0 || (mask & ~known) != 0) {
        add(new Change(Kind.VERTEX, vertex, label, mask, revision));
      }
    }

    @Override
    public void edge(long edge, long mask, long revision) {
      add(new Change(Kind.EDGE, edge, null, mask, revision));
    }

    @Override
    public void id(long key, int vertex, long revision) {
      add(new Change(Kind.ID, vertex, null, key, revision));
    }

    private void add(Change change) {
      Batch open = piece;
      if (open == null || open.absorbs(change)) {
        return;
      }
      if (open.size() >= mostChanges) {
        open = taker.test(open) ? follow(open) : null;
        piece = open;
      }
      if (open != null) {
        open.append(change);
      }
    }

    /** The piece after one that has been routed. */
    private Batch follow(Batch taken) {
      for (Change change : taken.changes) {
        if (change.isOfHub && taken.isMerged) {
          routed.mergeLong(new Hub(change.subject, change.label), change.mask, (a, b) -> a | b);
        }
      }
      return new Batch(taken.upTo, taken.after, taken.isMerged);
    }
  }
}

package dev.abreast.view.watch;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The vertices and edges that some revisions touched, or a piece of that list. All that one
 * revision does to a subject is one change. A backlog must get cheaper for each commit as it grows,
 * so a large batch is <b>merged</b>: each of its subjects is one change from the batch's first
 * revision to its last. A view is then known to be true only at the two ends.
 */
public final class Batch {
  final Snapshot upTo;
  final long after;
  final boolean isMerged;
  final Changes changes = new Changes();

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
        add(Changes.Kind.VERTEX, vertex, label, mask, revision);
      }
    }

    @Override
    public void edge(long edge, long mask, long revision) {
      add(Changes.Kind.EDGE, edge, null, mask, revision);
    }

    @Override
    public void id(long key, int vertex, long revision) {
      add(Changes.Kind.ID, vertex, null, key, revision);
    }

    private void add(
        Changes.Kind kind, long subject, @Nullable Name label, long mask, long revision) {
      Batch open = piece;
      if (open == null) {
        return;
      }
      long through = open.isMerged ? open.upTo.revision() : revision;
      if (open.changes.absorb(kind, subject, label, mask, through)) {
        return;
      }
      if (open.size() >= mostChanges) {
        open = taker.test(open) ? follow(open) : null;
        piece = open;
      }
      if (open != null) {
        open.changes.add(kind, subject, label, mask, through);
      }
    }

    /** The piece after one that has been routed. */
    private Batch follow(Batch taken) {
      Changes changes = taken.changes;
      for (int i = 0; taken.isMerged && i < changes.size(); i++) {
        if (changes.isOfHub(i)) {
          routed.mergeLong(
              new Hub(changes.subject(i), changes.label(i)), changes.mask(i), (a, b) -> a | b);
        }
      }
      return new Batch(taken.upTo, taken.after, taken.isMerged);
    }
  }
}

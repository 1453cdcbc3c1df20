package dev.abreast.view.watch;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The vertices and edges that some revisions touched. A backlog must get cheaper for each commit as
 * it grows, so a large batch is <b>merged</b>: each of its subjects is one change from the batch's
 * first revision to its last. A view is then known to be true only at the two ends.
 */
public final class Batch implements ChangeVisitor {
  enum Kind {
    VERTEX,
    EDGE,
    /** A vertex came or went, and the mask holds the key of its id. */
    ID
  }

  /** One touch, or all that a merged batch has of one subject. */
  static final class Change {
    final Kind kind;
    final long subject;
    final @Nullable Name label;
    final long revision;
    long mask;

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
  final List<Change> changes = new ArrayList<>();

  /** Null unless it is merged. */
  private final @Nullable Long2ObjectOpenHashMap<Change> bySubject;

  private Batch(Snapshot upTo, long after, boolean merged) {
    this.upTo = upTo;
    this.after = after;
    this.bySubject = merged ? new Long2ObjectOpenHashMap<>() : null;
  }

  /**
   * The changes after a revision, up to that of a snapshot.
   *
   * @throws AbreastException {@code compacted} if they have left history
   */
  public static Batch of(long after, Snapshot upTo, boolean merged) {
    var batch = new Batch(upTo, after, merged);
    upTo.changes(after, batch);
    return batch;
  }

  public int size() {
    return changes.size();
  }

  boolean isMerged() {
    return bySubject != null;
  }

  @Override
  public void vertex(int vertex, Name label, long mask, long revision) {
    add(~(long) vertex, new Change(Kind.VERTEX, vertex, label, mask, revision));
  }

  @Override
  public void edge(long edge, long mask, long revision) {
    add(edge, new Change(Kind.EDGE, edge, null, mask, revision));
  }

  @Override
  public void id(long key, int vertex, long revision) {
    changes.add(new Change(Kind.ID, vertex, null, key, revision));
  }

  private void add(long identity, Change change) {
    Change earlier = bySubject == null ? null : bySubject.putIfAbsent(identity, change);
    if (earlier != null && Objects.equals(earlier.label, change.label)) {
      earlier.mask |= change.mask;
    } else {
      changes.add(change);
    }
  }
}

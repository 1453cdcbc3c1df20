package dev.abreast.graph.version;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.TreeNode;

/** What each revision in history touched. A touch is two longs, a subject and a value. */
public final class ChangeLog {
  // A subject that is not negative is an edge, and its value a mask. The others hold a vertex in
  // their low half, and above it either a label, with a mask as value, or a mark that the value is
  // a key.
  private static final long VERTEX = Long.MIN_VALUE;
  private static final int READY_KEY = Store.MAX_LABELS_OR_TYPES;
  private static final int TOUCH_BYTES = 16;

  /** Receives the vertices and edges that a revision touched. */
  public interface SubjectVisitor {
    void vertex(int vertex, int label, long mask, long revision);

    void edge(long edge, long mask, long revision);

    default void key(long key, int vertex, long revision) {}
  }

  /** Receives touches of one kind of subject, and says whether to go on. */
  public interface TouchVisitor {
    boolean touch(long vertexOrEdge, long mask);
  }

  private final Store store;
  private final PagedLog log;
  private long stepStart;

  public ChangeLog(Store store) {
    this.store = store;
    this.log = new PagedLog(store.memory);
  }

  public void vertex(int vertex, int label, long mask) {
    log.append(VERTEX | TreeNode.key(label, vertex));
    log.append(mask);
  }

  public void edge(long edge, long mask) {
    log.append(edge);
    log.append(mask);
  }

  /** Touches the {@link Keys#EXISTENCE} of a key. */
  public void key(long key, int vertex) {
    vertex(vertex, READY_KEY, key);
  }

  long head() {
    return log.head();
  }

  public void beginStep() {
    stepStart = log.head();
  }

  /** How many touches the open step has made. */
  public int countInStep() {
    return (int) ((log.head() - stepStart) / TOUCH_BYTES);
  }

  /** The subject of one of those: an edge, or a negative number whose low half is a vertex. */
  public long subjectInStep(int touch) {
    return log.get(stepStart + (long) touch * TOUCH_BYTES);
  }

  public long maskInStep(int touch) {
    return log.get(stepStart + (long) touch * TOUCH_BYTES + Long.BYTES);
  }

  /** The number of the label in a vertex's subject. For the touch of a key, no label has it. */
  public static int labelOf(long subject) {
    return TreeNode.high(subject & ~VERTEX);
  }

  public void undoStep() {
    log.truncate(stepStart);
  }

  void dropBefore(long position) {
    log.dropBefore(position);
  }

  public void visitSubjects(long after, long upTo, SubjectVisitor visitor) {
    long position = store.history.touchesEnd(after);
    store.horizon.checkRevision(after);
    for (long revision = after + 1; revision <= upTo; revision++) {
      long end = store.history.touchesEnd(revision);
      for (; position < end; position += TOUCH_BYTES) {
        long subject = log.get(position);
        long value = log.get(position + Long.BYTES);
        store.horizon.checkRevision(after);
        int label = labelOf(subject);
        if (subject >= 0) {
          visitor.edge(subject, value, revision);
        } else if (label == READY_KEY) {
          visitor.key(value, (int) subject, revision);
        } else {
          visitor.vertex((int) subject, label, value, revision);
        }
      }
    }
    store.horizon.checkRevision(after);
  }

  /** How many touches a revision made. */
  public long count(long revision) {
    long bytes = store.history.touchesEnd(revision) - store.history.touchesEnd(revision - 1);
    store.horizon.checkRevision(revision - 1);
    return bytes / TOUCH_BYTES;
  }

  /**
   * Visits the edges, or else the vertices, in a range of a revision's touches, which count from 0.
   * Returns the first touch that it has not passed.
   */
  public long visitRange(long revision, long from, long to, boolean edges, TouchVisitor visitor) {
    long start = store.history.touchesEnd(revision - 1);
    store.horizon.checkRevision(revision - 1);
    for (long touch = from; touch < to; touch++) {
      long subject = log.get(start + touch * TOUCH_BYTES);
      long mask = log.get(start + touch * TOUCH_BYTES + Long.BYTES);
      store.horizon.checkRevision(revision - 1);
      boolean isWanted = edges ? subject >= 0 : subject < 0 && labelOf(subject) != READY_KEY;
      if (isWanted && !visitor.touch(edges ? subject : (int) subject, mask)) {
        return touch + 1;
      }
    }
    return to;
  }

  public void visitChanges(long after, long upTo, ChangeVisitor visitor) {
    visitSubjects(
        after,
        upTo,
        new SubjectVisitor() {
          @Override
          public void vertex(int vertex, int label, long mask, long revision) {
            visitor.vertex(vertex, store.labels.get(label).name, mask, revision);
          }

          @Override
          public void edge(long edge, long mask, long revision) {
            visitor.edge(edge, mask, revision);
          }

          @Override
          public void key(long key, int vertex, long revision) {
            visitor.id(key, vertex, revision);
          }
        });
  }
}

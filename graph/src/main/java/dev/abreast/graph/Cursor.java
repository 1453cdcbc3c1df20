package dev.abreast.graph;

/**
 * Walks vertices or edges of a {@link Snapshot}, in an order that differs between nodes. Make one
 * and point it again and again: walking allocates nothing. One thread uses it at a time, and may
 * put it aside and go on later, while the snapshot is readable.
 */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the store.
public final class Cursor {
  /** Moves to the next vertex or edge, and returns false at the end. */
  public boolean next() {
    throw new UnsupportedOperationException();
  }

  /** The current vertex. For edges it is the far end. */
  public int vertex() {
    throw new UnsupportedOperationException();
  }

  /** The current edge. */
  public long edge() {
    throw new UnsupportedOperationException();
  }
}

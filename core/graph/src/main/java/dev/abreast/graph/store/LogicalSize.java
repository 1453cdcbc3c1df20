package dev.abreast.graph.store;

import dev.abreast.graph.layout.Edges;

/**
 * About how many bytes the newest data need. No handle, layout or history enters the sum, so it is
 * the same on every node, and a delete lowers it at once.
 */
public final class LogicalSize {
  /** A slot, an entry in the index and one in its label's tree, and a record's header. */
  private static final int VERTEX_BYTES = 48;

  /** An entry at each end. */
  public static final int EDGE_BYTES = 12;

  /** What an edge takes besides, if its key or its type keeps it from being packed. */
  private static final int EDGE_CELL_BYTES = 54;

  /** A name's objects on the heap. */
  private static final int NAME_BYTES = 200;

  private long keptBytes;
  private long growthInStep;

  /** A vertex without its properties. */
  public static int ofVertex(int identityBytes) {
    return VERTEX_BYTES + identityBytes;
  }

  /** An edge without its properties. */
  public static int ofEdge(int type, int keyBytes) {
    boolean isPlain = keyBytes == 0 && Edges.canPack(0, type, 0);
    return isPlain ? EDGE_BYTES : EDGE_BYTES + EDGE_CELL_BYTES + keyBytes;
  }

  /** A name that is in use and can be freed. */
  public static int ofName(int utf8Bytes) {
    return NAME_BYTES + 2 * utf8Bytes;
  }

  /** For the writer: the size with the changes of the step in progress. */
  public long bytes() {
    return keptBytes + growthInStep;
  }

  /** The size after the last step. Other threads may see an earlier one. */
  public long keptBytes() {
    return keptBytes;
  }

  public long growthInStep() {
    return growthInStep;
  }

  public void add(long bytes) {
    growthInStep += bytes;
  }

  public void endStep(boolean kept) {
    if (kept) {
      keptBytes += growthInStep;
    }
    growthInStep = 0;
  }
}

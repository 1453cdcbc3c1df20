package dev.abreast.server;

/**
 * Says how much heap a node should let garbage fill. A collection costs about the same however much
 * it frees, so the room beyond what is live follows the rate at which the node allocates. With less
 * the collector would never rest, and would take the most CPU just when the node has the least.
 *
 * <p>A node takes what it {@link #needed needs} on any machine, and what is {@link #ample} only
 * where memory would otherwise lie idle.
 */
final class HeapSize {
  private static final long LEAST_BYTES = 512L << 20;

  /** A node with a few views is soon given this, so that it needn't grow when commits begin. */
  private static final long BUSY_BYTES = 1792L << 20;

  private static final int BYTES_FOR_A_FIRST_VIEW_BYTE = 6;

  /** What a node holds without any view. */
  private static final long BASE_BYTES = 256L << 20;

  /** The views, the connections that watch them, and rows that have grown old and been replaced. */
  private static final double HELD_FOR_A_VIEW_BYTE = 2.25;

  /** There is room for the garbage of this long. */
  private static final double GARBAGE_MILLIS = 3_000;

  /** Views that come and go die old, and only a collection of all that is live frees them. */
  private static final double AMPLE_GARBAGE_MILLIS = 10_000;

  /** Before any console has come, the graph is the only sign of how much they will need. */
  private static final int READY_FOR_A_GRAPH_BYTE = 6;

  /** The rate is a mean over about this long, since a heap that has grown stays large. */
  private static final double MEAN_MILLIS = 15_000;

  private final long limitBytes;

  /** What has been allocated, with less weight the longer ago that was. */
  private double recentBytes;

  HeapSize(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void noteAllocated(long bytes, long millis) {
    recentBytes = recentBytes * Math.exp(-millis / MEAN_MILLIS) + bytes;
  }

  long needed(long viewBytes) {
    return withGarbage(viewBytes, GARBAGE_MILLIS, limitBytes / 4);
  }

  long ample(long viewBytes) {
    return withGarbage(viewBytes, AMPLE_GARBAGE_MILLIS, limitBytes / 3);
  }

  /** What to hold ready, so that a crowd which comes later needn't wait for the system's pages. */
  long readyFor(long graphBytes) {
    return Math.min(limitBytes / 2, READY_FOR_A_GRAPH_BYTE * graphBytes);
  }

  private long withGarbage(long viewBytes, double millis, long mostGarbageBytes) {
    long least = Math.min(BUSY_BYTES, LEAST_BYTES + BYTES_FOR_A_FIRST_VIEW_BYTE * viewBytes);
    double held = BASE_BYTES + HELD_FOR_A_VIEW_BYTE * viewBytes;
    double garbage = Math.min(recentBytes * millis / MEAN_MILLIS, (double) mostGarbageBytes);
    return Math.min(limitBytes, Math.max(least, (long) (held + garbage)));
  }
}

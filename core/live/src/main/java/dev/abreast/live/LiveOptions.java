package dev.abreast.live;

/**
 * The limits of one node.
 *
 * @param maxGroups groups past this many are refused with {@code overloaded}
 * @param memoryBytes while views and reads hold more than this, new groups are refused with {@code
 *     overloaded}
 * @param memberMemoryBytes a member that holds more ends with {@code too_expensive}
 * @param memberWork a member that needs more for one evaluation ends with {@code too_expensive}
 * @param pacing how work is divided between threads, which never changes an answer
 */
public record LiveOptions(
    int maxGroups, long memoryBytes, long memberMemoryBytes, long memberWork, Pacing pacing) {

  /** The defaults for a Java heap of this size. */
  public static LiveOptions forHeap(long heapBytes) {
    return new LiveOptions(100_000, heapBytes / 2, heapBytes / 8, 200_000_000, Pacing.DEFAULT);
  }

  public LiveOptions withMaxGroups(int groups) {
    return new LiveOptions(groups, memoryBytes, memberMemoryBytes, memberWork, pacing);
  }

  public LiveOptions withPacing(Pacing other) {
    return new LiveOptions(maxGroups, memoryBytes, memberMemoryBytes, memberWork, other);
  }

  /**
   * Budgets, in units of about one graph read or one row. Tests shrink them, so that small graphs
   * take every path.
   *
   * @param viewWork what the coordinator spends on one view before it hands the view on
   * @param batchWork what it spends on one batch before it hands the other views to the workers
   * @param sliceWork what a view may do before it goes to the back of the slow lane
   * @param chunkViews how many views a worker takes at once
   * @param inboxChanges how many changes a view may fall behind before it is run again instead
   */
  public record Pacing(
      long viewWork, long batchWork, long sliceWork, int chunkViews, int inboxChanges) {
    public static final Pacing DEFAULT = new Pacing(500, 4_000, 5_000, 16, 1 << 18);
  }
}

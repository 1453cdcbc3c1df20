package dev.abreast.live.terms;

import dev.abreast.view.operator.Tuning;

/**
 * The limits of one node.
 *
 * @param maxGroups groups past this many are refused with {@code overloaded}
 * @param memoryBytes while views and reads hold more than this, new groups are refused with {@code
 *     overloaded}
 * @param memberMemoryBytes a member that holds more ends with {@code too_expensive}
 * @param memberWork a member that needs more for one evaluation ends with {@code too_expensive}
 * @param pacing how work is divided between threads, which never changes an answer
 * @param fairShare when dear groups have to wait
 */
public record LiveOptions(
    int maxGroups,
    long memoryBytes,
    long memberMemoryBytes,
    long memberWork,
    Pacing pacing,
    FairShare fairShare) {

  /** With the usual shares. */
  public LiveOptions(
      int maxGroups, long memoryBytes, long memberMemoryBytes, long memberWork, Pacing pacing) {
    this(maxGroups, memoryBytes, memberMemoryBytes, memberWork, pacing, FairShare.DEFAULT);
  }

  /** The defaults for a Java heap of this size. */
  public static LiveOptions forHeap(long heapBytes) {
    return new LiveOptions(100_000, heapBytes / 2, heapBytes / 8, 200_000_000, Pacing.DEFAULT);
  }

  public LiveOptions withMaxGroups(int groups) {
    return new LiveOptions(groups, memoryBytes, memberMemoryBytes, memberWork, pacing, fairShare);
  }

  public LiveOptions withPacing(Pacing other) {
    return new LiveOptions(maxGroups, memoryBytes, memberMemoryBytes, memberWork, other, fairShare);
  }

  public LiveOptions withFairShare(FairShare other) {
    return new LiveOptions(maxGroups, memoryBytes, memberMemoryBytes, memberWork, pacing, other);
  }

  /**
   * Budgets, in units of about one graph read or one row. Tests shrink them, so that small graphs
   * take every path.
   *
   * @param viewWork what the coordinator spends on one view before it hands the view on
   * @param batchWork what it spends on one batch before it hands the other views to the workers
   * @param sliceWork what a view may do before it goes to the back of the slow lane
   * @param chunkViews how many views a worker takes at once
   * @param inboxChanges how many changes a view may fall behind before it is run again instead. The
   *     limits of routing are multiples of it
   * @param stretchChanges how many changes of a batch one thread routes at once
   * @param mergedRevisions a batch of more revisions than this is routed as one change
   */
  public record Pacing(
      long viewWork,
      long batchWork,
      long sliceWork,
      int chunkViews,
      int inboxChanges,
      int stretchChanges,
      int mergedRevisions,
      Tuning tuning) {
    public static final Pacing DEFAULT = new Pacing(500, 4_000, 5_000, 16, 1 << 18);

    /** A worker has no other core to run on, so only a very large batch is worth handing over. */
    public static final Pacing ONE_CORE = new Pacing(2_000, 30_000, 5_000, 16, 1 << 18);

    /** With the usual routing. */
    public Pacing(long viewWork, long batchWork, long sliceWork, int chunkViews, int inboxChanges) {
      this(viewWork, batchWork, sliceWork, chunkViews, inboxChanges, 128, 2_000, Tuning.DEFAULT);
    }

    /** How many views or edges one change may reach before the limits of routing count it. */
    public int freeReach() {
      return stretchChanges / 2;
    }

    /** How large a request may be, in bytes, for a socket's thread to plan it. */
    public long quickBytes() {
      return 8 * sliceWork;
    }

    /** How many changes of a batch are listed at once. */
    public int pieceChanges() {
      return Math.ceilDiv(inboxChanges, 4);
    }

    /** These budgets, with routing and operators at one of the small settings that a seed picks. */
    public Pacing shrunk(long seed) {
      int pick = Math.floorMod(seed, 12);
      return new Pacing(
          viewWork,
          batchWork,
          sliceWork,
          chunkViews,
          inboxChanges,
          1 + pick % 4,
          pick % 3 == 0 ? 1 : mergedRevisions,
          Tuning.small(pick / 2));
    }
  }
}

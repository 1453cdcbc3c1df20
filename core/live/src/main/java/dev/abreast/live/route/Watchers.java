package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.ints.IntList;

/** The views, as routing sees them: by their ids in the watch index. An id may be nobody's. */
public interface Watchers {
  /** The view is as it was through the revision before the one given. */
  void touch(int id, long key, long mask, long detail, long revision);

  /** The same, but the view may be told in a later turn, before anybody needs it. */
  void touchInTime(int id, long key, long mask, long detail, long revision);

  /** The view will not be told of all that the batch does to it. */
  void lose(int id);

  /** Its groups must pay for its starting over, which {@link #lose} is about to ask for. */
  void pace(int id);

  /** The view may be left to test changes that its sieves would have held back. */
  void burden(int id);

  /** If not, it is going to be evaluated from nothing, and has no use for changes. */
  boolean listens(int id);

  /** How many groups hold the view. */
  int groupsOf(int id);

  /** An estimate, for the graph when it had this size, or 0 if the view does not listen. */
  long workToStartOver(int id, Snapshot graph, long graphSize);

  /**
   * Brings the views of some hits into the processor's cache.
   *
   * @param revision that of the last of them
   */
  void readAhead(IntList hits, int from, int to, long revision);
}

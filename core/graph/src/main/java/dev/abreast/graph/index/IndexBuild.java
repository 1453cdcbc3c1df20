package dev.abreast.graph.index;

import dev.abreast.graph.version.History;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Fills a new index with little of the writer's time. Any thread reads and sorts an {@link
 * IndexRun} from snapshots, and the writer then adds it. The writer never waits for such a thread.
 */
final class IndexBuild {
  private static final int BYTES_PER_MOVED_EDGE = 32;

  /** How much of the heap its run may take. Its notes of what has moved may take as much again. */
  final long heapBytes;

  private final PropertyIndex index;
  private final ReentrantLock lock = new ReentrantLock();
  private final EntrySweep sweep;
  private final IndexRun run = new IndexRun();
  private boolean hasReadAll;

  /** Whoever gets the lock and finds this set knows that a slice was cut short. */
  private boolean isInSlice;

  /**
   * For the writer: the vertices whose entries commits have made or removed since the run began.
   * Any other has the same key in every snapshot since.
   */
  private final BitSet moved = new BitSet();

  private final LongOpenHashSet movedEdges = new LongOpenHashSet(0);

  /** How far a build has got. A spoiled one must not go on. */
  enum State {
    UNFINISHED,
    FINISHED,
    SPOILED
  }

  IndexBuild(PropertyIndex index, long heapBytes) {
    this.index = index;
    this.heapBytes = heapBytes;
    sweep = new EntrySweep(index);
  }

  /**
   * For the writer: a commit has made or removed an entry of this vertex or edge. Returns false if
   * there is no room to note that, which spoils the build.
   */
  boolean noteMoved(long subject) {
    if (index.definition.isOfEdges()) {
      movedEdges.add(subject);
      return movedEdges.size() <= heapBytes / BYTES_PER_MOVED_EDGE;
    }
    boolean fits = subject / Byte.SIZE <= heapBytes / 2;
    if (fits) {
      moved.set((int) subject);
    }
    return fits;
  }

  /** Reads a slice of the newest revision, unless a run is waiting to be added. */
  void read(History history, int steps) {
    lock.lock();
    try {
      if (isInSlice || hasReadAll || run.isSorted()) {
        return;
      }
      isInSlice = true;
      hasReadAll =
          sweep.proceed(
              history.pinNewest(),
              () -> sweep.steps() <= steps && run.hasRoom(heapBytes),
              run::take);
      if (hasReadAll || !run.hasRoom(heapBytes)) {
        run.sort();
      }
      isInSlice = false;
    } finally {
      lock.unlock();
    }
  }

  /** For the writer: adds some of a sorted run. */
  State add(PageEditor editor, int most) {
    if (!lock.tryLock()) {
      return State.UNFINISHED;
    }
    try {
      if (isInSlice) {
        return State.SPOILED;
      }
      if (!run.isSorted() || !run.drain(most, entry -> addUnlessMoved(entry, editor))) {
        return State.UNFINISHED;
      }
      moved.clear();
      movedEdges.clear();
      return hasReadAll ? State.FINISHED : State.UNFINISHED;
    } finally {
      lock.unlock();
    }
  }

  private void addUnlessMoved(IndexEntry entry, PageEditor editor) {
    if (!(index.definition.isOfEdges()
        ? movedEdges.contains(entry.edge())
        : moved.get(entry.vertex))) {
      editor.add(index, entry);
    }
  }
}

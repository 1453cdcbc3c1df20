package dev.abreast.graph.store;

import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.tree.TreeWalk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One thread's copies of records. It remembers the last vertex and edge, which are often read
 * again.
 */
final class Scratch {
  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  final Entity vertex = new Entity();
  final EdgeLists lists = new EdgeLists(vertex);
  final Properties properties = new Properties();
  final TreeWalk edgeWalk = new TreeWalk();
  final TreeWalk estimateWalk = new TreeWalk();
  final EdgeEnds ends = new EdgeEnds();
  final Bytes identity = new Bytes();
  final CacheWarmer warmer = new CacheWarmer();

  @Nullable Object token;
  long position;

  /** The cell that {@link #vertex} is a copy of, or {@link Snapshot#NONE}. */
  int cell = Snapshot.NONE;

  /** The edge that {@link #edgeWalk} stands on as of a position, or a negative number. */
  long edge = Snapshot.NONE;

  long edgePosition;

  /** For the trees that are being fetched. */
  final IntArrayList roots = new IntArrayList();

  private Scratch() {}

  static Scratch ofThread() {
    return OF_THREAD.get();
  }
}

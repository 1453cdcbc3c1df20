package dev.abreast.graph.store;

import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.ReusedProperties;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.tree.TreeWalk;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's copies of records. It remembers the last edge and a few recent vertices, since each
 * view that a change wakes reads the same ones, before the change and after it.
 */
final class Scratch {
  private static final int COPIES = 16;

  /** Only one copy at a time keeps the room that longer properties have taken. */
  private static final int BULKY_BYTES = 64 << 10;

  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  final ReusedProperties edgeProperties = new ReusedProperties();
  final TreeWalk edgeWalk = new TreeWalk();
  final TreeWalk estimateWalk = new TreeWalk();
  final EdgeEnds ends = new EdgeEnds();
  final Bytes identity = new Bytes();
  final CacheWarmer warmer = new CacheWarmer();

  /** For a record whose cell is not known yet. It is none of those that are remembered. */
  VertexCopy spare = new VertexCopy();

  /** The edge that {@link #edgeWalk} stands on as of a position, or a negative number. */
  long edge = Snapshot.NONE;

  long edgePosition;
  long edgeStore;

  /** For the trees that are being fetched. */
  final IntArrayList roots = new IntArrayList();

  private final VertexCopy[] copies = new VertexCopy[COPIES];
  private @Nullable VertexCopy bulky;

  private Scratch() {
    Arrays.setAll(copies, _ -> new VertexCopy());
  }

  static Scratch ofThread() {
    return OF_THREAD.get();
  }

  /** The one copy that may be of a vertex, and that is to be used for it. */
  VertexCopy copyFor(int vertex, long position) {
    return copies[placeOf(vertex, position)];
  }

  /** Makes the {@link #spare} the copy for a vertex, and returns it. */
  VertexCopy adoptSpare(int vertex, long position) {
    VertexCopy adopted = spare;
    spare = copyFor(vertex, position);
    copies[placeOf(vertex, position)] = adopted;
    return adopted;
  }

  /** A copy's properties have been opened. */
  @SuppressWarnings("ReferenceEquality") // A copy is equal only to itself.
  void noteOpened(VertexCopy copy, Properties opened) {
    if (opened.length() > BULKY_BYTES && copy != bulky) {
      Properties discarded = bulky == null ? null : bulky.properties.discard();
      if (discarded != null) {
        opened.inheritRoom(discarded);
      }
      bulky = copy;
    }
  }

  private static int placeOf(int vertex, long position) {
    return HashCommon.mix(vertex + (int) position) & (COPIES - 1);
  }
}

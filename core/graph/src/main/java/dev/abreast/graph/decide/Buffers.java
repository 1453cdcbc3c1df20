package dev.abreast.graph.decide;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.transaction.Data.Index;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** What deciding a commit writes into. Each thread keeps one set, as long as that is small. */
final class Buffers {
  private static final ThreadLocal<Buffers> OF_THREAD = ThreadLocal.withInitial(Buffers::new);

  private static final int MOST_KEPT_BYTES = 64 << 10;

  final CommitParts parts = new CommitParts();
  final CommitCodec body = new CommitCodec();
  final Bytes guards = new Bytes();
  final Footprint reads = Footprint.withoutRepeats();
  final Footprint writes = new Footprint();
  final List<Index> wanted = new ArrayList<>();
  final IntArrayList statements = new IntArrayList();
  final IntArrayList guardEnds = new IntArrayList();

  private Buffers() {}

  /** This thread's, emptied. They are in use until {@link #release}. */
  static Buffers take() {
    Buffers own = OF_THREAD.get();
    own.guards.clear();
    own.reads.clear();
    own.writes.clear();
    own.wanted.clear();
    own.statements.clear();
    own.guardEnds.clear();
    return own;
  }

  /** Ends their use for a commit that was sent as these bytes. */
  void release(byte[] sent) {
    long keyBytes = (long) Long.BYTES * (reads.keys.size() + writes.keys.size());
    if (keyBytes + sent.length + body.bodyBytes() > MOST_KEPT_BYTES) {
      OF_THREAD.remove();
    }
  }
}

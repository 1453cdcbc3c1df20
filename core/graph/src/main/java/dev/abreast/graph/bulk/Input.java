package dev.abreast.graph.bulk;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.graph.Name;
import dev.abreast.graph.apply.BodyReader;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All the changes of a load, in order, with their names numbered as commits would number them. Each
 * piece lists a vertex once, however many of its changes name it. That is a <em>mention</em>.
 * Changes and mentions are numbered from 0 through all pieces.
 */
final class Input implements AutoCloseable {
  /** A piece in its place. */
  record Placed(long address, int length, long firstChange, long firstMention) {}

  final Spill spill;

  /** It holds nothing but the dictionaries. */
  final Store names = new Store(GraphOptions.DEFAULT, Head.EMPTY, FeatureLevel.NEWEST, 0);

  private final List<Placed> pieces = new ArrayList<>();
  private long changes;
  private long mentions;
  private long digest;
  private BulkLoad.@Nullable Refused firstRefused;

  Input(Spill spill) {
    this.spill = spill;
  }

  void add(Piece piece) {
    for (Piece.FirstUse use : piece.names) {
      Names dictionary = names.dictionaries().get(use.dictionary());
      try {
        if (dictionary.find(Name.of(use.name())) == null) {
          dictionary.add(use.name());
        }
      } catch (Refusal refusal) {
        refuse(changes + use.change(), refusal);
      }
    }
    pieces.add(new Placed(piece.address, piece.length, changes, mentions));
    changes += piece.changeCount;
    mentions += piece.vertexCount;
    digest = Hashes.combine(digest, piece.hash);
  }

  long changes() {
    return changes;
  }

  long mentions() {
    return mentions;
  }

  long digest() {
    return digest;
  }

  /** The pieces, in at most so many stretches. */
  List<List<Placed>> split(int count) {
    int size = Math.max(1, Math.ceilDiv(pieces.size(), count));
    List<List<Placed>> stretches = new ArrayList<>();
    for (int from = 0; from < pieces.size(); from += size) {
      stretches.add(pieces.subList(from, Math.min(from + size, pieces.size())));
    }
    return stretches;
  }

  void read(List<Placed> stretch, BiConsumer<Placed, BodyReader> out) {
    var encoded = new Bytes();
    var body = new BodyReader();
    for (Placed piece : stretch) {
      out.accept(piece, body.open(spill.read(piece.address(), piece.length(), encoded.clear())));
    }
  }

  /** Notes that the data refuse a change. The load goes on, since an earlier one may be found. */
  synchronized void refuse(long change, Refusal refusal) {
    if (firstRefused == null || change < firstRefused.change()) {
      firstRefused = new BulkLoad.Refused(change, refusal);
    }
  }

  synchronized void requireAccepted() throws BulkLoad.Refused {
    if (firstRefused != null) {
      throw firstRefused;
    }
  }

  @Override
  public void close() {
    spill.close();
    names.close();
  }
}

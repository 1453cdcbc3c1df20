package dev.abreast.graph.bulk;

import dev.abreast.graph.apply.BodyReader;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.KeyedHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Gives each vertex its cell. Vertices are numbered in the order of their first puts, so those that
 * are near in the input are near in memory.
 *
 * <p>It sorts the {@linkplain Input mentions} by the hash of their identity. The first one of a
 * vertex whose piece puts it <em>creates</em> it, and all others <em>refer</em> to that one, or to
 * nothing. The references are sorted back into the order of the input.
 */
final class VertexNumbers implements AutoCloseable {
  /** The cell of a vertex that does not exist yet. */
  static final int MISSING = 0;

  private static final long NO_CREATOR = -1;

  private final Input input;
  private final Sorter references;

  /** A bit for each mention. */
  private final AtomicLongArray isReference;

  /** For each long of those bits, how many vertices the earlier ones create. */
  private final int[] createdBefore;

  VertexNumbers(Input input, Resources resources) {
    this.input = input;
    references = new Sorter(resources);
    isReference = new AtomicLongArray(Math.toIntExact(input.mentions() / Long.SIZE + 1));
    createdBefore = new int[isReference.length()];
    try (var mentions = new Sorter(resources)) {
      List<List<Input.Placed>> stretches = input.split(resources.tasks());
      resources.run(
          "Sorting ids",
          stretches.size(),
          task -> listMentions(stretches.get(task), mentions.writer(task)));
      long[] bounds = mentions.split(resources.tasks(), 0);
      resources.run(
          "Matching ids",
          bounds.length - 1,
          task -> match(mentions.read(bounds[task], bounds[task + 1]), references.writer(task)));
    }
    for (int word = 1; word < createdBefore.length; word++) {
      createdBefore[word] =
          Math.addExact(createdBefore[word - 1], Long.bitCount(~isReference.get(word - 1)));
    }
  }

  /** A record's payload is twice its mention, plus one if its piece puts it, and the identity. */
  private void listMentions(List<Input.Placed> stretch, RunWriter out) {
    var isPut = new BitSet();
    var identity = new Bytes();
    input.read(
        stretch,
        (piece, body) -> {
          isPut.clear();
          while (body.nextChange()) {
            if (!body.isLink()) {
              isPut.set(body.vertex());
            }
          }
          for (int place = 0; place < body.vertexCount(); place++) {
            body.identity(place, input.names.labels, identity);
            out.add(Integer.toUnsignedLong(KeyedHash.of(identity)), 0)
                .writeVarint(2 * (piece.firstMention() + place) + (isPut.get(place) ? 1 : 0))
                .write(identity);
          }
        });
    out.flush();
  }

  private void match(Merge mentions, RunWriter out) {
    var created = new Creators();
    while (mentions.key() != Merge.END) {
      created.clear();
      for (long hash = mentions.key(); mentions.key() == hash; mentions.next()) {
        Bytes in = mentions.payload();
        long mentionAndIsPut = in.readVarlong();
        long mention = mentionAndIsPut >>> 1;
        long creator = created.find(in);
        if (creator == NO_CREATOR && (mentionAndIsPut & 1) != 0) {
          created.add(in, mention);
        } else {
          isReference.accumulateAndGet((int) (mention / Long.SIZE), 1L << mention, (a, b) -> a | b);
          out.add(mention, 0).writeVarint(creator - NO_CREATOR);
        }
      }
    }
    out.flush();
  }

  /** Every vertex's cell is below this. */
  int limit() {
    return cellOf(input.mentions());
  }

  private int cellOf(long creator) {
    int word = (int) (creator / Long.SIZE);
    int inWord = Long.bitCount(~isReference.getPlain(word) & ((1L << creator) - 1));
    return Math.addExact(createdBefore[word], inWord + 1);
  }

  /** For the pieces of one stretch, which must be given to it in order. */
  Reader reader(List<Input.Placed> stretch) {
    return new Reader(references.read(stretch.getFirst().firstMention(), Merge.END));
  }

  @Override
  public void close() {
    references.close();
  }

  /** Tells the cells of one piece's vertices at a time, by their places. */
  final class Reader {
    private final Merge sorted;
    private int[] cells = {};
    private boolean[] exists = {};

    private Reader(Merge sorted) {
      this.sorted = sorted;
    }

    void open(Input.Placed piece, BodyReader body) {
      if (cells.length < body.vertexCount()) {
        cells = new int[2 * body.vertexCount()];
        exists = new boolean[cells.length];
      }
      for (int place = 0; place < body.vertexCount(); place++) {
        long creator = piece.firstMention() + place;
        exists[place] = false;
        if (sorted.key() == creator) {
          creator = sorted.payload().readVarlong() + NO_CREATOR;
          exists[place] = creator != NO_CREATOR;
          sorted.next();
        }
        cells[place] = creator == NO_CREATOR ? MISSING : cellOf(creator);
      }
    }

    /** The vertex's cell, or {@link #MISSING} if no change so far has put it. */
    int find(int place) {
      return exists[place] ? cells[place] : MISSING;
    }

    /** Notes a put, and returns the vertex's cell. */
    int put(int place) {
      exists[place] = true;
      return cells[place];
    }
  }

  /** The identities with one hash that have been created so far. */
  private static final class Creators {
    private final Bytes identities = new Bytes();
    private final LongArrayList mentions = new LongArrayList();

    void clear() {
      identities.clear();
      mentions.clear();
    }

    void add(Bytes in, long mention) {
      identities.writeVarint(in.length - in.at).write(in.data, in.at, in.length);
      mentions.add(mention);
    }

    long find(Bytes in) {
      identities.seek(0);
      for (int i = 0; i < mentions.size(); i++) {
        int from = identities.skipSized();
        if (Arrays.equals(identities.data, from, identities.at, in.data, in.at, in.length)) {
          return mentions.getLong(i);
        }
      }
      return NO_CREATOR;
    }
  }
}

package dev.abreast.graph.bulk;

import dev.abreast.graph.apply.BodyReader;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Some consecutive changes of a {@link BulkLoad}, which are spilled but have no place in it yet.
 */
public final class Piece {
  // The dictionaries, in the order of Store.dictionaries.
  static final int LABELS = 0;
  static final int TYPES = 1;
  static final int PROPERTIES = 2;

  /** The first change of the piece that needs a name in a dictionary. */
  record FirstUse(int dictionary, String name, int change) {}

  final long address;
  final int length;
  final long hash;
  final int vertexCount;
  final int changeCount;
  final List<FirstUse> names = new ArrayList<>();

  Piece(Bytes encoded, Spill spill) {
    address = spill.write(encoded);
    length = encoded.length;
    hash = encoded.hash();
    BodyReader body = new BodyReader().open(encoded);
    vertexCount = body.vertexCount();
    changeCount = body.changeCount();
    IntSet used = new IntOpenHashSet();
    while (body.nextChange()) {
      if (body.isLink()) {
        note(TYPES, body.type(), body, used);
      } else {
        note(LABELS, body.labelOf(body.vertex()), body, used);
      }
      while (body.nextProperty()) {
        if (body.tag() != Values.NULL) {
          note(PROPERTIES, body.property(), body, used);
        }
      }
    }
  }

  private void note(int dictionary, int place, BodyReader body, IntSet used) {
    if (used.add(place << 2 | dictionary)) {
      names.add(new FirstUse(dictionary, body.name(place), body.index()));
    }
  }
}

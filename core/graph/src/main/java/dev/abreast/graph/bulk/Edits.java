package dev.abreast.graph.bulk;

import dev.abreast.graph.apply.BodyReader;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import java.util.Arrays;

/**
 * Writes what a change does to properties, for a {@link PropertyFold}. An <em>edit</em> is empty if
 * it does nothing. Otherwise it is a varint of the change's number and the flags below, and then
 * its values, in order of name and stored as {@link Properties} are. Unless it is plain, each value
 * follows a byte that says whether it is added, and a removal has the tag of null.
 */
final class Edits {
  static final int REPLACES = 1;

  /** It only sets values. */
  static final int IS_PLAIN = 2;

  static final int FLAG_BITS = 2;

  private final Names names;
  private final Bytes values = new Bytes();

  /** For each value: its name's number, whether it is added, and where it starts. */
  private long[] order = new long[8];

  Edits(Names names) {
    this.names = names;
  }

  /** Appends the edit of the body's current change. */
  void write(BodyReader body, long change, Bytes out) {
    int count = 0;
    boolean isPlain = true;
    values.clear();
    while (body.nextProperty()) {
      Names.Entry name = body.find(body.property(), names);
      if (name != null) {
        order = count < order.length ? order : Arrays.copyOf(order, 2 * count);
        order[count++] =
            (2L * name.number + (body.isAddition() ? 1 : 0)) << Integer.SIZE | values.length;
        body.writePayload(values.writeVarint((long) name.number << Values.TAG_BITS | body.tag()));
        isPlain &= !body.isAddition() && body.tag() != Values.NULL;
      }
    }
    if (count == 0 && !body.replaces()) {
      return;
    }
    out.writeVarint(
        change << FLAG_BITS | (body.replaces() ? REPLACES : 0) | (isPlain ? IS_PLAIN : 0));
    Arrays.sort(order, 0, count);
    for (int i = 0; i < count; i++) {
      if (!isPlain) {
        out.writeByte((int) (order[i] >>> Integer.SIZE) & 1);
      }
      Properties.skipOne(values.seek((int) order[i]));
      out.write(values.data, (int) order[i], values.at);
    }
  }
}

package dev.abreast.graph.apply;

import static dev.abreast.graph.layout.Values.DOUBLE;
import static dev.abreast.graph.layout.Values.INTEGER;
import static dev.abreast.graph.layout.Values.NULL;
import static dev.abreast.graph.layout.Values.TAG_BITS;
import static dev.abreast.graph.layout.Values.TAG_MASK;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.Node;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import java.util.Arrays;

/** Works out the {@link Properties} that an update leaves, and which of them it changed. */
final class PropertyEditor {
  private static final int MAX_BYTES = Limits.REQUEST_BYTES;
  private static final int NO_MORE = Integer.MAX_VALUE;

  private final Store store;
  private final Bytes result = new Bytes();
  private final Properties resultView = new Properties();
  private final Bytes field = new Bytes();

  /** Each edit's property number, over where the edit starts in the commit: sets sort first. */
  private long[] edits = new long[8];

  private int editCount;
  private int nextEdit;
  private Bytes source = new Bytes(0);

  PropertyEditor(Store store) {
    this.store = store;
  }

  /** Passes over the properties that {@code in} is about to read. */
  static void skip(Bytes in) {
    for (int count = in.readVarint(); count > 0; count--) {
      in.readVarint();
      Values.skip(in.readByte(), in);
    }
  }

  /**
   * Applies the update that the commit is about to read, and returns the mask of what it changed.
   *
   * @throws Refusal if it adds to something else than a number, or overflows
   */
  long apply(EncodedCommit commit, boolean replace, Properties old) {
    readEdits(commit);
    int resumeAt = source.at;
    long mask = merge(replace, old);
    source.seek(resumeAt);
    if (result.length > MAX_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "the properties of one vertex or edge take at most " + MAX_BYTES + " bytes");
    }
    return mask;
  }

  /** Drops all properties, and returns their mask. */
  long clear(Properties old) {
    editCount = 0;
    return merge(true, old);
  }

  Properties result() {
    return resultView.wrap(result);
  }

  long resultHash() {
    return result.hash();
  }

  /** Stores the result in place of {@code old}, and returns the field that its owner must hold. */
  Bytes store(Properties old, int maxBytesInField) {
    store.size.add(result.length - old.length());
    field.clear();
    if (result.length > maxBytesInField) {
      int cell = old.cell() != 0 ? old.cell() : store.parts.allocate();
      store.parts.write(cell, result);
      return field.writeVarint(cell * 2L + 1);
    }
    if (old.cell() != 0) {
      store.parts.free(old.cell());
    }
    return field.writeVarint(result.length * 2L).write(result);
  }

  private void readEdits(EncodedCommit commit) {
    source = commit.in;
    int count = source.readVarint();
    if (count > edits.length) {
      edits = new long[count];
    }
    editCount = 0;
    for (int i = 0; i < count; i++) {
      int editAt = source.at;
      int place = source.readVarint() >>> 1;
      int tag = source.readByte();
      Values.skip(tag, source);
      Names.Entry name = commit.find(place, store.propertyNames);
      if (name == null && tag != NULL) {
        name = store.propertyNames.add(commit.name(place), 0);
        store.touches.key(Keys.propertyName(name.name), 0);
      }
      if (name != null) {
        edits[editCount++] = Node.key(name.number, editAt);
      }
    }
    if (editCount > 1) {
      Arrays.sort(edits, 0, editCount);
    }
  }

  private long merge(boolean replace, Properties old) {
    result.clear();
    nextEdit = 0;
    long mask = 0;
    Bytes in = old.first();
    while (in.at < old.end() || nextEdit < editCount) {
      int oldFrom = in.at;
      int header = oldFrom < old.end() ? in.readVarint() : NO_MORE;
      int number = Math.min(header >>> TAG_BITS, nextEditNumber());
      if (number == header >>> TAG_BITS) {
        Values.skip(header & TAG_MASK, in);
      } else {
        in.seek(oldFrom);
      }
      int from = result.length;
      if (!replace) {
        result.write(in.data, oldFrom, in.at);
      }
      boolean edited = replace;
      for (; nextEditNumber() == number; nextEdit++) {
        edit(number, from);
        edited = true;
      }
      if (edited && !Arrays.equals(in.data, oldFrom, in.at, result.data, from, result.length)) {
        mask |= Keys.bit(number);
      }
    }
    return mask;
  }

  private int nextEditNumber() {
    return nextEdit < editCount ? Node.high(edits[nextEdit]) : NO_MORE;
  }

  /** Applies the next edit to the last property of the result, which starts at {@code from}. */
  private void edit(int number, int from) {
    boolean isAddition = (source.seek((int) edits[nextEdit]).readVarint() & 1) != 0;
    int tag = source.readByte();
    if (isAddition) {
      add(number, from, tag);
    } else if (tag == NULL) {
      result.length = from;
    } else {
      int payloadAt = source.at;
      Values.skip(tag, source);
      restart(number, from, tag).write(source.data, payloadAt, source.at);
    }
  }

  private void add(int number, int from, int addendTag) {
    boolean isAbsent = from == result.length;
    int tag = isAbsent ? INTEGER : result.seek(from).readVarint() & TAG_MASK;
    if (tag != INTEGER && tag != DOUBLE) {
      throw badValue(number, "is not a number, so nothing can be added to it");
    }
    if (tag == INTEGER && addendTag == INTEGER) {
      long value = isAbsent ? 0 : Values.readInteger(result);
      long addend = Values.readInteger(source);
      long sum = value + addend;
      if (((value ^ sum) & (addend ^ sum)) < 0) {
        throw badValue(number, "would overflow: " + value + " + " + addend);
      }
      Values.writeInteger(sum, restart(number, from, INTEGER));
    } else {
      double value = isAbsent ? 0 : readNumber(tag, result);
      double addend = readNumber(addendTag, source);
      if (Double.isInfinite(value + addend) && Double.isFinite(value) && Double.isFinite(addend)) {
        throw badValue(number, "would overflow: " + value + " + " + addend);
      }
      Values.writeDouble(value + addend, restart(number, from, DOUBLE));
    }
  }

  private static double readNumber(int tag, Bytes in) {
    return tag == INTEGER ? (double) Values.readInteger(in) : Values.readDouble(in);
  }

  private Bytes restart(int number, int from, int tag) {
    result.length = from;
    return result.writeVarint((long) number << TAG_BITS | tag);
  }

  private Refusal badValue(int number, String problem) {
    Name name = store.propertyNames.get(number).name;
    return new Refusal(ErrorCode.BAD_VALUE, "the property \"" + name + "\" " + problem);
  }
}

package dev.abreast.graph.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.ValueSink;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of the properties of one vertex or edge: for each, in order of its name's number,
 * a varint of that number and a tag, and the {@linkplain Values payload}.
 *
 * <p>Their owner stores them in a <b>field</b>: a varint that is either twice their length, with
 * the properties after it, or one more than twice a cell that holds them. Large ones get a cell so
 * that changing an edge never copies them.
 *
 * <p>No property has the tag {@link Values#NULL}, so a varint with that tag starts something else,
 * which its number names. Number 0 says that the properties are in a {@link PropertyTree}, and is
 * followed by its root and their length, as ints. Other numbers are free.
 */
public final class Properties {
  /** The field of something that has no properties. */
  public static final int NO_PROPERTIES = 0;

  /** The most that a vertex's record holds itself. */
  public static final int MAX_BYTES_IN_VERTEX = Scale.of(256, 12);

  /** The most that an entry of a B-tree holds itself. */
  public static final int MAX_BYTES_IN_LEAF = Scale.of(63, 12);

  /** From feature level 2, longer properties move to a tree. */
  public static final int MAX_BYTES_TOGETHER = Scale.of(2048, 20);

  /** What an element of a list takes at most, unless it is a text. */
  private static final int MOST_ELEMENT_BYTES = 128;

  private static final int IN_TREE = 0;
  private static final int ROOT_AT = 1;
  private static final int LENGTH_AT = ROOT_AT + Integer.BYTES;
  private static final int TREE_BYTES = LENGTH_AT + Integer.BYTES;

  private final Bytes spilled = new Bytes(0);
  private Bytes bytes = spilled;
  private int start;
  private int end;
  private int cell;

  /** The number that was last sought, and where the first property that is not before it starts. */
  private int lastSought = Integer.MAX_VALUE;

  private int lastFoundAt;

  /** The root of their tree, or 0. The fields below mean something only if there is one. */
  private int root;

  private int lengthInTree;
  private long position;
  private @Nullable PropertyTree tree;

  /** Throws a {@link Refusal} if one vertex or edge can't have properties of this length. */
  public static void requireFitting(int length) {
    if (length > Limits.REQUEST_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "the properties of one vertex or edge take at most " + Limits.REQUEST_BYTES + " bytes");
    }
  }

  /** Writes a field that holds the properties in {@code [from, to)} itself. */
  public static Bytes writeField(byte[] properties, int from, int to, Bytes out) {
    return out.writeVarint((to - from) * 2L).write(properties, from, to);
  }

  /** Writes the field of properties that are in a cell. */
  public static Bytes writeCellField(int cell, Bytes out) {
    return out.writeVarint(cell * 2L + 1);
  }

  /** Writes the field of properties that are in a tree. */
  public static Bytes writeTreeField(int root, int length, Bytes out) {
    return out.writeVarint(TREE_BYTES * 2L).writeByte(IN_TREE).writeInt(root).writeInt(length);
  }

  public static void skipField(Bytes in) {
    long field = in.readVarlong();
    in.at += (field & 1) == 0 ? (int) (field >>> 1) : 0;
  }

  /**
   * Passes over a field. If it holds the properties itself, this returns where they start, and they
   * end with it. Otherwise it returns -1.
   */
  public static int passField(Bytes in) {
    long field = in.readVarlong();
    if ((field & 1) != 0) {
      return -1;
    }
    int first = in.at;
    in.at += (int) (field >>> 1);
    return field == TREE_BYTES * 2 && in.data[first] == IN_TREE ? -1 : first;
  }

  /** Views the field that {@code in} is about to read, for as long as {@code in} is unchanged. */
  public Properties open(Bytes in, Cells parts, long position) {
    return open(in, parts, position, Cells.MAX_LENGTH);
  }

  Properties open(Bytes in, Cells parts, long position, int maxBytes) {
    long field = in.readVarlong();
    root = 0;
    lastSought = Integer.MAX_VALUE;
    if ((field & 1) == 0) {
      cell = 0;
      bytes = in;
      start = in.at;
      end = start + (int) (field >>> 1);
      if (field == TREE_BYTES * 2 && in.data[start] == IN_TREE) {
        openTree(parts, position);
      }
    } else {
      cell = (int) (field >>> 1);
      bytes = parts.read(cell, position, maxBytes, spilled);
      start = 0;
      end = bytes.length;
    }
    return this;
  }

  private void openTree(Cells parts, long at) {
    root = bytes.intAt(start + ROOT_AT);
    lengthInTree = bytes.intAt(start + LENGTH_AT);
    position = at;
    end = start;
    if (tree == null || tree.parts != parts) {
      tree = new PropertyTree(parts);
    }
  }

  public Properties clear() {
    root = 0;
    lastSought = Integer.MAX_VALUE;
    cell = 0;
    start = 0;
    end = 0;
    return this;
  }

  /** Views properties that are in no field. */
  public Properties wrap(Bytes properties) {
    clear();
    bytes = properties;
    end = properties.length;
    return this;
  }

  /** The bytes, about to read the first property, unless they are in a tree. */
  public Bytes first() {
    return bytes.seek(start);
  }

  public int end() {
    return end;
  }

  /** How many bytes they take together. */
  public int length() {
    return root != 0 ? lengthInTree : end - start;
  }

  /** The cell that holds them, or 0 if they are in their field. */
  public int cell() {
    return cell;
  }

  /** The root of the tree that holds them, or 0. */
  public int root() {
    return root;
  }

  /** The length of a property that is in a tree, without copying it; else 0. */
  public int lengthApart(int number) {
    if (root == 0) {
      return 0;
    }
    PropertyTree found = inTree(number, number);
    return found.next() ? found.length() : 0;
  }

  /** For the writer: the length of what the field that {@code in} is about to read stands for. */
  public static int lengthOfField(Bytes in, Cells parts) {
    long field = in.readVarlong();
    return (field & 1) == 0 ? (int) (field >>> 1) : parts.lengthOf((int) (field >>> 1));
  }

  /** The cell of the field that {@code in} is about to read, or 0 if it has none. */
  public static int cellOfField(Bytes in) {
    long field = in.readVarlong();
    return (field & 1) == 0 ? 0 : (int) (field >>> 1);
  }

  /** Ends a use, as {@link Bytes#release} does. */
  public void release() {
    spilled.release();
    if (tree != null) {
      tree.release();
    }
  }

  /** Takes over the room for long values from others, which are not used again. */
  public void inheritRoom(Properties discarded) {
    if (tree != null && discarded.tree != null && discarded.tree.parts == tree.parts) {
      tree = discarded.tree;
    }
  }

  public @Nullable Object get(int number) {
    if (root != 0) {
      PropertyTree found = inTree(number, number);
      return found.next() ? found.read().get(number) : null;
    }
    int tag = seek(number);
    return tag == Values.NULL ? null : Values.read(tag, bytes);
  }

  /** The same, but a text or a list is empty, so that the time doesn't depend on its length. */
  public @Nullable Object outline(int number) {
    return outline(number, 0);
  }

  /** The same, but a text keeps this many bytes, which may end within a character. */
  public @Nullable Object outline(int number, int textBytes) {
    if (root != 0) {
      PropertyTree found = inTree(number, number);
      return found.next()
          ? found.readStart(2 * MOST_ELEMENT_BYTES + textBytes).outline(number, textBytes)
          : null;
    }
    int tag = seek(number);
    return switch (tag) {
      case Values.NULL -> null;
      case Values.STRING -> {
        int length = Math.min(bytes.readVarint(), textBytes);
        yield length == 0 ? "" : new String(bytes.data, bytes.at, length, UTF_8);
      }
      case Values.LIST -> List.of();
      default -> Values.read(tag, bytes);
    };
  }

  /** For the writer: as {@link #get}, but a long value comes as a {@link LongValue}. */
  public @Nullable Object brief(int number, LongValues known) {
    if (root == 0) {
      return get(number);
    }
    PropertyTree found = inTree(number, number);
    if (!found.next()) {
      return null;
    }
    return found.length() < LongValues.LEAST_BYTES
        ? found.read().get(number)
        : known.in(found.cell());
  }

  /** As {@link #get}, into a slot. */
  public void read(int number, ValueSink sink, int slot) {
    if (root != 0) {
      sink.set(slot, get(number));
    } else {
      Values.read(seek(number), bytes, sink, slot);
    }
  }

  /** Goes to a property's payload and returns its tag, or {@link Values#NULL} if there is none. */
  private int seek(int number) {
    for (Bytes in = bytes.seek(number >= lastSought ? lastFoundAt : start); in.at < end; ) {
      int at = in.at;
      int header = in.readVarint();
      if (header >>> Values.TAG_BITS >= number) {
        lastSought = number;
        lastFoundAt = at;
        return header >>> Values.TAG_BITS == number ? header & Values.TAG_MASK : Values.NULL;
      }
      Values.skip(header & Values.TAG_MASK, in);
    }
    return Values.NULL;
  }

  /** Those whose {@linkplain Names.Entry#bit bits} are in {@code mask}, in order of name. */
  public Map<String, Object> toMap(Names names, long revision, long mask) {
    if (length() == 0) {
      return Map.of();
    }
    Map<String, Object> map = new TreeMap<>();
    addTo(map, names, revision, mask);
    return Collections.unmodifiableMap(map);
  }

  /**
   * How many elements the lists numbered from {@code first} to {@code last} have together, and one
   * for each {@code textBytes} of a text. It decodes none, and stops once it is past {@code most}.
   */
  public long countElements(int first, int last, long most, int textBytes) {
    long count = 0;
    if (root != 0) {
      for (PropertyTree some = inTree(first, last); count <= most && some.next(); ) {
        // A long value may be past the most by its length alone, and then it is not even copied.
        long least = some.length() / Math.max(textBytes, MOST_ELEMENT_BYTES);
        count +=
            least > most - count
                ? least
                : readToCount(some).countElements(first, last, most - count, textBytes);
      }
    }
    for (Bytes in = first(); count <= most && in.at < end; ) {
      int header = in.readVarint();
      int number = header >>> Values.TAG_BITS;
      int tag = header & Values.TAG_MASK;
      if (number < first || number > last) {
        Values.skip(tag, in);
      } else if (tag != Values.LIST) {
        count += skipText(tag, in) / textBytes;
      } else {
        int length = in.readVarint();
        for (int listEnd = in.at + length; count <= most && in.at < listEnd; count++) {
          count += skipText(in.readByte(), in) / textBytes;
        }
      }
    }
    return count;
  }

  /** A text starts with its length, so only a list has to be copied whole. */
  private static Properties readToCount(PropertyTree current) {
    Properties start = current.readStart(2 * MOST_ELEMENT_BYTES);
    return (start.first().readVarint() & Values.TAG_MASK) == Values.LIST ? current.read() : start;
  }

  /** Passes over a payload, and returns its length if it is a text, or else 0. */
  private static int skipText(int tag, Bytes in) {
    if (tag != Values.STRING) {
      Values.skip(tag, in);
      return 0;
    }
    int from = in.skipSized();
    return in.at - from;
  }

  /** How many there are, with those that stand for labels. */
  public int count() {
    int count = 0;
    if (root != 0) {
      for (PropertyTree all = inTree(0, Integer.MAX_VALUE); all.next(); ) {
        count++;
      }
    }
    for (Bytes in = first(); in.at < end; count++) {
      skipOne(in);
    }
    return count;
  }

  /** Visits the number of each name. */
  public void forEachNumber(IntConsumer visitor) {
    if (root != 0) {
      for (PropertyTree all = inTree(0, Integer.MAX_VALUE); all.next(); ) {
        visitor.accept(all.number());
      }
    }
    for (Bytes in = first(); in.at < end; ) {
      visitor.accept(skipOne(in));
    }
  }

  /** Notes the kind of each value. */
  public void noteIn(PropertyTypes propertyTypes) {
    if (root != 0) {
      for (PropertyTree all = inTree(0, Names.PERMANENT); all.next(); ) {
        int header = all.readStart(MOST_ELEMENT_BYTES).first().readVarint();
        propertyTypes.note(all.number(), header & Values.TAG_MASK);
      }
    }
    for (Bytes in = first(); in.at < end; ) {
      int header = in.readVarint();
      propertyTypes.note(header >>> Values.TAG_BITS, header & Values.TAG_MASK);
      Values.skip(header & Values.TAG_MASK, in);
    }
  }

  /** The labels that some of them stand for, sorted. {@link #toMap} leaves those out. */
  public List<String> otherLabels(Names names, long revision) {
    IntArrayList numbers = new IntArrayList();
    if (root != 0) {
      for (PropertyTree all = inTree(0, Integer.MAX_VALUE); all.next(); ) {
        numbers.add(all.number());
      }
    }
    for (Bytes in = first(); in.at < end; ) {
      numbers.add(skipOne(in));
    }
    List<String> labels = new ArrayList<>();
    for (int i = 0; i < numbers.size(); i++) {
      String label = names.get(numbers.getInt(i), revision).otherLabel;
      if (label != null) {
        labels.add(label);
      }
    }
    labels.sort(null);
    return labels;
  }

  private void addTo(Map<String, Object> map, Names names, long revision, long mask) {
    if (root != 0) {
      for (PropertyTree all = inTree(0, Integer.MAX_VALUE); all.next(); ) {
        if ((names.get(all.number(), revision).bit & mask) != 0) {
          all.read().addTo(map, names, revision, mask);
        }
      }
    }
    for (Bytes in = first(); in.at < end; ) {
      int header = in.readVarint();
      Names.Entry name = names.get(header >>> Values.TAG_BITS, revision);
      if ((name.bit & mask) != 0 && name.otherLabel == null) {
        map.put(name.name.text(), Values.read(header & Values.TAG_MASK, in));
      } else {
        Values.skip(header & Values.TAG_MASK, in);
      }
    }
  }

  /** Of properties in a tree, appends those numbered from {@code first} to {@code last}. */
  public void copyFromTree(int first, int last, Bytes out) {
    for (PropertyTree some = inTree(first, last); some.next(); ) {
      Properties one = some.read();
      out.write(one.bytes.data, one.start, one.end);
    }
  }

  /** Passes over the property that {@code in} is about to read, and returns its name's number. */
  public static int skipOne(Bytes in) {
    int header = in.readVarint();
    Values.skip(header & Values.TAG_MASK, in);
    return header >>> Values.TAG_BITS;
  }

  private PropertyTree inTree(int first, int last) {
    return Objects.requireNonNull(tree).open(root, position, first, last);
  }
}

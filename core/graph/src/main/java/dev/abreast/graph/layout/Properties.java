package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.version.Cells;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of the properties of one vertex or edge: for each, in order of its name's number,
 * a varint of that number and a tag, and the {@linkplain Values payload}.
 *
 * <p>Their owner stores them in a <b>field</b>: a varint that is either twice their length, with
 * the properties after it, or one more than twice a cell that holds them. Large ones get a cell so
 * that changing an edge never copies them.
 */
public final class Properties {
  /** The field of something that has no properties. */
  public static final int NO_PROPERTIES = 0;

  private final Bytes spilled = new Bytes(0);
  private Bytes bytes = spilled;
  private int start;
  private int end;
  private int cell;

  public static void skipField(Bytes in) {
    long field = in.readVarlong();
    in.at += (field & 1) == 0 ? (int) (field >>> 1) : 0;
  }

  /** Views the field that {@code in} is about to read, for as long as {@code in} is unchanged. */
  public Properties open(Bytes in, Cells parts, long position) {
    long field = in.readVarlong();
    if ((field & 1) == 0) {
      cell = 0;
      bytes = in;
      start = in.at;
      end = start + (int) (field >>> 1);
    } else {
      cell = (int) (field >>> 1);
      bytes = parts.read(cell, position, spilled);
      start = 0;
      end = bytes.length;
    }
    return this;
  }

  public Properties clear() {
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

  /** The bytes, about to read the first property. */
  public Bytes first() {
    return bytes.seek(start);
  }

  public int end() {
    return end;
  }

  /** How many bytes they take together. */
  public int length() {
    return end - start;
  }

  /** The cell that holds them, or 0 if they are in their field. */
  public int cell() {
    return cell;
  }

  public @Nullable Object get(int number) {
    for (Bytes in = first(); in.at < end; ) {
      int header = in.readVarint();
      if (header >>> Values.TAG_BITS >= number) {
        return header >>> Values.TAG_BITS == number
            ? Values.read(header & Values.TAG_MASK, in)
            : null;
      }
      Values.skip(header & Values.TAG_MASK, in);
    }
    return null;
  }

  public Map<String, Object> toMap(Names names) {
    if (start == end) {
      return Map.of();
    }
    Map<String, Object> map = new TreeMap<>();
    for (Bytes in = first(); in.at < end; ) {
      int header = in.readVarint();
      String name = names.get(header >>> Values.TAG_BITS).name.text();
      map.put(name, Values.read(header & Values.TAG_MASK, in));
    }
    return Collections.unmodifiableMap(map);
  }
}

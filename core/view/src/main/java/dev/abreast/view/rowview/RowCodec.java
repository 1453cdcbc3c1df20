package dev.abreast.view.rowview;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes values as bytes, which are the same exactly if the values are. They are never stored. */
final class RowCodec {
  /** How much of a value is kept. */
  enum Form {
    /** Only whether it is null. */
    PRESENCE,
    /** Its vertices and edges as handles, which a frame of the same view can read. */
    HANDLES,
    /** Its vertices as their ids, by which they sort and group. */
    IDS,
    /** Its vertices with their properties, as a client gets them. */
    WHOLE
  }

  private static final int NULL = 0;
  private static final int FALSE = 1;
  private static final int TRUE = 2;
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int STRING = 5;
  private static final int VERTEX_HANDLE = 6;
  private static final int EDGE_HANDLE = 7;

  // Each of these is followed by a count, and so many values.
  private static final int LIST = 8;
  private static final int MAP = 9;
  private static final int COMPOUND = 10;
  private static final int VERTEX = 11;

  private static final int PARTS_OF_ID = 2;
  private static final int PARTS_OF_WHOLE = 4;

  /** A vertex of which only the id is left. */
  private record NamedVertex(VertexId id) implements VertexHandle {}

  private RowCodec() {}

  @SuppressWarnings("IfChainToSwitch") // A switch on types is a call that isn't always inlined.
  static void write(@Nullable Object value, Form form, RowFrame frame, Bytes out) {
    if (value == null || form == Form.PRESENCE) {
      out.writeByte(value == null ? NULL : TRUE);
    } else if (value instanceof Long integer) {
      Values.writeInteger(integer, out.writeByte(INTEGER));
    } else if (value instanceof String text) {
      HandOver.unless(Values.isWellFormed(text), "half of a surrogate pair");
      frame.chargeFor(text);
      out.writeByte(STRING).writeSized(text.getBytes(UTF_8));
    } else if (value instanceof Double real) {
      Values.writeDouble(real, out.writeByte(FLOAT));
    } else if (value instanceof Boolean truth) {
      out.writeByte(truth ? TRUE : FALSE);
    } else if (value instanceof FoundVertex vertex && form == Form.HANDLES) {
      out.writeByte(VERTEX_HANDLE).writeVarint(vertex.vertex).writeVarint(vertex.site.number);
    } else if (value instanceof FoundEdge edge && form == Form.HANDLES) {
      out.writeByte(EDGE_HANDLE).writeVarint(edge.edge).writeVarint(edge.site.number);
    } else if (value instanceof VertexHandle vertex) {
      writeAll(VERTEX, partsOf(vertex, form, frame), form, frame, out);
    } else if (value instanceof List<?> list) {
      writeAll(LIST, list, form, frame, out);
    } else if (value instanceof Map<?, ?> map) {
      writeAll(MAP, partsOf(map), form, frame, out);
    } else {
      CompoundType type = CompoundType.of(value);
      if (type == null) {
        throw new HandOver("an edge or a path in a row");
      }
      writeAll(COMPOUND, type.parts(value), form, frame, out);
    }
  }

  private static List<Object> partsOf(VertexHandle vertex, Form form, RowFrame frame) {
    VertexId id = vertex.id();
    return form == Form.WHOLE
        ? List.of(id.label(), id.id(), frame.properties(vertex), frame.otherLabels(vertex))
        : List.of(id.label(), id.id());
  }

  private static List<@Nullable Object> partsOf(Map<?, ?> map) {
    String[] keys = map.keySet().toArray(new String[0]);
    Arrays.sort(keys, Order::strings);
    List<@Nullable Object> parts = new ArrayList<>(2 * keys.length);
    for (String key : keys) {
      parts.add(key);
      parts.add(map.get(key));
    }
    return parts;
  }

  private static void writeAll(int tag, List<?> parts, Form form, RowFrame frame, Bytes out) {
    frame.charge(parts.size() / Long.BYTES);
    out.writeByte(tag).writeVarint(parts.size());
    for (Object part : parts) {
      write(part, form, frame, out);
    }
  }

  /** Reads a value for an evaluation, or for a comparison, which needs no frame. */
  static @Nullable Object read(Bytes in, @Nullable RowFrame frame) {
    return read(in, frame, false);
  }

  /** Reads a {@link Form#WHOLE} value as a client gets it. */
  static @Nullable Object export(Bytes in) {
    return read(in, null, true);
  }

  private static @Nullable Object read(Bytes in, @Nullable RowFrame frame, boolean exports) {
    int tag = in.readByte();
    return switch (tag) {
      case NULL -> null;
      case FALSE, TRUE -> Boolean.valueOf(tag == TRUE);
      case INTEGER -> Long.valueOf(Values.readInteger(in));
      case FLOAT -> Double.valueOf(Values.readDouble(in));
      case STRING -> in.readString();
      case VERTEX_HANDLE ->
          new FoundVertex(
              requireNonNull(frame), in.readVarint(), frame.plan.sites[in.readVarint()]);
      case EDGE_HANDLE ->
          new FoundEdge(requireNonNull(frame), in.readVarlong(), frame.plan.sites[in.readVarint()]);
      default -> {
        @Nullable Object[] parts = new Object[in.readVarint()];
        for (int i = 0; i < parts.length; i++) {
          parts[i] = read(in, frame, exports);
        }
        yield assemble(tag, parts, exports);
      }
    };
  }

  @SuppressWarnings("unchecked") // They are what was written.
  private static Object assemble(int tag, @Nullable Object[] parts, boolean exports) {
    if (tag == LIST || tag == COMPOUND) {
      return tag == LIST ? Arrays.asList(parts) : CompoundType.fromParts(Arrays.asList(parts));
    }
    if (tag == MAP) {
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      for (int i = 0; i < parts.length; i += 2) {
        map.put((String) requireNonNull(parts[i]), parts[i + 1]);
      }
      return map;
    }
    var id = new VertexId((String) requireNonNull(parts[0]), requireNonNull(parts[1]));
    return exports && parts.length == PARTS_OF_WHOLE
        ? new Vertex(
            id,
            new TreeMap<>((Map<String, Object>) requireNonNull(parts[PARTS_OF_ID])),
            (List<String>) requireNonNull(parts[PARTS_OF_ID + 1]))
        : new NamedVertex(id);
  }

  /** Passes over a value that holds no handle. */
  static void skip(Bytes in) {
    switch (in.readByte()) {
      case NULL, FALSE, TRUE -> {}
      case INTEGER -> in.readVarlong();
      case FLOAT -> in.at += Double.BYTES;
      case STRING -> in.skipSized();
      default -> {
        for (int left = in.readVarint(); left > 0; left--) {
          skip(in);
        }
      }
    }
  }

  /** Compares two such values as an order does, and passes over both. */
  static int compare(Order order, Bytes left, Bytes right) {
    int tag = left.data[left.at];
    if (tag != right.data[right.at] || (tag != INTEGER && tag != STRING)) {
      return order.compare(read(left, null), read(right, null));
    }
    left.at++;
    right.at++;
    int ascending;
    if (tag == INTEGER) {
      ascending = Long.compare(Values.readInteger(left), Values.readInteger(right));
    } else {
      // UTF-8 sorts by code point.
      int a = left.skipSized();
      int b = right.skipSized();
      ascending = Arrays.compareUnsigned(left.data, a, left.at, right.data, b, right.at);
    }
    return order.descends() ? -ascending : ascending;
  }
}

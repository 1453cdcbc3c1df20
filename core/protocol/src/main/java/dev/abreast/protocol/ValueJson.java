package dev.abreast.protocol;

import dev.abreast.model.CompoundType;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Path;
import dev.abreast.model.Point;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON of values and rows. */
public final class ValueJson {
  /** Up to here, every integer survives a browser's JSON parser. */
  static final long PLAIN_LIMIT = 1L << 53;

  private static final Set<String> ENTITY_FIRST_KEYS = Set.of("label", "type", "vertices");

  private ValueJson() {}

  /** The UTF-8 JSON of a value. A row is a list of values. */
  public static byte[] encode(@Nullable Object value) {
    return JsonOutput.write(out -> write(out, value));
  }

  /**
   * Reads a value as a client sees it: an object written as a vertex, an edge or a path is one. A
   * result's map has its keys sorted, and those never do, so the first key tells them apart.
   *
   * @throws dev.abreast.model.AbreastException {@code bad_request} if the JSON is broken
   */
  public static @Nullable Object decode(byte[] json) {
    return JsonInput.<@Nullable Object>read(
        JsonInput.RESPONSES, json, 0, json.length, ValueJson::readResult);
  }

  static void write(JsonGenerator out, @Nullable Object value) {
    write(out, value, false);
  }

  /**
   * Throws {@code unsupported} for a map that a client would read as a number. That is checked
   * while writing, which has a limit, since rows may repeat one large value without end.
   */
  static void writeResult(JsonGenerator out, @Nullable Object value) {
    write(out, value, true);
  }

  private static void write(JsonGenerator out, @Nullable Object value, boolean isResult) {
    if (value == null) {
      out.writeNull();
    } else if (value instanceof String text) {
      out.writeString(text);
    } else if (value instanceof Long number) {
      writeInteger(out, number);
    } else if (value instanceof Double number) {
      writeDouble(out, number);
    } else if (value instanceof Boolean flag) {
      out.writeBoolean(flag);
    } else if (value instanceof Integer number) {
      out.writeNumber(number.intValue());
    } else if (value instanceof Float number) {
      writeDouble(out, number.doubleValue());
    } else if (value instanceof List<?> list) {
      out.writeStartArray();
      list.forEach(element -> write(out, element, isResult));
      out.writeEndArray();
    } else if (value instanceof Map<?, ?> map) {
      if (isResult) {
        Wrapped.refuseLookalike(map);
      }
      out.writeStartObject();
      map.forEach((name, element) -> write(out.writeName(name.toString()), element, isResult));
      out.writeEndObject();
    } else if (value instanceof VertexId vertex) {
      out.writeStartArray().writeString(vertex.label());
      write(out, vertex.id());
      out.writeEndArray();
    } else if (value instanceof Vertex vertex) {
      out.writeStartObject().writeStringProperty("label", vertex.id().label());
      JsonOutput.field(out, "id", vertex.id().id());
      if (!vertex.otherLabels().isEmpty()) {
        JsonOutput.field(out, "labels", vertex.labels());
      }
      write(out.writeName("properties"), vertex.properties(), isResult);
      out.writeEndObject();
    } else if (value instanceof Edge edge) {
      EdgeId id = edge.id();
      out.writeStartObject().writeStringProperty("type", id.type());
      JsonOutput.field(out, "from", id.from());
      JsonOutput.field(out, "to", id.to());
      if (!id.key().isEmpty()) {
        out.writeStringProperty("key", id.key());
      }
      write(out.writeName("properties"), edge.properties(), isResult);
      out.writeEndObject();
    } else if (value instanceof Path path) {
      out.writeStartObject();
      write(out.writeName("vertices"), path.vertices(), isResult);
      write(out.writeName("edges"), path.edges(), isResult);
      out.writeEndObject();
    } else {
      writeCompound(out, CompoundType.adapt(value));
    }
  }

  private static void writeCompound(JsonGenerator out, Object value) {
    CompoundType type = CompoundType.of(value);
    if (type == null) {
      throw new IllegalArgumentException(
          "a value is a boolean, a number, a string, a time, a point, a list or a map, not a "
              + value.getClass().getName());
    }
    out.writeStartObject().writeName(type.key());
    if (value instanceof Point point && out instanceof ShortNumbers brief) {
      brief.writeCoordinates(point);
    } else {
      write(out, type.toJson(value));
    }
    out.writeEndObject();
  }

  static void writeInteger(JsonGenerator out, long number) {
    if ((number >= -PLAIN_LIMIT && number <= PLAIN_LIMIT) || out instanceof ShortNumbers) {
      out.writeNumber(number);
    } else {
      writeWrapped(out, Wrapped.INT, Long.toString(number));
    }
  }

  private static void writeDouble(JsonGenerator out, double number) {
    if (Double.isFinite(number)) {
      out.writeNumber(number);
    } else {
      writeWrapped(out, Wrapped.DOUBLE, Double.toString(number));
    }
  }

  private static void writeWrapped(JsonGenerator out, String kind, String text) {
    out.writeStartObject().writeStringProperty(kind, text).writeEndObject();
  }

  /** A parameter of a query. Its objects are maps, or wrapped values. */
  static @Nullable Object readParameter(JsonInput in) {
    return in.value(object -> {
      Object wrapped = Wrapped.read(object, in);
      return wrapped == null ? object : wrapped;
    });
  }

  static @Nullable Object readResult(JsonInput in) {
    return in.value(ValueJson::recognize);
  }

  private static Object recognize(Map<String, @Nullable Object> object) {
    Object wrapped = Wrapped.recognize(object);
    if (wrapped != null) {
      return wrapped;
    }
    if (object.isEmpty() || !ENTITY_FIRST_KEYS.contains(object.keySet().iterator().next())) {
      return object;
    }
    if (object.get("properties") instanceof Map<?, ?> map) {
      @SuppressWarnings("unchecked") // JSON objects have string keys.
      var properties = (Map<String, Object>) map;
      VertexId vertex = vertexId(object.get("label"), object.get("id"));
      if (vertex != null && object.size() == 3) {
        return new Vertex(vertex, properties);
      }
      if (vertex != null
          && object.size() == 4
          && object.get("labels") instanceof List<?> labels
          && labels.size() > 1
          && vertex.label().equals(labels.get(0))
          && labels.stream().allMatch(String.class::isInstance)) {
        return new Vertex(
            vertex, properties, labels.stream().skip(1).map(String.class::cast).toList());
      }
      VertexId from = vertexId(object.get("from"));
      VertexId to = vertexId(object.get("to"));
      if (from != null
          && to != null
          && object.get("type") instanceof String type
          && object.getOrDefault("key", "") instanceof String key
          && object.size() == (key.isEmpty() ? 4 : 5)) {
        return new Edge(new EdgeId(from, type, to, key), properties);
      }
    }
    if (object.size() == 2
        && object.get("vertices") instanceof List<?> vertices
        && object.get("edges") instanceof List<?> edges
        && vertices.size() == edges.size() + 1
        && vertices.stream().allMatch(Vertex.class::isInstance)
        && edges.stream().allMatch(Edge.class::isInstance)) {
      return new Path(
          vertices.stream().map(Vertex.class::cast).toList(),
          edges.stream().map(Edge.class::cast).toList());
    }
    return object;
  }

  private static @Nullable VertexId vertexId(@Nullable Object pair) {
    return pair instanceof List<?> list && list.size() == 2
        ? vertexId(list.get(0), list.get(1))
        : null;
  }

  private static @Nullable VertexId vertexId(@Nullable Object label, @Nullable Object id) {
    return label instanceof String name && (id instanceof Long || id instanceof String)
        ? new VertexId(name, id)
        : null;
  }
}

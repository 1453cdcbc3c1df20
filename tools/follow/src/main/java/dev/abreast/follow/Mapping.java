package dev.abreast.follow;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** What each table becomes, in the form that users edit. Tables that it leaves out are ignored. */
public record Mapping(Map<String, Mapping.Entry> tables) {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /**
   * A table whose rows are vertices has a {@code label}. One whose rows are edges has a {@code
   * type}, and the foreign keys {@code from} and {@code to}.
   *
   * @param properties the property for each column
   * @param edges the edge type for each foreign key
   * @param text the columns whose values stay PostgreSQL's text
   * @param rounded the decimal columns whose values may lose digits to fit a double
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Entry(
      @Nullable String label,
      @Nullable String type,
      @Nullable String from,
      @Nullable String to,
      Map<String, String> properties,
      Map<String, String> edges,
      List<String> text,
      List<String> rounded) {
    public Entry {
      properties = properties == null ? Map.of() : properties;
      edges = edges == null ? Map.of() : edges;
      text = text == null ? List.of() : text;
      rounded = rounded == null ? List.of() : rounded;
    }

    /** Whether a column is a property, or is in a foreign key that is used. */
    boolean names(String column) {
      return properties.containsKey(column)
          || Stream.concat(edges.keySet().stream(), Stream.of(from, to))
              .anyMatch(key -> key != null && ("," + key + ",").contains("," + column + ","));
    }
  }

  public Mapping {
    if (tables == null || tables.isEmpty() || tables.values().stream().anyMatch(t -> t == null)) {
      throw new IllegalArgumentException("\"tables\" needs at least one table");
    }
  }

  public static Mapping parse(String json) {
    try {
      Mapping mapping = JSON.readValue(json.replaceFirst("^\uFEFF", ""), Mapping.class);
      return mapping == null ? new Mapping(Map.of()) : mapping;
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "the mapping, line " + line + ": " + e.getOriginalMessage(), e);
    }
  }

  List<String> labels() {
    return tables.values().stream()
        .flatMap(entry -> Stream.ofNullable(entry.label()))
        .distinct()
        .toList();
  }

  public String toJson() {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }
}

package dev.abreast.follow;

import dev.abreast.follow.CatalogAssumption.Kind;
import dev.abreast.model.Job;
import dev.abreast.protocol.JobJson;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The kinds of vertices, edges and properties that earlier copies may have left in the graph. A new
 * copy removes nothing else. While no copy is whole, the follower's job keeps this, since the
 * mapping there is that of the last attempt alone.
 */
record Footprint(List<Vertices> vertices, List<Edges> edges) {
  static final Footprint NONE = new Footprint(List.of(), List.of());

  /** The entry of the job's state. */
  static final String ENTRY = "footprint";

  record Vertices(String label, List<String> properties) {}

  /** Those with no key. */
  record Edges(String from, String type, String to, List<String> properties) {
    EdgeKind kind() {
      return new EdgeKind(from, type, to);
    }
  }

  record EdgeKind(String from, String type, String to) {}

  /** That of a job which is putting a copy, or else that of its mapping. */
  static Footprint of(Bookmark last, @Nullable Job job, Connection connection) throws SQLException {
    return job != null && JobJson.valuesOf(job).get(ENTRY) instanceof String json
        ? JsonMapper.shared().readValue(json, Footprint.class)
        : of(last.mapping(), last.facts(), CatalogAssumption.publishedTables(connection));
  }

  /** That of a mapping, whose tables may have changed or gone since its facts were read. */
  private static Footprint of(Mapping mapping, List<String> facts, Map<String, Long> published) {
    Set<Vertices> vertices = new LinkedHashSet<>();
    Set<Edges> edges = new LinkedHashSet<>();
    Targets targets = new Targets(mapping, facts, published);
    mapping
        .tables()
        .forEach((table, entry) -> {
          List<String> properties = List.copyOf(entry.properties().values());
          String label = entry.label();
          if (label != null) {
            Stream<String> marks =
                entry.edges().keySet().stream()
                    .flatMap(key -> Stream.of(key.split(",", -1)))
                    .map(Table::nullMarkOf);
            vertices.add(new Vertices(label, Stream.concat(properties.stream(), marks).toList()));
            entry
                .edges()
                .forEach((key, type) ->
                    targets
                        .of(table, key)
                        .forEach(to -> edges.add(new Edges(label, type, to, List.of()))));
          } else if (entry.type() != null && entry.from() != null && entry.to() != null) {
            for (String from : targets.of(table, entry.from())) {
              for (String to : targets.of(table, entry.to())) {
                edges.add(new Edges(from, entry.type(), to, properties));
              }
            }
          }
        });
    return new Footprint(List.copyOf(vertices), List.copyOf(edges));
  }

  /** Tells the label that a foreign key led to. If nothing shows that, it may be any. */
  private record Targets(Mapping mapping, List<String> facts, Map<String, Long> published) {
    List<String> of(String table, String key) {
      List<String> labels =
          facts.stream()
              .filter(line -> Kind.REFERENCE.isSubjectOf(line, table, key.split(",", -1)[0]))
              .map(line -> labelOf(CatalogAssumption.referredOid(line)))
              .toList();
      return labels.isEmpty() || labels.contains("") ? mapping.labels() : labels;
    }

    /**
     * A table's place in the publication outlasts its name, which another table may have by now.
     */
    private String labelOf(long oid) {
      List<String> lines =
          facts.stream()
              .filter(line -> published.getOrDefault(CatalogAssumption.detailOf(line), 0L) == oid)
              .toList();
      return mapping.tables().entrySet().stream()
          .filter(table ->
              lines.stream().anyMatch(line -> Kind.TABLE.isSubjectOf(line, table.getKey(), "")))
          .flatMap(table -> Stream.ofNullable(table.getValue().label()))
          .findAny()
          .orElse("");
    }
  }

  /** That of a copy of these tables. */
  static Footprint of(Collection<Table> tables) {
    Set<Vertices> vertices = new LinkedHashSet<>();
    Set<Edges> edges = new LinkedHashSet<>();
    for (Table table : tables) {
      String label = table.start.label();
      if (table.link != null) {
        edges.add(new Edges(label, table.link.type(), table.link.to().label(), table.names()));
      } else {
        vertices.add(new Vertices(label, table.names()));
        table.references.forEach(
            each -> edges.add(new Edges(label, each.type(), each.to().label(), List.of())));
      }
    }
    return new Footprint(List.copyOf(vertices), List.copyOf(edges));
  }

  Footprint plus(Footprint other) {
    return new Footprint(
        Stream.concat(vertices.stream(), other.vertices.stream()).distinct().toList(),
        Stream.concat(edges.stream(), other.edges.stream()).distinct().toList());
  }

  Footprint within(List<String> labels) {
    return new Footprint(
        vertices.stream().filter(each -> labels.contains(each.label)).toList(),
        edges.stream()
            .filter(each -> labels.contains(each.from) && labels.contains(each.to))
            .toList());
  }

  boolean has(String label) {
    return vertices.stream().anyMatch(each -> each.label.equals(label));
  }

  List<String> propertiesOf(String label) {
    return vertices.stream()
        .filter(each -> each.label.equals(label))
        .flatMap(each -> each.properties.stream())
        .distinct()
        .toList();
  }

  List<EdgeKind> edgeKinds() {
    return edges.stream().map(Edges::kind).distinct().toList();
  }

  List<String> propertiesOf(EdgeKind kind) {
    return edges.stream()
        .filter(each -> each.kind().equals(kind))
        .flatMap(each -> each.properties.stream())
        .distinct()
        .toList();
  }

  String toJson() {
    return JsonMapper.shared().writeValueAsString(this);
  }
}

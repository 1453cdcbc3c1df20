package dev.abreast.server.page;

import static java.util.Comparator.comparing;

import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The answer to {@code GET /v1/schema}: the names that a graph uses.
 *
 * @param properties every property that a vertex or an edge has, or has had
 * @param truncated whether any list has been cut to its limit
 */
record Schema(
    long revision,
    List<Label> labels,
    List<Type> types,
    List<String> properties,
    boolean truncated) {

  static final int MOST_LISTED = 1000;

  /**
   * The vertices that have one first label.
   *
   * @param sampled whether only some of them were read, so that the lists may lack a rare name
   */
  record Label(
      String name,
      long count,
      List<String> properties,
      List<String> otherLabels,
      boolean sampled) {}

  /** The edges of one type, as far as they were seen from the vertices that were read. */
  record Type(String name, long count, List<String> properties, List<Ends> ends) {}

  /** The first labels of an edge's two vertices. */
  record Ends(String from, String to) {}

  static Schema of(Snapshot graph) {
    return new Reader(new SchemaScan(graph)).read();
  }

  private static final class Reader {
    private final SchemaScan scan;
    private final Snapshot graph;
    private final Map<Name, Set<String>> edgeProperties = new HashMap<>();
    private final Map<Name, Set<Ends>> ends = new HashMap<>();
    private boolean isTruncated;

    Reader(SchemaScan scan) {
      this.scan = scan;
      this.graph = scan.graph;
    }

    Schema read() {
      List<Name> names = listed(scan.firstLabels());
      List<Label> labels =
          names.stream()
              .sorted(comparing(Name::text))
              .map(name -> label(name, names.size()))
              .toList();
      List<Type> types =
          listed(scan.types()).stream().sorted(comparing(Name::text)).map(this::type).toList();
      List<String> properties = listed(scan.properties()).stream().sorted().toList();
      return new Schema(graph.revision(), labels, types, properties, isTruncated);
    }

    private Label label(Name name, int labels) {
      SchemaScan share = new SchemaScan(graph, labels);
      SortedSet<String> others = new TreeSet<>();
      SchemaScan.Sample sample =
          share.sample(
              name,
              vertex -> {
                others.addAll(listed(graph.otherLabels(vertex)));
                share.skimEdges(vertex, edge -> noteEdge(edge, share));
              });
      return new Label(
          name.text(),
          graph.estimates().vertices(name),
          listed(sample.properties()),
          listed(others),
          !sample.isWhole());
    }

    private void noteEdge(long edge, SchemaScan share) {
      Name type = graph.type(edge);
      edgeProperties
          .computeIfAbsent(type, _ -> new TreeSet<>())
          .addAll(share.propertiesOfEdge(edge));
      ends.computeIfAbsent(type, _ -> new TreeSet<>(comparing(Ends::from).thenComparing(Ends::to)))
          .add(new Ends(graph.label(graph.from(edge)).text(), graph.label(graph.to(edge)).text()));
    }

    private Type type(Name name) {
      return new Type(
          name.text(),
          graph.estimates().edges(name),
          listed(edgeProperties.getOrDefault(name, Set.of())),
          listed(ends.getOrDefault(name, Set.of())));
    }

    private <T> List<T> listed(Collection<T> all) {
      return listed(all.stream());
    }

    private <T> List<T> listed(Stream<T> all) {
      List<T> first = all.limit(MOST_LISTED + 1).toList();
      isTruncated |= first.size() > MOST_LISTED;
      return first.subList(0, Math.min(first.size(), MOST_LISTED));
    }
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Order;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one statement has created, for its {@link dev.abreast.cypher.ast.Exemption}s. */
final class Creations {
  private final Reader reader;
  private final Budget budget;
  private final Set<Object> ids = new HashSet<>();

  /** A new vertex for each time that it was written. */
  private final List<Vertex> written = new ArrayList<>();

  private final Map<List<String>, Filing> filings = new HashMap<>();

  /** The new vertices by the values that some properties have, or once had. */
  private static final class Filing {
    final Map<Object, Set<Vertex>> byValues = new TreeMap<>(Order.ASCENDING);

    /** How many of the writes it has seen. */
    int seen;
  }

  Creations(Reader reader, Budget budget) {
    this.reader = reader;
    this.budget = budget;
  }

  void add(Vertex vertex) {
    budget.take(HeapBytes.TRACKED);
    ids.add(vertex.id());
    written.add(vertex);
  }

  void add(Edge edge) {
    budget.take(HeapBytes.TRACKED);
    ids.add(edge.id());
  }

  /** Notes that the properties of a vertex have changed. */
  void changed(Vertex vertex) {
    if (has(vertex)) {
      written.add(vertex);
    }
  }

  boolean has(@Nullable Object element) {
    return element instanceof Vertex vertex
        ? ids.contains(vertex.id())
        : element instanceof Edge edge && ids.contains(edge.id());
  }

  /** New vertices with a label, among which are all whose properties have these values. */
  List<Vertex> find(String label, List<String> names, List<@Nullable Object> values) {
    Filing filing = filings.computeIfAbsent(names, _ -> new Filing());
    for (; filing.seen < written.size(); filing.seen++) {
      Vertex vertex = written.get(filing.seen);
      budget.charge(1);
      if (!reader.isDeleted(vertex)) {
        budget.take(HeapBytes.TRACKED + HeapBytes.ofList(names.size()));
        List<@Nullable Object> own = new ArrayList<>();
        names.forEach(name -> own.add(Entities.property(vertex, name, reader)));
        filing.byValues.computeIfAbsent(own, _ -> new LinkedHashSet<>()).add(vertex);
      }
    }
    Set<Vertex> filed = filing.byValues.getOrDefault(values, Set.of());
    budget.charge(1L + filed.size());
    return filed.stream()
        .filter(vertex -> !reader.isDeleted(vertex) && reader.hasLabel(vertex, label))
        .toList();
  }
}

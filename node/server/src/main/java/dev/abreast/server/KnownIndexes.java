package dev.abreast.server;

import static java.util.stream.Collectors.toSet;

import dev.abreast.graph.Axis;
import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node that restarts build the large indexes that it had, before it is ready. Consoles that
 * another node hands over would otherwise be stale while they wait for those.
 */
final class KnownIndexes {
  /** How often {@link #tend} should be called. */
  static final long TIMER_MILLIS = 250;

  /** An index of fewer vertices or edges is built in a moment. */
  static final long LARGE = 100_000;

  /** After building for this long, the node is ready, and leaves the rest to its queries. */
  static final Duration LONGEST = Duration.ofSeconds(30);

  private static final int FORMAT = 1;
  private static final Logger LOG = LoggerFactory.getLogger(KnownIndexes.class);

  /** No property has the empty name, which stands for the id. */
  private record Field(String property, Axis axis, Terms terms) {
    static Field of(IndexDefinition.Field field) {
      Name property = field.property();
      return new Field(property == null ? "" : property.text(), field.axis(), field.terms());
    }

    IndexDefinition.Field definition() {
      return new IndexDefinition.Field(
          property.isEmpty() ? null : Name.ofAny(property), axis, terms);
    }
  }

  private record Index(String label, List<Field> fields, boolean edges) {
    Index {
      fields = List.copyOf(fields);
      Objects.checkIndex(0, fields.size());
    }

    static Index of(IndexDefinition index) {
      List<Field> fields = index.fields().stream().map(Field::of).toList();
      return new Index(index.label().text(), fields, index.isOfEdges());
    }

    IndexDefinition definition() {
      return new IndexDefinition(
          Name.ofAny(label), fields.stream().map(Field::definition).toList(), edges);
    }
  }

  private record Saved(int format, Set<Index> indexes) {
    Saved {
      indexes = Set.copyOf(indexes);
    }
  }

  private final Note<Saved> note;
  private final Replication replication;
  private final long large;
  private final LongSupplier nanoTime;
  private volatile Set<Index> owed;
  private Set<Index> saved;
  private @Nullable Long endNanos;

  KnownIndexes(Path folder, Replication replication, long large, LongSupplier nanoTime) {
    this.replication = replication;
    this.large = large;
    this.nanoTime = nanoTime;
    note = new Note<>(folder.resolve("indexes.json"), Saved.class);
    Saved before = note.read();
    saved = before == null || before.format() != FORMAT ? Set.of() : before.indexes();
    owed = saved;
  }

  /** Whether the node is not ready for this reason. Any thread may ask. */
  boolean holdNodeBack() {
    return !owed.isEmpty();
  }

  /** One thread calls it. It may take as long as building the indexes. */
  void tend() {
    try {
      if (owed.isEmpty() && replication.ready()) {
        save(replication.graph().builtIndexes(large).stream().map(Index::of).collect(toSet()));
      } else if (!owed.isEmpty() && replication.hasGraph()) {
        rebuild();
      }
    } catch (AbreastException closed) {
      // The node is stopping, or the next call finds another graph.
    }
  }

  private void rebuild() {
    // An index that brings the node down must not do so at every start.
    save(Set.of());
    long end = endNanos == null ? nanoTime.getAsLong() + LONGEST.toNanos() : endNanos;
    endNanos = end;
    // A node that has yet to catch up may still exchange its graph for a copy of another's.
    boolean isLastGraph = replication.ready();
    Graph graph = replication.graph();
    List.copyOf(owed).parallelStream().forEach(index -> build(graph, index, end));
    if (isLastGraph) {
      owed = Set.of();
    }
  }

  private void build(Graph graph, Index index, long untilNanos) {
    try {
      IndexDefinition definition = index.definition();
      for (boolean isBuilt = false; !isBuilt && nanoTime.getAsLong() - untilNanos < 0; ) {
        isBuilt = graph.buildIndex(definition);
      }
    } catch (AbreastException refused) {
      LOG.debug("Could not build {} again", index, refused);
    }
  }

  private void save(Set<Index> indexes) {
    if (!indexes.equals(saved) && note.write(new Saved(FORMAT, indexes))) {
      saved = indexes;
    }
  }
}

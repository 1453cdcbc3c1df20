package dev.abreast.graph.decide;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A graph that queries read: a snapshot, or a {@link Layer} on another source. One thread uses it
 * at a time. A listing goes on while its visitor returns true, and returns whether it got to the
 * end. The visitor may start no other listing.
 */
interface Source {
  /** Names the budget that pays for work which no listing shows. */
  void chargeTo(Budget budget);

  void charge(long steps);

  @Nullable Vertex find(VertexId id);

  @Nullable Edge find(Vertex from, String type, Vertex to, String key);

  /** Those with a first label, or all if that is null. */
  boolean vertices(@Nullable String label, Predicate<Vertex> visitor);

  boolean has(Index index);

  boolean verticesWith(Index index, Object value, Predicate<Vertex> visitor);

  /** A vertex, and where an ordered index has it. */
  record Filed(Vertex vertex, Mark mark) {}

  /** Gives those of a span in its order, and then null. Other listings may come in between. */
  Supplier<@Nullable Filed> walk(Span span);

  /** Those of a type, or of all if that is null. With {@code far}, they must be outgoing. */
  boolean edges(
      Vertex near,
      @Nullable String type,
      boolean outgoing,
      @Nullable Vertex far,
      Predicate<Edge> visitor);

  /** A value with the {@link Mark} of a property. The time doesn't depend on that one's length. */
  @Nullable Object startOf(Entity entity, String name);

  /** A property that no query has asked for, and so must be paid for here if it is long. */
  @Nullable Object paidProperty(Entity entity, String name);

  // The rest are as in Data.

  long countMany(Vertex near, @Nullable String type, boolean outgoing, @Nullable String label);

  long degree(Vertex vertex, long most);

  List<List<String>> uniqueKeysOf(String label);

  Collection<String> firstLabels();

  List<String> carriersOf(String label);

  List<String> otherLabels(Vertex vertex);

  int stepsForOtherLabels(Vertex vertex);

  /** As {@link Data#shortProperty}. */
  @Nullable Object property(Entity entity, String name, long mostBytes);

  default @Nullable Object property(Entity entity, String name) {
    return property(entity, name, Long.MAX_VALUE);
  }

  @Nullable Object outline(Entity entity, String name);

  Map<String, Object> properties(Entity entity);

  boolean hasMoreElements(Entity entity, @Nullable String name, long most, int textBytes);
}

package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest graph, with the changes of the commit so far. Lists may come in any order. One that
 * would be longer than {@code most} is null, and so may one be whose {@linkplain HeapBytes#deep
 * elements} take more memory than the budget has left.
 */
public interface Data {
  Object MAY_BE_LONG = new Object();
  long UNCOUNTED = -1;

  /** The handle is this node's own, and only the graph looks at it. */
  record Vertex(int handle, VertexId id) implements VertexHandle {
    // As in VertexId, these two are hot.

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Vertex that && handle == that.handle && id.equals(that.id);
    }

    @Override
    public int hashCode() {
      return handle;
    }
  }

  /** Most edges are only crossed, so the id is made when it is first asked for. */
  final class Edge implements EdgeHandle {
    private final long handle;
    private final Vertex from;
    private final String type;
    private final Vertex to;
    private final String key;
    private int life;
    private @Nullable EdgeId id;

    public Edge(long handle, Vertex from, String type, Vertex to, String key) {
      this.handle = handle;
      this.from = from;
      this.type = type;
      this.to = to;
      this.key = key;
    }

    /** The edge that a statement has after deleting this id and creating it again, so often. */
    Edge inLife(int count) {
      Edge later = new Edge(handle, from, type, to, key);
      later.life = count;
      return later;
    }

    public long handle() {
      return handle;
    }

    @Override
    public Vertex from() {
      return from;
    }

    public String type() {
      return type;
    }

    @Override
    public Vertex to() {
      return to;
    }

    public String key() {
      return key;
    }

    @Override
    public int life() {
      return life;
    }

    @Override
    public EdgeId id() {
      if (id == null) {
        id = new EdgeId(from.id(), type, to.id(), key);
      }
      return id;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Edge that
          && handle == that.handle
          && life == that.life
          && from.equals(that.from)
          && to.equals(that.to)
          && type.equals(that.type)
          && key.equals(that.key);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(handle * 0x9E3779B97F4A7C15L) + life;
    }
  }

  /**
   * Finds the vertices of a label by the value of a property.
   *
   * @param isOrdered whether it has all of them in the order of that property, which may be the id
   * @param groups an ordered one has an order apart for each set of values of these {@link
   *     dev.abreast.cypher.ast.KeyField}s
   */
  record Index(String label, String property, boolean isOrdered, List<String> groups) {
    /** One that finds equal values. */
    public Index(String label, String property) {
      this(label, property, false, List.of());
    }

    public boolean isById() {
      return property.equals(Entities.ID);
    }

    /** Where an ordered one has a vertex with these properties. */
    public Mark markOf(Vertex vertex, Function<String, @Nullable Object> properties) {
      return Mark.of(isById() ? vertex.id().id() : properties.apply(property));
    }
  }

  /** Goes through a {@link Span}. The commit depends on it only as far as it has come. */
  interface Walk {
    /** The vertices that have the next mark, or none at the end. */
    @Nullable List<Vertex> next(long most);
  }

  @Nullable Vertex find(VertexId id);

  /** The first labels of the vertices that may have this one too. All voters give the same. */
  List<String> carriersOf(String label);

  /** Some labels, among which is the first of every vertex. */
  default Collection<String> firstLabels() {
    throw new UnsupportedOperationException("only the newest edition seeks an id in any label");
  }

  /** Those besides the first, sorted. */
  List<String> otherLabels(Vertex vertex);

  /** What it costs to find those. All voters give the same. */
  int stepsForOtherLabels(Vertex vertex);

  /** Those with a first label, or all if that is null. */
  @Nullable List<Vertex> vertices(@Nullable String label, long most);

  /** Whether {@link #verticesWith} may be used. All voters give the same answer. */
  boolean has(Index index);

  /**
   * The sets of properties that constraints make unique in a label. It only picks between two ways
   * to the same rows, so it is no read.
   */
  default List<List<String>> uniqueKeysOf(String label) {
    throw new UnsupportedOperationException("only the newest edition looks up unique keys");
  }

  /** It may leave out those that got the value in this commit. */
  @Nullable List<Vertex> verticesWith(Index index, Object value, long most);

  /** It sorts the whole label unless it {@link #has} the index. No change may come meanwhile. */
  default Walk walk(Span span) {
    throw new UnsupportedOperationException("only the newest edition walks indexes");
  }

  /**
   * Goes through a span of ids, and gives only the vertices whose values pass a test. Those must
   * all lie in a range with the same group.
   */
  default Walk walk(Span ids, Span range, Predicate<@Nullable Object> test) {
    throw new UnsupportedOperationException("only the newest edition walks indexes");
  }

  /** Those of a type, or of all if that is null. */
  @Nullable List<Edge> edges(Vertex vertex, @Nullable String type, boolean outgoing, long most);

  /**
   * As many of those as are asked for, or all if there are fewer. Unless there are, the commit
   * depends on these being there, and not on the others.
   */
  default List<Edge> someEdges(Vertex vertex, @Nullable String type, boolean outgoing, int count) {
    throw new UnsupportedOperationException("only the newest edition takes edges in any order");
  }

  /** Gives each of those to a visitor, which may read properties and must list nothing. */
  default void scanEdges(
      Vertex vertex, @Nullable String type, boolean outgoing, Consumer<Edge> visitor) {
    throw new UnsupportedOperationException("only the newest edition takes edges by rank");
  }

  /** A value of a property's type and {@link Mark}. The time doesn't depend on its length. */
  default @Nullable Object startOf(Entity entity, String name) {
    throw new UnsupportedOperationException("only the newest edition takes edges by rank");
  }

  /**
   * How many of those there are, at a price that it charges itself. It gives {@link #UNCOUNTED} if
   * they are few enough to list, or if any may lead to a vertex without the label.
   */
  default long countMany(
      Vertex near, @Nullable String type, boolean outgoing, @Nullable String label) {
    throw new UnsupportedOperationException("only the newest edition counts edges unseen");
  }

  /** Whether there are more of those than this. */
  boolean hasMoreEdges(Vertex vertex, @Nullable String type, boolean outgoing, int most);

  /** About how many edges a vertex had before this commit, or more than the most. It is no read. */
  default long degree(Vertex vertex, long most) {
    throw new UnsupportedOperationException("only the newest edition deletes edges unseen");
  }

  @Nullable List<Edge> edgesBetween(Vertex from, @Nullable String type, Vertex to, long most);

  @Nullable Edge find(Vertex from, String type, Vertex to, String key);

  @Nullable Object property(Entity entity, String name);

  /**
   * The same, or {@link #MAY_BE_LONG}, unless its properties surely take no more bytes than this.
   */
  default @Nullable Object shortProperty(Entity entity, String name, long mostBytes) {
    return MAY_BE_LONG;
  }

  /** The same, but a text or a list is given as an empty one, and is not read. */
  @Nullable Object outline(Entity entity, String name);

  /**
   * Whether adding to a property may be left to the log, since it is a number that small addends
   * can't make overflow. The commit then doesn't depend on its value.
   */
  default boolean isCounter(Vertex vertex, String name) {
    return false;
  }

  /** Whether a value is such an addend. A billion of them fit a counter. */
  static boolean isSmallAddend(Number value) {
    return Math.abs(value.doubleValue()) <= 0x1p32;
  }

  Map<String, Object> properties(Entity entity);

  /**
   * Whether a property is a list of more elements than this, or if {@code name} is null, whether
   * all lists together have more. A text counts as one for each {@code textBytes} of its UTF-8,
   * rounded down. It decodes nothing.
   */
  boolean hasMoreElements(Entity entity, @Nullable String name, long most, int textBytes);

  /**
   * Applies one of the commit's own plain changes.
   *
   * @throws dev.abreast.model.AbreastException if it is refused
   */
  void apply(Change change);

  /**
   * The same for a statement, which has been handed the vertices and the edge that the change
   * names. If it {@code creates} one of them, it has just looked for that one in vain.
   *
   * @return how many bytes the change takes in the log
   */
  int write(Change change, boolean creates);

  /**
   * Gives the graph that the commit began on, while some reads run. The commit depends on those
   * too.
   */
  default <T> T withoutChanges(Supplier<T> reads) {
    throw new UnsupportedOperationException("only the newest edition reads the earlier graph");
  }

  /** A graph that takes changes on trial. The commit makes none of them. */
  interface Sketch {
    /** Applies a plain change, whose ends must be there. */
    void apply(Change change);

    /** Has the data give this graph while some reads run. The commit depends on those too. */
    <T> T read(Supplier<T> reads);
  }

  /**
   * One that starts as the graph that the data give now, which must not change while it is used.
   */
  default Sketch sketch() {
    throw new UnsupportedOperationException("only the newest edition tries changes out");
  }

  /** The vertex that the last change has created. */
  default Vertex created(VertexId id) {
    return requireNonNull(find(id));
  }

  /** The edge that the last change has created. */
  default Edge created(EdgeId id, Vertex from, Vertex to) {
    return requireNonNull(find(from, id.type(), to, id.key()));
  }
}

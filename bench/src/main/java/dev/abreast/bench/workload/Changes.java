package dev.abreast.bench.workload;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shorthand for writing changes. Properties are given as name, value, name, value. */
public final class Changes {
  /** Adds the changes that make one item of a graph. */
  @FunctionalInterface
  public interface ItemWriter {
    void write(int item, SplittableRandom random, List<Change> out);
  }

  private Changes() {}

  /** The commits that make {@code items} items, {@code itemsPerCommit} at a time. */
  public static Stream<Commit> inBatches(
      WorkloadSize scale, String part, int items, int itemsPerCommit, ItemWriter writer) {
    return IntStream.range(0, Math.ceilDiv(items, itemsPerCommit))
        .mapToObj(batch -> {
          SplittableRandom random = scale.random(part, batch);
          List<Change> changes = new ArrayList<>();
          int start = batch * itemsPerCommit;
          for (int item = start; item < Math.min(items, start + itemsPerCommit); item++) {
            writer.write(item, random, changes);
          }
          return new Commit(List.of(), changes);
        });
  }

  /** Joins streams lazily, also for an iterator, which {@code flatMap} does not. */
  public static Stream<Commit> inOrder(List<Stream<Commit>> parts) {
    return parts.stream().reduce(Stream.empty(), Stream::concat);
  }

  public static Change put(VertexId vertex, Object... properties) {
    return new Change.Put(vertex, setting(properties));
  }

  /** Sets properties of a vertex only if it exists. */
  public static Change amend(VertexId vertex, Object... properties) {
    return new Change.Put(vertex, new Update(properties(properties), Map.of(), false, true));
  }

  public static Change add(VertexId vertex, String property, long amount) {
    return new Change.Put(vertex, new Update(Map.of(), Map.of(property, amount), false, true));
  }

  /** Gives a vertex a second label, or takes it away. */
  public static Change label(VertexId vertex, String label, boolean has) {
    return new Change.Put(vertex, new Update(Map.of(), Map.of(), false, false, Map.of(label, has)));
  }

  public static Change link(VertexId from, String type, VertexId to, Object... properties) {
    return new Change.Link(new EdgeId(from, type, to), setting(properties));
  }

  public static Change unlink(@Nullable VertexId from, String type, @Nullable VertexId to) {
    return new Change.Unlink(new EdgePattern(from, type, to));
  }

  /** Keeps the order given, and widens each {@code Integer} to the model's {@code Long}. */
  public static Map<String, @Nullable Object> properties(Object... namesAndValues) {
    Map<String, @Nullable Object> properties = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      Object value = namesAndValues[i + 1];
      properties.put(
          (String) namesAndValues[i],
          value instanceof Integer number ? Long.valueOf(number.longValue()) : value);
    }
    return properties;
  }

  private static Update setting(Object... namesAndValues) {
    return namesAndValues.length == 0 ? Update.NONE : Update.setting(properties(namesAndValues));
  }
}

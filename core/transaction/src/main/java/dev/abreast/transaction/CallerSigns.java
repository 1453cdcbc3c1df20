package dev.abreast.transaction;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.transaction.Data.Vertex;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which vertices stand for the caller in one rule: those whose id, or a property that the
 * rule reads, equals a claim that it reads.
 */
final class CallerSigns {
  private final Rule rule;
  private final Reader reader;
  private final List<Object> values;

  CallerSigns(Rule rule, Map<String, @Nullable Object> claims, Reader reader) {
    this.rule = rule;
    this.reader = reader;
    values =
        rule.condition.query.parameterNames().stream()
            .flatMap(name -> Stream.ofNullable(claims.get(name)))
            .<Object>flatMap(
                claim -> claim instanceof Map<?, ?> all ? all.values().stream() : Stream.of(claim))
            .filter(Objects::nonNull)
            .toList();
  }

  boolean areOn(Vertex vertex) {
    return values.stream().anyMatch(value -> has(vertex, value));
  }

  /** Whether one vertex has a claim for its id, which another lacks altogether. */
  boolean namesOnly(Vertex one, Vertex other) {
    return values.stream().anyMatch(value -> isEqual(one.id().id(), value) && !has(other, value));
  }

  private boolean has(Vertex vertex, Object value) {
    return isEqual(vertex.id().id(), value)
        || reader.properties(vertex).entrySet().stream()
            .anyMatch(it -> rule.patterns.reads(it.getKey()) && isEqual(it.getValue(), value));
  }

  private static boolean isEqual(Object a, Object b) {
    return Logic.accepts(Equality.equal(a, b));
  }
}

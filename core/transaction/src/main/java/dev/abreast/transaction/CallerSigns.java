package dev.abreast.transaction;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.transaction.Data.Vertex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which vertices stand for the caller in one rule: those that pass a pattern's test of a
 * claim, and those whose id, or a property that the rule reads, equals a claim that it reads.
 */
final class CallerSigns {
  private final Rule rule;
  private final Map<String, @Nullable Object> claims;
  private final Judge judge;

  CallerSigns(Rule rule, Map<String, @Nullable Object> claims, Judge judge) {
    this.rule = rule;
    this.claims = claims;
    this.judge = judge;
  }

  /** Whether anything suggests that it stands for the caller. */
  boolean areOn(Vertex vertex) {
    return names().anyMatch(name -> hasValue(vertex, name)) || passesAny(vertex, rule.signs());
  }

  /** Whether the rule finds it by an id that a claim gives. */
  boolean name(Vertex vertex) {
    List<Rule.Sign> ofIds = rule.signs().stream().filter(Rule.Sign::readsId).toList();
    return ofIds.isEmpty()
        ? names()
            .filter(name -> signsOf(name).isEmpty())
            .flatMap(this::valuesOf)
            .anyMatch(value -> isEqual(vertex.id().id(), value))
        : passesAny(vertex, ofIds);
  }

  /** The claims that find it. A pattern's test of an id says that best, and then any other test. */
  Set<String> claimsOn(Vertex vertex) {
    return names()
        .filter(name -> {
          List<Rule.Sign> all = signsOf(name);
          List<Rule.Sign> ofIds = all.stream().filter(Rule.Sign::readsId).toList();
          return all.isEmpty()
              ? hasValue(vertex, name)
              : passesAny(vertex, ofIds.isEmpty() ? all : ofIds);
        })
        .collect(Collectors.toSet());
  }

  /** The claims of a caller who has only some of these. */
  Map<String, @Nullable Object> only(Set<String> kept) {
    Map<String, @Nullable Object> fewer = new HashMap<>(claims);
    names().filter(name -> !kept.contains(name)).forEach(name -> fewer.put(name, null));
    return fewer;
  }

  private List<Rule.Sign> signsOf(String name) {
    return rule.signs().stream().filter(it -> it.claim().equals(name)).toList();
  }

  private boolean passesAny(Vertex vertex, List<Rule.Sign> signs) {
    return signs.stream().anyMatch(sign -> judge.holds(sign.condition(), vertex));
  }

  private Stream<String> names() {
    return rule.condition.query.parameterNames().stream();
  }

  private Stream<Object> valuesOf(String name) {
    return Stream.ofNullable(claims.get(name))
        .<Object>flatMap(
            claim -> claim instanceof Map<?, ?> all ? all.values().stream() : Stream.of(claim))
        .filter(Objects::nonNull);
  }

  private boolean hasValue(Vertex vertex, String name) {
    return valuesOf(name)
        .anyMatch(value ->
            isEqual(vertex.id().id(), value)
                || judge.reader.properties(vertex).entrySet().stream()
                    .anyMatch(
                        it -> rule.patterns.reads(it.getKey()) && isEqual(it.getValue(), value)));
  }

  private static boolean isEqual(Object a, Object b) {
    return Logic.accepts(Equality.equal(a, b));
  }
}

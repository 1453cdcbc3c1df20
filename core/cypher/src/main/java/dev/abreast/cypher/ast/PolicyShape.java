package dev.abreast.cypher.ast;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the policies of one vertex say of its properties and labels, as a short list of groups in
 * which an index keeps the visible vertices apart from all others.
 */
public final class PolicyShape {
  private static final int MOST_ALTERNATIVES = 8;
  private static final int MOST_KEYS = 4;

  /**
   * What a {@link KeyField} must equal.
   *
   * @param value null for the group of null
   * @param isList whether the value is a list, of which any element will do
   */
  public record Key(@Nullable Expr value, boolean isList) {
    private static final Key NULL = new Key(null, false);
    private static final Key TRUE = new Key(new Expr.Literal(true), false);
    private static final Key FALSE = new Key(new Expr.Literal(false), false);
  }

  /**
   * One way to be visible.
   *
   * @param gates conditions that don't read the vertex, such as {@code $auth.admin}
   * @param keys by their fields, in order
   * @param isExact whether all that meet these are visible. Otherwise no filter or order may pick
   *     among them
   */
  public record Alternative(List<Expr> gates, Map<String, Key> keys, boolean isExact) {
    private static final Alternative ANY = new Alternative(List.of(), Map.of(), true);
    private static final Alternative UNKNOWN = new Alternative(List.of(), Map.of(), false);

    /** Its gates, and the values of its keys. */
    public Stream<Expr> parts() {
      return Stream.concat(
          gates.stream(), keys.values().stream().flatMap(key -> Stream.ofNullable(key.value)));
    }

    /** Null if no index could hold both. */
    private @Nullable Alternative and(Alternative other) {
      Map<String, Key> all = new TreeMap<>(keys);
      for (var key : other.keys.entrySet()) {
        if (!all.computeIfAbsent(key.getKey(), _ -> key.getValue()).equals(key.getValue())) {
          return null;
        }
      }
      return all.size() > MOST_KEYS
              || all.keySet().stream().filter(KeyField::isOfElements).count() > 1
          ? null
          : new Alternative(
              Stream.concat(gates.stream(), other.gates.stream()).toList(),
              all,
              isExact && other.isExact);
    }
  }

  private final String label;
  private final Map<String, Key> commonKeys = new TreeMap<>();

  /** For each label that may hide the vertex, the ways to be visible in spite of it. */
  private final SortedMap<String, List<Alternative>> further = new TreeMap<>();

  /** For a vertex with none of those. Null if the policies ask for more, such as a path. */
  private final @Nullable List<Alternative> plain;

  public PolicyShape(Variable vertex, String label, List<Expr> tests) {
    this.label = label;
    List<Alternative> all = List.of(Alternative.ANY);
    for (Expr test : tests.stream().map(Exemption::forOthers).toList()) {
      Map<String, List<Alternative>> labels = byFurtherLabel(test, vertex);
      if (labels != null) {
        addAll(labels, further);
        continue;
      }
      List<Alternative> own = alternativesOf(test, vertex);
      if (own != null && own.size() == 1) {
        commonKeys.putAll(own.getFirst().keys);
      }
      all = both(all, own);
    }
    plain = all;
  }

  /** Whether only a further label can hide the vertex. */
  public boolean isPublic() {
    return List.of(Alternative.ANY).equals(plain);
  }

  /** Whether it has {@link #alternatives}. */
  public boolean isOfKeys() {
    return plain != null;
  }

  /** The keys that every visible vertex has. */
  public Map<String, Key> commonKeys() {
    return Collections.unmodifiableMap(commonKeys);
  }

  /** The labels that may hide the vertex if it has them besides its own. */
  public List<String> hidingLabels() {
    return List.copyOf(further.keySet());
  }

  /** All the gates and values that its alternatives may have. */
  public Stream<Expr> parts() {
    Stream<Expr> own =
        Stream.concat(Stream.of(requireNonNull(plain)), further.values().stream())
            .flatMap(List::stream)
            .flatMap(Alternative::parts);
    return Stream.concat(own, Stream.of(requireNonNull(Key.TRUE.value))).distinct();
  }

  /** Each visible vertex meets one of these, if it has no other hiding labels than some. */
  public List<Alternative> alternatives(List<String> carried) {
    List<Alternative> all = requireNonNull(plain);
    for (String each : carried) {
      String field = KeyField.ofLabel(each);
      all =
          both(
              all, either(keyed(field, Key.NULL), both(keyed(field, Key.TRUE), further.get(each))));
    }
    return all != null ? all : apartFrom(carried);
  }

  /** For labels that make too many alternatives: a vertex with any of them is simply tested. */
  private List<Alternative> apartFrom(List<String> carried) {
    List<Alternative> all = new ArrayList<>();
    for (Alternative each : requireNonNull(plain)) {
      Map<String, Key> keys = new TreeMap<>(each.keys);
      carried.forEach(name -> keys.put(KeyField.ofLabel(name), Key.NULL));
      all.add(new Alternative(each.gates, keys, each.isExact));
    }
    for (String name : carried) {
      Map<String, Key> keys = new TreeMap<>(commonKeys);
      keys.put(KeyField.ofLabel(name), Key.TRUE);
      all.add(new Alternative(List.of(), keys, false));
    }
    return all;
  }

  /** As {@link #further}, if only further labels can make a test fail, and else null. */
  private @Nullable Map<String, List<Alternative>> byFurtherLabel(Expr test, Variable subject) {
    String excluded = excludedBy(test, subject);
    if (excluded != null) {
      return Map.of(excluded, List.of());
    }
    return switch (test) {
      case Expr.HasLabel(var own, String name) when own.equals(subject) && name.equals(label) ->
          Map.of();
      case Expr.Quantified(var quantifier, Variable each, Expr.ListOf(var elements), Expr inner)
          when quantifier == Quantifier.ALL && elements.equals(List.of(subject)) ->
          byFurtherLabel(inner, each);
      case Expr.Or(var operands) -> byFurtherLabelInAny(operands, subject);
      case Expr.And(var operands) -> {
        Map<String, List<Alternative>> all = new TreeMap<>();
        for (Expr operand : operands) {
          Map<String, List<Alternative>> own = byFurtherLabel(operand, subject);
          if (own == null) {
            yield null;
          }
          addAll(own, all);
        }
        yield all;
      }
      default -> null;
    };
  }

  private @Nullable Map<String, List<Alternative>> byFurtherLabelInAny(
      List<Expr> operands, Variable subject) {
    for (Expr operand : operands) {
      Map<String, List<Alternative>> own = byFurtherLabel(operand, subject);
      if (own != null) {
        List<Expr> others =
            operands.stream()
                .filter(each -> !each.equals(operand) && !each.equals(hasOneLabel(subject)))
                .toList();
        List<Alternative> ways = alternativesOfAny(others, subject);
        boolean isKnown =
            ways != null
                && (others.isEmpty() || excludedBy(operand, subject) != null)
                && others.stream().flatMap(Parts::of).noneMatch(Expr.Subquery.class::isInstance);
        Map<String, List<Alternative>> all = new TreeMap<>(own);
        all.replaceAll((_, some) -> orUnknown(isKnown ? either(some, ways) : null));
        return all;
      }
    }
    return null;
  }

  private static Expr hasOneLabel(Variable subject) {
    Expr labels = new Expr.Call(ScalarFunction.LABELS, List.of(subject));
    return new Expr.Binary(
        BinaryOperator.EQUAL,
        new Expr.Call(ScalarFunction.SIZE, List.of(labels)),
        new Expr.Literal(1L));
  }

  /** The further label of a test such as {@code NOT this:Secret}. */
  private @Nullable String excludedBy(Expr test, Variable subject) {
    return test instanceof Expr.Unary(var operator, Expr.HasLabel(var own, String name))
            && operator == UnaryOperator.NOT
            && own.equals(subject)
            && !name.equals(label)
        ? name
        : null;
  }

  private static void addAll(
      Map<String, List<Alternative>> more, Map<String, List<Alternative>> all) {
    more.forEach((name, ways) -> all.merge(name, ways, (a, b) -> orUnknown(both(a, b))));
  }

  private static List<Alternative> orUnknown(@Nullable List<Alternative> ways) {
    return ways == null ? List.of(Alternative.UNKNOWN) : ways;
  }

  private static @Nullable List<Alternative> alternativesOf(Expr test, Variable vertex) {
    if (test instanceof Expr.Call(var function, _) && function == ScalarFunction.HELD_BEFORE) {
      // It rejects nothing until the commit changes what a gate reads, and each row still gets it.
      return List.of(Alternative.ANY);
    }
    if (Parts.freeVariables(test).isEmpty()) {
      return List.of(new Alternative(List.of(test), Map.of(), true));
    }
    PolicyKey key = PolicyKey.in(test, vertex);
    if (key != null) {
      return keyed(key.property(), new Key(key.value(), key.isList()));
    }
    return switch (test) {
      case Expr.Or(var operands) -> alternativesOfAny(operands, vertex);
      case Expr.And(var operands) -> {
        List<Alternative> all = List.of(Alternative.ANY);
        for (Expr operand : operands) {
          all = both(all, alternativesOf(operand, vertex));
        }
        yield all;
      }
      case Expr.Binary(var operator, var element, var list) when operator == BinaryOperator.IN ->
          listing(list, new Key(element, false), vertex);
      case Expr.Quantified(
              var quantifier,
              var each,
              var list,
              Expr.Binary(var operator, var element, var other))
          when quantifier == Quantifier.ANY
              && operator == BinaryOperator.IN
              && element.equals(each) ->
          propertyOf(list, vertex) == null
              ? listing(other, new Key(list, true), vertex)
              : listing(list, new Key(other, true), vertex);
      case Expr.Unary(var operator, Expr operand) when operator == UnaryOperator.NOT ->
          flag(operand, Key.FALSE, vertex);
      case Expr.Unary(var operator, Expr operand) when operator == UnaryOperator.IS_NULL ->
          flag(operand, Key.NULL, vertex);
      default -> flag(test, Key.TRUE, vertex);
    };
  }

  private static @Nullable List<Alternative> alternativesOfAny(List<Expr> tests, Variable vertex) {
    List<Alternative> any = List.of();
    for (Expr test : tests) {
      any = either(any, alternativesOf(test, vertex));
    }
    return any;
  }

  /** A list of the vertex must hold a key. No index tells whether a very long one does. */
  private static @Nullable List<Alternative> listing(Expr list, Key key, Variable vertex) {
    String property = propertyOf(list, vertex);
    if (property == null || !Parts.freeVariables(requireNonNull(key.value)).isEmpty()) {
      return null;
    }
    String field = KeyField.ofElements(property);
    return either(
        keyed(field, key), List.of(new Alternative(List.of(), Map.of(field, Key.NULL), false)));
  }

  private static @Nullable List<Alternative> flag(Expr side, Key key, Variable vertex) {
    String property = propertyOf(side, vertex);
    return property == null ? null : keyed(property, key);
  }

  private static @Nullable String propertyOf(Expr side, Variable vertex) {
    return side instanceof Expr.Property(Variable owner, String name)
            && owner.equals(vertex)
            && !name.equals(Entities.ID)
        ? name
        : null;
  }

  private static List<Alternative> keyed(String field, Key key) {
    return List.of(new Alternative(List.of(), Map.of(field, key), true));
  }

  private static @Nullable List<Alternative> either(
      @Nullable List<Alternative> some, @Nullable List<Alternative> others) {
    return some == null || others == null || some.size() + others.size() > MOST_ALTERNATIVES
        ? null
        : Stream.concat(some.stream(), others.stream()).toList();
  }

  private static @Nullable List<Alternative> both(
      @Nullable List<Alternative> some, @Nullable List<Alternative> others) {
    if (some == null || others == null || some.size() * others.size() > MOST_ALTERNATIVES) {
      return null;
    }
    List<Alternative> pairs = new ArrayList<>();
    for (Alternative one : some) {
      for (Alternative other : others) {
        Alternative pair = one.and(other);
        if (pair == null) {
          return null;
        }
        pairs.add(pair);
      }
    }
    return pairs;
  }
}

package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.grammar.CypherParser.ExpressionContext;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.model.Definition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Writes the conditions that one vertex or edge must pass under the declared policies. */
final class PolicyTests {
  private static final List<Expr> NEVER = List.of(new Expr.Literal(false));

  private final Checker checker;
  private final ParserRuleContext query;
  private final @Nullable Set<String> mixed;

  /** Whether an element is hidden unless its type, or one of its labels, has a policy. */
  private final boolean hidesUndeclared;

  /** Whether each of a vertex's labels must have one. */
  private final boolean needsAllDeclared;

  /** Whether changes may have come first, which must reveal nothing that was hidden before them. */
  private final boolean followsChanges;

  /** Whether one of those is not Cypher, and so may have changed a hidden element itself. */
  private final boolean followsPlainChange;

  private final Kind vertices;
  private final Kind edges;

  PolicyTests(Checker checker, Policies.Applied applied, ParserRuleContext query) {
    this.checker = checker;
    this.query = query;
    mixed = applied.policies().mixed();
    needsAllDeclared = applied.use() == Policies.Use.OWN;
    hidesUndeclared = needsAllDeclared || applied.policies().isClosed();
    followsChanges = checker.isOfStatement && applied.policies().isClosed();
    followsPlainChange = applied.use() == Policies.Use.AFTER_PLAIN_CHANGE;
    vertices = new Kind(applied.policies().labels(), Types.VERTEX);
    edges = new Kind(applied.policies().types(), Types.EDGE);
  }

  /** Those for a vertex that has this label, or any if it is null. */
  List<Expr> ofVertex(Variable vertex, @Nullable String label) {
    return alsoBefore(vertex, ofVertexNow(vertex, label));
  }

  private List<Expr> alsoBefore(Variable element, List<Expr> tests) {
    return followsPlainChange && !tests.isEmpty()
        ? Stream.concat(tests.stream(), Stream.of(heldBefore(element))).distinct().toList()
        : tests;
  }

  private static Expr heldBefore(Variable element) {
    return new Expr.Call(ScalarFunction.HELD_BEFORE, List.of(element));
  }

  private List<Expr> ofVertexNow(Variable vertex, @Nullable String label) {
    if (label == null) {
      return ofUnknownLabel(vertex);
    }
    if (hidesUndeclared && !vertices.conditions.containsKey(label)) {
      return needsAllDeclared ? NEVER : ofUnknownLabel(vertex);
    }
    List<Expr> tests = new ArrayList<>(vertices.of(vertex, label));
    if (mixed == null || mixed.contains(label)) {
      List<String> others = new ArrayList<>(mixed == null ? vertices.conditions.keySet() : mixed);
      others.remove(label);
      List<Expr> more = ofAnyLabel(vertex, others);
      if (mixed == null && !more.isEmpty()) {
        Expr count = new Expr.Call(ScalarFunction.SIZE, List.of(labelsOf(vertex)));
        Expr hasOne = new Expr.Binary(BinaryOperator.EQUAL, count, new Expr.Literal(1L));
        more = List.of(new Expr.Or(List.of(hasOne, Expressions.and(more))));
      }
      tests.addAll(more);
      if (tests.isEmpty() && hidesVertices()) {
        // A plan finds any vertex first, and tests such a label as it does a condition.
        tests.add(new Expr.HasLabel(vertex, label));
      }
    }
    return tests;
  }

  /** The same for a vertex that may have another label, and then needs no test here. */
  List<Expr> ofVertexIfLabelled(Variable vertex, String label) {
    Expr isOther = new Expr.Unary(UnaryOperator.NOT, new Expr.HasLabel(vertex, label));
    return ofVertex(vertex, label).stream()
        .<Expr>map(test -> new Expr.Or(List.of(isOther, test)))
        .toList();
  }

  /** Whether every vertex with this first label is visible. */
  boolean showsAll(@Nullable String label) {
    return label != null
        && mixed != null
        && !mixed.contains(label)
        && !vertices.restricts(label)
        && (!hidesUndeclared || vertices.conditions.containsKey(label));
  }

  private List<Expr> ofUnknownLabel(Variable vertex) {
    List<Expr> tests = ofAnyLabel(vertex, vertices.conditions.keySet());
    if (hidesUndeclared && !needsAllDeclared) {
      tests.addFirst(areDeclared(Quantifier.ANY, vertex));
    }
    return tests;
  }

  private List<Expr> ofAnyLabel(Variable vertex, Collection<String> labels) {
    List<Expr> tests = vertices.ofAny(vertex, labels);
    if (needsAllDeclared) {
      tests.addFirst(areDeclared(Quantifier.ALL, vertex));
    }
    return tests;
  }

  /** The test that any or all of a vertex's labels have a policy. */
  private Expr areDeclared(Quantifier quantifier, Variable vertex) {
    Variable label = variable(Types.STRING);
    Expr declared = checker.parameters.constant(List.copyOf(vertices.conditions.keySet()));
    return new Expr.Quantified(
        quantifier, label, labelsOf(vertex), new Expr.Binary(BinaryOperator.IN, label, declared));
  }

  /**
   * Those for an edge of one of these types, or of any if there are none. Its ends have their own.
   */
  List<Expr> ofEdge(Variable edge, List<String> types) {
    return alsoBefore(edge, ofEdgeNow(edge, types));
  }

  private List<Expr> ofEdgeNow(Variable edge, List<String> types) {
    Collection<String> possible = types.isEmpty() ? edges.conditions.keySet() : types;
    List<Expr> declared =
        possible.stream()
            .filter(edges.conditions::containsKey)
            .<Expr>map(type -> new Expr.HasLabel(edge, type))
            .toList();
    if (hidesUndeclared && declared.isEmpty()) {
      return NEVER;
    }
    if (types.size() == 1) {
      return edges.of(edge, types.getFirst());
    }
    List<Expr> tests = edges.ofAny(edge, possible);
    if (hidesUndeclared && declared.size() != types.size()) {
      tests.addFirst(Expressions.or(declared));
    }
    return tests;
  }

  boolean hidesUndeclared() {
    return hidesUndeclared;
  }

  boolean hidesVertices() {
    return hidesUndeclared || restrictedLabel(null) != null;
  }

  /** A label whose policy may hide a vertex with this one, or with any if it is null. */
  @Nullable String restrictedLabel(@Nullable String label) {
    return vertices.restricted(label == null ? List.of() : List.of(label));
  }

  @Nullable String restrictedType(List<String> types) {
    return edges.restricted(types);
  }

  Variable variable(Types types) {
    return checker.variable(null, types, query);
  }

  static Expr all(Variable element, Expr list, Expr test) {
    return new Expr.Quantified(Quantifier.ALL, element, list, test);
  }

  private static Expr labelsOf(Variable vertex) {
    return new Expr.Call(ScalarFunction.LABELS, List.of(vertex));
  }

  /** A statement can't change a hidden element, so only such a policy can come to allow one. */
  private static boolean readsOtherElements(Expr policy) {
    return Parts.of(policy)
        .anyMatch(part ->
            part instanceof Expr.Subquery
                || (part instanceof Expr.Call(var function, _)
                    && (function == ScalarFunction.START_NODE
                        || function == ScalarFunction.END_NODE)));
  }

  /** The policies of labels, or those of edge types. */
  private final class Kind {
    final Map<String, String> conditions;
    private final Types types;
    private final Map<String, ExpressionContext> parsed = new HashMap<>();

    /** Where every vertex may need every policy, each is written once, for a loop's variable. */
    private final Map<String, Expr> shared = new HashMap<>();

    private @Nullable Variable any;

    Kind(Map<String, String> conditions, Types types) {
      this.conditions = conditions;
      this.types = types;
    }

    private boolean restricts(String name) {
      return !conditions
          .getOrDefault(name, Definition.Policy.PUBLIC)
          .equals(Definition.Policy.PUBLIC);
    }

    @Nullable String restricted(List<String> names) {
      Collection<String> possible = names.isEmpty() ? conditions.keySet() : names;
      return possible.stream().filter(this::restricts).findFirst().orElse(null);
    }

    /** The conjuncts of one policy. */
    List<Expr> of(Variable element, String name) {
      if (!restricts(name)) {
        return List.of();
      }
      String text = requireNonNull(conditions.get(name));
      Expr policy =
          checker.policy(parsed.computeIfAbsent(name, _ -> Syntax.parseCondition(text)), element);
      List<Expr> tests = new ArrayList<>();
      if (followsChanges && readsOtherElements(policy)) {
        tests.add(heldBefore(element));
      }
      tests.addAll(new ClockTests(checker.typing).last(Expressions.conjuncts(policy)));
      return List.copyOf(tests);
    }

    /**
     * The policies of whichever of some names an element has. Those with a subquery stand in a
     * loop, since a view would else run each for every row, whether it applies or not.
     */
    List<Expr> ofAny(Variable element, Collection<String> names) {
      List<Expr> tests = new ArrayList<>();
      List<Expr> lazy = new ArrayList<>();
      Variable each = mixed == null ? any() : variable(types);
      for (String name : names.stream().filter(this::restricts).toList()) {
        Expr general =
            mixed == null
                ? shared.computeIfAbsent(name, _ -> ifNamed(each, name))
                : ifNamed(each, name);
        if (mixed == null || Parts.of(general).anyMatch(Expr.Subquery.class::isInstance)) {
          lazy.add(general);
        } else {
          tests.add(ifNamed(element, name));
        }
      }
      if (!lazy.isEmpty()) {
        tests.add(all(each, new Expr.ListOf(List.of(element)), Expressions.and(lazy)));
      }
      return tests;
    }

    private Variable any() {
      any = any == null ? variable(types) : any;
      return any;
    }

    private Expr ifNamed(Variable element, String name) {
      Expr isOther = new Expr.Unary(UnaryOperator.NOT, new Expr.HasLabel(element, name));
      return new Expr.Or(List.of(isOther, Expressions.and(of(element, name))));
    }
  }
}

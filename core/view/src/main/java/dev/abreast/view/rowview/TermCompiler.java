package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.graph.Name;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles expressions, and tells each site what is read of its elements. */
final class TermCompiler {
  /** One call of these may take far more work or memory than its operands show. */
  private static final Set<ScalarFunction> UNBOUNDED =
      EnumSet.of(ScalarFunction.RANGE, ScalarFunction.REPLACE);

  /** What a query computes from the vertices of one site alone. */
  static final class Uses {
    final List<VertexSieve.Use> all = new ArrayList<>();
    final BitSet parameters = new BitSet();

    /** Whether any is more than a property, so that a write to that may change nothing. */
    boolean mayAbsorb;

    /** Whether routing must not evaluate them, since the vertex may be hidden. */
    boolean areSecret;
  }

  /** A value that each unit computes, because the tail can't read the graph. */
  record Carried(int slot, Term term) {}

  final Map<Site, Uses> uses = new LinkedHashMap<>();
  final Map<Expr, Carried> carried = new LinkedHashMap<>();

  /** Those that are read before the tail. */
  final BitSet earlyParameters = new BitSet();

  /** While the tail is compiled: its first slot, and the slots that units read. */
  private int tailStart = Steps.UNUSED;

  private BitSet readByUnits = new BitSet();

  private final Scope scope;
  private final Function<Expr.Subquery, Term> subqueries;

  /** The site of the use that is being compiled, if any. */
  private @Nullable Site using;

  /** Whether the condition that is being compiled may see a hidden element. */
  private boolean seesHidden;

  /** The properties of which that condition asks only whether they are true, false or null. */
  private Set<Expr> flags = Set.of();

  TermCompiler(Scope scope, Function<Expr.Subquery, Term> subqueries) {
    this.scope = scope;
    this.subqueries = subqueries;
  }

  /** From now on, what is read of the slots so far has to be carried. */
  void beginTail() {
    tailStart = scope.width;
    readByUnits = scope.read;
    scope.read = new BitSet();
  }

  boolean isInTail() {
    return tailStart != Steps.UNUSED;
  }

  Uses usesOf(Site site) {
    return uses.computeIfAbsent(site, _ -> new Uses());
  }

  /**
   * Compiles a condition.
   *
   * @param found the variables that its own clause binds
   * @param leads whether it is tested before the permissions are known
   */
  Term condition(Expr condition, Set<Variable> found, boolean leads) {
    boolean outer = seesHidden;
    Set<Expr> outerFlags = flags;
    seesHidden |= leads;
    flags = seesHidden ? flagsOf(condition) : Set.of();
    Variable subject = isInTail() ? null : subjectOf(condition);
    Term term =
        subject != null && found.contains(subject)
            ? use(condition, subject, true)
            : compile(condition);
    seesHidden = outer;
    flags = outerFlags;
    return term;
  }

  private static Set<Expr> flagsOf(Expr condition) {
    List<Expr> asked = new ArrayList<>();
    addFlags(condition, asked);
    Set<Expr> flags = new HashSet<>(asked);
    flags.removeIf(flag ->
        Collections.frequency(asked, flag) < Parts.of(condition).filter(flag::equals).count());
    return flags;
  }

  private static void addFlags(Expr test, List<Expr> flags) {
    Expr flag = Forms.flagged(test);
    if (flag != null) {
      flags.add(flag);
    } else if (test instanceof Expr.And || test instanceof Expr.Or) {
      test.children().forEach(operand -> addFlags(operand, flags));
    }
  }

  /** Whether a condition reads nothing but the properties of one variable. */
  static boolean isGate(Expr condition, Variable variable) {
    return variable.equals(subjectOf(condition));
  }

  Term compile(Expr expr) {
    Variable subject = using == null ? subjectOf(expr) : null;
    if (subject == null) {
      return plain(expr);
    }
    return isInTail() && scope.binding(subject).slot() < tailStart
        ? carry(expr)
        : use(expr, subject, false);
  }

  /** The sites of the elements that an expression's value may hold. */
  Set<Site> sitesOf(Expr expr) {
    Set<Site> sites = new HashSet<>();
    if (!(expr instanceof Expr.Property)) {
      Parts.freeVariables(expr).forEach(each -> sites.addAll(scope.binding(each).sites()));
    }
    return sites;
  }

  /** The one variable of a cheap expression that reads nothing but its properties, or null. */
  private static @Nullable Variable subjectOf(Expr expr) {
    Set<Variable> free = Parts.freeVariables(expr);
    if (free.size() != 1 || Forms.isCostly(expr)) {
      return null;
    }
    Variable only = free.iterator().next();
    long reads =
        Parts.of(expr)
            .filter(part -> part instanceof Expr.Property read && read.subject().equals(only))
            .count();
    return reads == Parts.of(expr).filter(only::equals).count() ? only : null;
  }

  private Term carry(Expr expr) {
    Carried known = carried.get(expr);
    if (known == null) {
      int start = tailStart;
      BitSet readByTail = scope.read;
      tailStart = Steps.UNUSED;
      scope.read = readByUnits;
      known = new Carried(scope.newSlot(), compile(expr));
      carried.put(expr, known);
      scope.read = readByTail;
      tailStart = start;
    }
    return slot(known.slot);
  }

  private Term use(Expr expr, Variable subject, boolean isGate) {
    Scope.Found vertex = scope.binding(subject).vertex();
    if (vertex == null) {
      return plain(expr);
    }
    using = vertex.site();
    Term term = plain(expr);
    using = null;
    Uses own = usesOf(vertex.site());
    own.all.add(new VertexSieve.Use(scope.use(subject), term, isGate));
    Parts.of(expr)
        .filter(Expr.Parameter.class::isInstance)
        .forEach(each -> own.parameters.set(((Expr.Parameter) each).index()));
    boolean isStored =
        Parts.of(expr)
            .anyMatch(
                part -> part instanceof Expr.Property read && !read.name().equals(Entities.ID));
    own.mayAbsorb |= isStored && (isGate || absorbs(expr));
    own.areSecret |= isStored && seesHidden;
    return term;
  }

  /** Whether an expression may well keep its value when a property in it changes. */
  private static boolean absorbs(Expr expr) {
    return switch (expr) {
      case Expr.Property _ -> false;
      case Expr.MapOf _, Expr.ListOf _ -> expr.children().stream().anyMatch(TermCompiler::absorbs);
      case Expr.Binary(var operator, _, _) when operator.compareTo(BinaryOperator.ADD) >= 0 ->
          operator == BinaryOperator.DIVIDE
              || expr.children().stream().anyMatch(TermCompiler::absorbs);
      default -> !Parts.freeVariables(expr).isEmpty();
    };
  }

  private Term plain(Expr expr) {
    return switch (expr) {
      case Expr.Literal(var value) -> _ -> value;
      case Expr.Parameter(int index) -> {
        earlyParameters.set(index, earlyParameters.get(index) || !isInTail());
        yield frame -> frame.arguments[index];
      }
      case Variable variable -> slot(scope.use(variable));
      case Expr.Timestamp _ -> throw new HandOver("the clock");
      case Expr.Property property -> property(property);
      case Expr.HasLabel(Expr subject, String label) -> {
        HandOver.unless(!isInTail(), "the tail reads the graph");
        yield Terms.hasLabel(compile(subject), scope.labelTest(label, false, sitesOf(subject)));
      }
      case Expr.Unary(var operator, Expr operand) -> {
        Term value = compile(operand);
        yield frame -> operator.apply(value.eval(frame));
      }
      case Expr.Binary(var operator, Expr left, Expr right) -> {
        HandOver.unless(operator != BinaryOperator.MATCHES, "a regular expression");
        Term a = compile(left);
        Term b = compile(right);
        yield frame ->
            operator.apply(frame.chargeFor(a.eval(frame)), frame.chargeFor(b.eval(frame)));
      }
      case Expr.Call(ScalarFunction function, _) -> {
        HandOver.unless(!UNBOUNDED.contains(function), "a function that builds much");
        Term[] arguments = operands(expr);
        yield frame -> function.apply(Terms.all(arguments, frame), frame);
      }
      case Expr.And _ -> Terms.junction(operands(expr), false);
      case Expr.Or _ -> Terms.junction(operands(expr), true);
      case Expr.Tentative(Expr test, _) -> {
        Term value = compile(test);
        yield frame -> Logic.truth(value.eval(frame));
      }
      case Expr.Coalesce _ -> Terms.coalesce(operands(expr));
      case Expr.Case choice -> Terms.choice(choice.subject() != null, operands(expr));
      case Expr.ListOf _ -> Terms.list(operands(expr));
      case Expr.MapOf map -> Terms.map(map.keys(), operands(expr));
      case Expr.Comprehension(Variable element, Expr list, Expr filter, Expr result) ->
          Terms.comprehension(
              compile(list), declare(element, list), compile(filter), compile(result));
      case Expr.Quantified(var quantifier, Variable element, Expr list, Expr test) ->
          Terms.quantified(quantifier, compile(list), declare(element, list), compile(test));
      case Expr.Reduce(Variable total, Expr initial, Variable element, Expr list, Expr step) ->
          Terms.reduce(
              compile(initial),
              compile(list),
              declare(total, initial),
              declare(element, list),
              compile(step));
      case Expr.Subquery subquery -> {
        HandOver.unless(!isInTail(), "the tail reads the graph");
        yield subqueries.apply(subquery);
      }
    };
  }

  private static Term slot(int slot) {
    return frame -> frame.slots[slot];
  }

  private int declare(Variable element, Expr source) {
    return scope.declare(element, null, sitesOf(source));
  }

  private Term[] operands(Expr expr) {
    return expr.children().stream().map(this::compile).toArray(Term[]::new);
  }

  private Term property(Expr.Property property) {
    Term subject = compile(property.subject());
    Set<Site> sites = sitesOf(property.subject());
    sites.forEach(site -> site.isLoaded = true);
    if (property.name().equals(Entities.ID)) {
      return Terms.id(subject);
    }
    HandOver.unless(!isInTail() || sites.isEmpty(), "the tail reads the graph");
    Name name = Name.of(property.name());
    // A name that is only ever read of maps, such as a claim, is no concern of the graph.
    long mask = sites.isEmpty() ? scope.graph.mask(name) : scope.mask(name);
    sites.forEach(site -> site.mask |= mask);
    return new Terms.Property(subject, name, mask, using, flags.contains(property));
  }
}

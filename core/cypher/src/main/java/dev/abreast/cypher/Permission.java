package dev.abreast.cypher;

import static dev.abreast.cypher.ast.Forms.flagged;
import static dev.abreast.cypher.ast.Forms.isCostly;
import static dev.abreast.cypher.ast.Forms.isFlag;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Reach;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The order in which feature levels 3 to 6 tested the conditions of a clause that depends on
 * claims. Their logs hold queries, whose outcomes depend on their exact work, so this never
 * changes. In the newest edition no clause trusts anything, and a {@link
 * dev.abreast.cypher.ast.Barrier} does the job.
 *
 * <p>A condition is tested once the variables that it {@linkplain #waitsFor waits for} are bound.
 * Those that can be tested at one point go by their {@linkplain #rank ranks}. In a clause with
 * nothing trusted, none waits and all have one rank.
 */
public final class Permission {
  /**
   * In the order of testing. A <em>tie</em> reads what is trusted, or joins variables. It is
   * <em>steered</em> if a caller's parameters may take part, and <em>costly</em> if its work is out
   * of proportion to its operands.
   */
  private enum Kind {
    /** A tie by {@code =} or IN that is neither, as {@code l.carrier = $auth.carrier} is. */
    KEY,
    TIE,
    COSTLY_TIE,
    STEERED_TIE,
    COSTLY_STEERED_TIE,
    FILTER,
    COSTLY_FILTER
  }

  /** More than five times the variables of a query. */
  private static final int RANKS_PER_KIND = 1 << 16;

  private record Test(Kind kind, Set<Variable> reads, Set<Variable> waitsFor, int rank) {}

  private static final Test AT_ONCE = new Test(Kind.KEY, Set.of(), Set.of(), 0);

  private final List<Expr> conditions;
  private final List<Hop> hops;
  private final Set<Expr> trusted;
  private final Set<Expr> constants;
  private final Edition edition;
  private final Ties ties;
  private final IdentityHashMap<Expr, Test> tests = new IdentityHashMap<>();
  private final Set<Expr> narrowing = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Map<Variable, Set<Variable>> nearer = new HashMap<>();

  /** The vertices and edges of the pattern. */
  private final Set<Variable> elements = new HashSet<>();

  /** Those that a caller's parameters or a loop filter. They are rows, rather than permissions. */
  private final Set<Variable> chosen = new HashSet<>();

  /** The vertices that a condition names by id. */
  private final Set<Variable> named = new HashSet<>();

  /** Those that hops and keys join to what is trusted. */
  private Set<Expr> joined = Set.of();

  private Permission(
      List<Expr> conditions,
      List<PatternVertex> nodes,
      List<Hop> hops,
      List<Expr> trusted,
      List<Expr> constants,
      Edition edition) {
    this.edition = edition;
    this.constants = Set.copyOf(constants);
    this.conditions = conditions;
    this.hops = hops;
    this.trusted = Set.copyOf(trusted);
    this.ties = new Ties(this.trusted);
    if (!trusted.isEmpty()) {
      tie(nodes);
      nodes.forEach(node -> elements.add(node.variable()));
      hops.forEach(hop -> elements.add(hop.edge()));
      List<Expr> keys = conditions.stream().filter(each -> kind(each) == Kind.KEY).toList();
      joined = Reach.from(this::isTrusted, hops, keys);
      conditions.forEach(each -> tests.put(each, test(each)));
      if (edition.atLeast(Edition.THIRD)) {
        deferNarrowing();
      }
      hastenFlags();
      if (edition.atLeast(Edition.FOURTH) && !ties.isCoarse()) {
        deferToFixed();
      }
    }
  }

  private void tie(List<PatternVertex> nodes) {
    Set<Variable> many = new HashSet<>();
    nodes.stream().filter(node -> !node.bound()).forEach(node -> many.add(node.variable()));
    conditions.forEach(condition -> named.addAll(namedById(condition)));
    many.removeAll(named);
    many.forEach(ties::mayBeMany);
    hops.forEach(ties::add);
    // These branches, as one to the user's role, are there only to reject rows. To wait for any
    // other would multiply the rows of two branches before either is filtered.
    for (Expr condition : conditions) {
      Set<Variable> reads = untrustedIn(condition);
      boolean givesId = !namedById(condition).isEmpty();
      boolean isTie = givesId || readsClaim(condition);
      ties.add(reads, readsTrusted(condition), givesId);
      reads.stream()
          .filter(each -> many.contains(each) ? each.isUnnamed() : isTie)
          .forEach(ties::keep);
    }
    Map<Variable, Integer> degrees = new HashMap<>();
    hops.forEach(hop -> ends(hop).forEach(end -> degrees.merge(end, 1, Integer::sum)));
    many.stream()
        .filter(each -> each.isUnnamed() && degrees.getOrDefault(each, 0) == 1)
        .forEach(ties::keep);
  }

  public static Permission of(Clause.Match match, Edition edition) {
    return new Permission(
        match.conditions(),
        match.nodes(),
        match.hops(),
        match.trusted(),
        match.constants(),
        edition);
  }

  /**
   * That of a probe's pattern. It has no probes of its own, so fixed filters wait for all of it.
   */
  public static Permission ofProbe(Clause.Match pattern, Edition edition) {
    Permission permission = of(pattern, edition);
    permission.tests.replaceAll((condition, test) ->
        test.kind == Kind.FILTER && permission.isFixed(condition)
            ? new Test(test.kind, test.reads, permission.ties.variables(), test.rank)
            : test);
    return permission;
  }

  /** That of conditions with no pattern. */
  public static Permission of(List<Expr> conditions, List<Expr> trusted, Edition edition) {
    return new Permission(conditions, List.of(), List.of(), trusted, List.of(), edition);
  }

  /** Whether its plans have a {@link Lookahead}. In a coarse clause, all conditions wait. */
  boolean looksAhead() {
    return isNeeded() && edition.atLeast(Edition.THIRD) && !ties.isCoarse();
  }

  /**
   * Whether it has no loop and no parameter, as {@code c.active} has. It may be a permission though
   * it reads no claim, and no caller can search for a value with it.
   */
  boolean isFixed(Expr condition) {
    return edition.atLeast(Edition.FOURTH)
        && !isCostly(condition)
        && !narrowsAnother(condition)
        && elements.containsAll(reads(condition))
        && Parts.of(condition)
            .allMatch(part -> !(part instanceof Expr.Parameter) || constants.contains(part));
  }

  /** Whether one hop from the user accepts a row. It may lead to rows that are only watched. */
  boolean trustsOneHop() {
    return !edition.atLeast(Edition.FOURTH);
  }

  /** The variables that a condition reads, and that are not trusted. */
  Set<Variable> reads(Expr condition) {
    return tests.getOrDefault(condition, AT_ONCE).reads;
  }

  boolean isSteered(Expr condition) {
    return tests.getOrDefault(condition, AT_ONCE).kind.compareTo(Kind.STEERED_TIE) >= 0;
  }

  /** Whether the fixed conditions on these variables may be the permission of some other row. */
  boolean mayGuardOthers(Set<Variable> variables) {
    return !variables.containsAll(chosen);
  }

  /** Whether it only adds filters to the alternatives of the condition before it. */
  boolean narrowsAnother(Expr condition) {
    return narrowing.contains(condition);
  }

  /** Whether the clause depends on claims at all. */
  public boolean isNeeded() {
    return !trusted.isEmpty();
  }

  /** The conditions, by rank. */
  public List<Expr> ordered() {
    return conditions.stream().sorted(Comparator.comparingInt(this::rank)).toList();
  }

  /** A condition is tested only on rows that those of lower ranks have not rejected. */
  public int rank(Expr condition) {
    return tests.getOrDefault(condition, AT_ONCE).rank;
  }

  /** An edge among these counts as bound once its hop has been followed. */
  public Set<Variable> waitsFor(Expr condition) {
    return tests.getOrDefault(condition, AT_ONCE).waitsFor;
  }

  /**
   * The unbound vertices that are better bound later. No hop joins them to some others that their
   * conditions wait for, so each would be paired with all of those before it could be rejected.
   */
  public Set<Variable> postponed(Set<Variable> unbound) {
    if (!isNeeded() || ties.isCoarse()) {
      return Set.of();
    }
    Map<Variable, Set<Variable>> parts = new HashMap<>();
    unbound.forEach(each -> parts.put(each, Set.of(each)));
    for (Hop hop : hops) {
      Set<Variable> merged = new HashSet<>(Set.of(hop.edge()));
      ends(hop).forEach(end -> merged.addAll(parts.getOrDefault(end, Set.of())));
      merged.forEach(each -> parts.replace(each, merged));
    }
    Set<Variable> postponed = new HashSet<>();
    for (Set<Variable> part : Set.copyOf(parts.values())) {
      if (tests.values().stream()
          .filter(test -> readsOnly(part, test, unbound))
          .flatMap(test -> test.waitsFor.stream())
          .anyMatch(each -> unbound.contains(each) && !part.contains(each))) {
        postponed.addAll(part);
      }
    }
    return postponed;
  }

  private static boolean readsOnly(Set<Variable> part, Test test, Set<Variable> unbound) {
    return !Collections.disjoint(test.reads, part)
        && test.reads.stream().filter(unbound::contains).allMatch(part::contains);
  }

  private static List<Variable> ends(Hop hop) {
    return List.of(hop.left(), hop.right());
  }

  @SuppressWarnings("EnumOrdinal") // The order is the meaning.
  private Test test(Expr condition) {
    Set<Variable> reads = untrustedIn(condition);
    boolean isCostly = isCostly(condition);
    Kind kind = kind(condition);
    if (kind == Kind.KEY) {
      return new Test(kind, reads, Set.of(), 0);
    }
    int distance = reads.stream().mapToInt(each -> ties.between(each).size()).max().orElse(0);
    // Of two branches that wait for each other, the one that is there to reject rows goes first.
    boolean rejects =
        !namedById(condition).isEmpty() || reads.stream().allMatch(Variable::isUnnamed);
    boolean isEarly = reads.size() > 1 || (kind == Kind.FILTER && thinsRows(condition));
    int rank = kind.ordinal() * RANKS_PER_KIND + (rejects ? 0 : isEarly ? 1 : 2);
    if (isCostlyTie(kind) && !readsClaim(condition) && joined.containsAll(reads)) {
      // Hops and keys are the permission of these rows, so plain filters may thin them first.
      rank = Kind.FILTER.ordinal() * RANKS_PER_KIND + (kind == Kind.COSTLY_TIE ? 3 : 4);
    }
    return new Test(kind, reads, awaited(reads, isCostly), rank + 5 * distance);
  }

  /**
   * The checker puts the permission that is in an OR or a loop before it. That is then a filter.
   */
  @SuppressWarnings("EnumOrdinal") // The order is the meaning.
  private void deferNarrowing() {
    for (int i = 1; i < conditions.size(); i++) {
      Expr wider = conditions.get(i - 1);
      Expr condition = conditions.get(i);
      if ((condition instanceof Expr.Or || isCopiedLoop(wider, condition))
          && !condition.equals(wider)
          && narrows(condition, wider)) {
        Kind kind = isCostly(condition) ? Kind.COSTLY_FILTER : Kind.FILTER;
        int rank = kind.ordinal() * RANKS_PER_KIND + rank(condition) % RANKS_PER_KIND;
        tests.put(
            condition,
            new Test(kind, reads(condition), waitsFor(condition), Math.max(rank, rank(wider) + 1)));
        narrowing.add(condition);
      }
    }
  }

  /** Whether one condition is another with more operands in its ANDs. */
  private boolean narrows(Expr narrow, Expr wide) {
    if (narrow instanceof Expr.Or(var some) && wide instanceof Expr.Or(var others)) {
      return some.size() == others.size()
          && IntStream.range(0, some.size()).allMatch(i -> narrows(some.get(i), others.get(i)));
    }
    if (narrow instanceof Expr.And(var all) && wide instanceof Expr.And(var kept)) {
      int found = 0;
      for (Expr operand : all) {
        found += found < kept.size() && narrows(operand, kept.get(found)) ? 1 : 0;
      }
      return found == kept.size();
    }
    return narrow.equals(wide)
        || lenient(narrow, edition).equals(wide)
        || isCopiedLoop(wide, narrow);
  }

  /** Only a loop's copy has the same variable. */
  private boolean isCopiedLoop(Expr copy, Expr original) {
    return edition.atLeast(Edition.FOURTH)
        && copy instanceof Expr.Quantified loop
        && Parts.of(original).anyMatch(loop.element()::equals);
  }

  /**
   * A flag as it is tested before a permission under an OR, where its error would count even if the
   * permission gave null. This accepts a value that is no boolean, and leaves that to the OR
   * itself.
   */
  public static Expr lenient(Expr flag, Edition edition) {
    Expr.Property property = flagged(flag);
    if (property == null || !edition.atLeast(Edition.FOURTH)) {
      return flag;
    }
    boolean wanted = true;
    Expr rest = flag;
    while (rest instanceof Expr.Unary(var operator, var operand) && operator == UnaryOperator.NOT) {
      wanted = !wanted;
      rest = operand;
    }
    return rest.equals(property)
        ? new Expr.Unary(
            UnaryOperator.NOT,
            new Expr.Binary(BinaryOperator.EQUAL, property, new Expr.Literal(!wanted)))
        : flag;
  }

  private static boolean isCostlyTie(Kind kind) {
    return kind == Kind.COSTLY_TIE || kind == Kind.COSTLY_STEERED_TIE;
  }

  /**
   * Where only a costly tie can accept a vertex, it would run for a whole label. So a test of a
   * flag goes before it. No caller can steer that, and the work tells how many rows have the flag.
   */
  @SuppressWarnings("EnumOrdinal") // The order is the meaning.
  private void hastenFlags() {
    if (tests.values().stream().anyMatch(test -> isCostlyTie(test.kind))) {
      Set<Expr> excluded = new HashSet<>(joined);
      excluded.addAll(named);
      int rank = Kind.COSTLY_TIE.ordinal() * RANKS_PER_KIND - 1;
      tests.replaceAll((condition, test) ->
          test.kind == Kind.FILTER
                  && isFlag(condition)
                  && Collections.disjoint(test.reads, excluded)
              ? new Test(test.kind, test.reads, Set.of(), rank)
              : test);
    }
  }

  /**
   * Where two variables are each on the way to the other, the one that the caller filters or names
   * is the row. So its filters go after the other's fixed conditions.
   */
  private void deferToFixed() {
    Map<Variable, Integer> lastFixed = new HashMap<>();
    tests.forEach((condition, test) -> {
      if (isSteered(condition) && !isFixed(condition)) {
        chosen.addAll(test.reads);
      } else if (test.kind == Kind.FILTER && test.reads.size() == 1) {
        test.reads.forEach(each -> lastFixed.merge(each, test.rank, Math::max));
      }
    });
    tests.replaceAll((condition, test) -> {
      if (test.kind != Kind.FILTER
          || Collections.disjoint(test.reads, chosen)
          || !namedById(condition).isEmpty()
          || thinsRows(condition)) {
        return test;
      }
      boolean isFixed = isFixed(condition);
      int rank =
          test.waitsFor.stream()
              .filter(each -> !test.reads.contains(each) && !(isFixed && chosen.contains(each)))
              .mapToInt(each -> lastFixed.getOrDefault(each, 0) + 1)
              .reduce(test.rank, Math::max);
      return new Test(test.kind, test.reads, test.waitsFor, rank);
    });
  }

  /**
   * Whether it is a flag on rows that may be many. It goes before their probes, for the reason that
   * it goes before a costly tie, and so before the other filters, which wait for those.
   */
  boolean thinsRows(Expr condition) {
    return edition.atLeast(Edition.THIRD)
        && isFlag(condition)
        && Collections.disjoint(untrustedIn(condition), named);
  }

  /** A costly condition waits for the other branches off its path too, up to any peer. */
  private Set<Variable> awaited(Set<Variable> reads, boolean isCostly) {
    if (ties.isCoarse()) {
      return reads.isEmpty() ? Set.of() : ties.variables();
    }
    Set<Variable> all = new HashSet<>();
    reads.forEach(each -> all.addAll(isCostly ? before(each) : ties.between(each)));
    return all;
  }

  /**
   * Leaves out the near end of another half, such as the depot of some trucks. A plan may have to
   * go through that whole half to come to it.
   */
  private Set<Variable> before(Variable variable) {
    if (!edition.atLeast(Edition.THIRD)) {
      return ties.before(variable);
    }
    return nearer.computeIfAbsent(
        variable,
        _ -> {
          Set<Variable> kept = new HashSet<>(ties.before(variable));
          Set<Expr> own = new HashSet<>(named);
          own.addAll(trusted);
          own.addAll(ties.between(variable));
          own.add(variable);
          Set<Expr> near = Reach.from(own::contains, hops, List.of());
          kept.removeAll(
              Reach.from(each -> !kept.contains(each) && !near.contains(each), hops, List.of()));
          return kept;
        });
  }

  private Kind kind(Expr condition) {
    Set<Variable> reads = untrustedIn(condition);
    boolean isCostly = isCostly(condition);
    boolean joins = reads.size() > 1;
    boolean isSteered =
        !elements.containsAll(reads)
            || Parts.withoutFallbacks(condition)
                .anyMatch(part -> part instanceof Expr.Parameter && !trusted.contains(part));
    if (!isSteered && (joins || readsTrusted(condition))) {
      boolean isKey =
          condition instanceof Expr.Binary(var operator, _, _)
              && (operator == BinaryOperator.EQUAL || operator == BinaryOperator.IN);
      return isCostly ? Kind.COSTLY_TIE : isKey ? Kind.KEY : Kind.TIE;
    }
    if (readsTrusted(condition)
        || (joins && Parts.of(condition).anyMatch(Expr.Subquery.class::isInstance))) {
      return isCostly ? Kind.COSTLY_STEERED_TIE : Kind.STEERED_TIE;
    }
    return isCostly ? Kind.COSTLY_FILTER : Kind.FILTER;
  }

  /** The variables, if any, to which a condition leaves a single id. */
  public static List<Variable> subjectsOfId(Expr condition) {
    return condition instanceof Expr.Binary binary && binary.operator() == BinaryOperator.EQUAL
        ? condition.children().stream().flatMap(side -> subjectOfId(side).stream()).toList()
        : List.of();
  }

  private static List<Variable> subjectOfId(Expr side) {
    return side instanceof Expr.Property(Variable owner, String name) && name.equals(Entities.ID)
        ? List.of(owner)
        : List.of();
  }

  /** Those of them that are not trusted. */
  List<Variable> namedById(Expr condition) {
    return subjectsOfId(condition).stream().filter(each -> !trusted.contains(each)).toList();
  }

  boolean readsTrusted(Expr condition) {
    return Parts.of(condition).anyMatch(this::isTrusted);
  }

  private boolean readsClaim(Expr condition) {
    return Parts.of(condition).anyMatch(part -> part instanceof Expr.Parameter && isTrusted(part));
  }

  private boolean isTrusted(Expr part) {
    return (part instanceof Expr.Parameter || part instanceof Variable) && trusted.contains(part);
  }

  /** The variables of the row that an expression reads, and that are not trusted. */
  private Set<Variable> untrustedIn(Expr expr) {
    Set<Variable> found = Parts.freeVariables(expr);
    found.removeIf(trusted::contains);
    return found;
  }
}

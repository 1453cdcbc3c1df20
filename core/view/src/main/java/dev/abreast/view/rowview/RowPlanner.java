package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.rewrite.Facts;
import dev.abreast.view.rowview.RowCodec.Form;
import dev.abreast.view.rowview.SliceStep.Window;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a query's clauses into steps, in the order written, and cuts them into the three parts. */
final class RowPlanner {
  /** A guess at the length of a list of ids, or of one that is unwound. */
  static final int LISTED_IDS = 8;

  private static final int MOST_SOURCES = 16;
  private static final int MOST_EXPECTED_DRIVERS = 2048;

  /** The operators follow a change to a larger unit, or head, more cheaply. */
  private static final int MOST_EXPECTED_WORK = 128;

  private static final int MOST_ROWS_OF_UNIT = 32;

  final Scope scope;
  final TermCompiler terms;

  private final Facts facts;
  private final RowLimits limits;
  private final double driverDegree;
  private final StringBuilder outline = new StringBuilder();

  /** The steps so far of the block or the part that is being planned. */
  private List<Step> steps = new ArrayList<>();

  /** How many subqueries that lies in. */
  private int depth;

  /** About how many rows those steps give, and the work of the part so far. */
  private double rows = 1;

  private double work;

  private List<Step> headSteps = List.of();
  private int headWidth;
  private final Steps.Input sources = new Steps.Input(false);
  private RowPlan.@Nullable Driver driver;
  private @Nullable Variable driverVariable;

  /** Whether units test anything, and whether that is more than the driver's own properties. */
  private boolean hasTests;

  private boolean hasFurtherTests;

  private List<Step> unitSteps = List.of();
  private int unitWidth;
  private BitSet readByUnits = new BitSet();
  private final Steps.Input inputs = new Steps.Input(true);

  /** The slots of which the tail only counts the values. */
  private final BitSet counted = new BitSet();

  /** The slots by which the tail may be run for some groups alone. */
  private int[] groupKeys = {};

  /** Null once the query is known to have no {@link DriverRanking}. */
  private @Nullable RankingPlanner ranking;

  /** Whether only a narrowed view is likely to stay within the limits. */
  private boolean expectsManyDrivers;

  RowPlanner(
      Scope scope,
      Facts facts,
      RowLimits limits,
      double driverDegree,
      @Nullable RankingPlanner ranking) {
    this.ranking = ranking;
    this.scope = scope;
    this.facts = facts;
    this.limits = limits;
    this.driverDegree = driverDegree;
    terms = new TermCompiler(scope, this::subquery);
  }

  /**
   * Plans a query. It may be called once.
   *
   * @throws HandOver if that is for the operators
   */
  RowPlan plan(Block tree) {
    List<Clause> clauses = new ArrayList<>(tree.clauses());
    Clause.Slice last = takeLastSlice(clauses, tree.order());
    ranking = last == null || last.limit() == null || last.order().isEmpty() ? null : ranking;
    clauses.forEach(this::clause);
    HandOver.unless(scope.sites.size() > 1, "nothing to watch");
    Window window = last == null ? Window.ALL : windowOf(last);
    List<SortKey> order =
        new ArrayList<>(
            last != null && last.order().size() > tree.order().size()
                ? last.order()
                : tree.order());
    tree.columns().stream()
        .map(column -> new SortKey(column, Order.TOTAL))
        .filter(key -> !order.contains(key))
        .forEach(order::add);
    int[] keys = scope.use(order.stream().map(SortKey::variable).toList());
    int[] columns = scope.use(tree.columns());
    var values = IntArrayList.toList(Arrays.stream(keys).distinct());
    Form[] forms = Collections.nCopies(values.size(), Form.IDS).toArray(Form[]::new);
    for (Variable column : tree.columns()) {
      forms[values.indexOf(scope.use(column))] = Form.WHOLE;
    }
    var layout =
        new RowLayout(
            values.size(),
            Arrays.stream(keys).map(values::indexOf).toArray(),
            order.stream().map(SortKey::order).toArray(Order[]::new),
            Arrays.stream(columns).map(values::indexOf).toArray());
    Step end = Step.link(steps, new Steps.Output(values.toIntArray(), forms, false, new int[0]));
    DriverRanking ranked =
        ranking == null || driverVariable == null || terms.isInTail()
            ? null
            : ranking.finish(
                tree, scope.binding(driverVariable), keys[0], order.getFirst().order().descends());
    HandOver.unless(ranked != null || !expectsManyDrivers, "many drivers");
    RowPlan plan = finish(end, layout, window);
    plan.ranking = ranked;
    plan.expectsManyDrivers = expectsManyDrivers;
    return plan;
  }

  /**
   * Takes out the slice that cuts the result, if there is one. Only values may be computed after
   * it, which does no harm to the rows that it would have dropped.
   */
  private static Clause.@Nullable Slice takeLastSlice(List<Clause> clauses, List<SortKey> order) {
    int at = clauses.size() - 1;
    while (at >= 0
        && clauses.get(at) instanceof Clause.Let let
        && Parts.of(List.of(let)).noneMatch(Expr.Subquery.class::isInstance)) {
      at--;
    }
    if (at >= 0 && clauses.get(at) instanceof Clause.Slice slice) {
      int common = Math.min(order.size(), slice.order().size());
      if (order.subList(0, common).equals(slice.order().subList(0, common))) {
        clauses.remove(at);
        return slice;
      }
    }
    return null;
  }

  private RowPlan finish(Step end, RowLayout layout, Window window) {
    boolean hasTail = terms.isInTail();
    Step unit = hasTail ? endUnit() : end;
    BitSet fromHead = hasTail ? readByUnits : scope.read;
    sources.slots = fromHead.get(0, headWidth).stream().toArray();
    Form[] forms = Collections.nCopies(sources.slots.length, Form.HANDLES).toArray(Form[]::new);
    Step head = Step.link(headSteps, new Steps.Output(sources.slots, forms, false, new int[0]));
    String name = driverVariable == null ? null : driverVariable.name();
    var plan =
        new RowPlan(
            new RowPlan.Parts(head, sources, unit, hasTail ? end : null, groupKeys.length == 0),
            driver,
            layout,
            window,
            scope,
            limits,
            name,
            outline.toString());
    terms.uses.forEach((site, uses) -> {
      boolean isOfDriver = driver != null && site.equals(driver.vertices()) && !hasFurtherTests;
      if (uses.mayAbsorb && !uses.areSecret && (!site.isOfSource || isOfDriver)) {
        site.sieve = new VertexSieve(plan, site, uses.all, uses.parameters);
      }
    });
    plan.fileSites(hasTests);
    plan.earlyParameters = terms.earlyParameters;
    return plan;
  }

  /** Has units give all that the tail has turned out to read. */
  private Step endUnit() {
    BitSet whole = scope.read.get(0, unitWidth);
    var carried = terms.carried.values();
    carried.forEach(each -> whole.set(each.slot()));
    BitSet all = counted.get(0, unitWidth);
    all.or(whole);
    readByUnits.or(all);
    inputs.slots = all.stream().toArray();
    Form[] forms =
        all.stream()
            .mapToObj(slot -> whole.get(slot) ? Form.IDS : Form.PRESENCE)
            .toArray(Form[]::new);
    if (!carried.isEmpty()) {
      unitSteps.add(
          new Steps.Let(
              carried.stream().mapToInt(TermCompiler.Carried::slot).toArray(),
              carried.stream().map(TermCompiler.Carried::term).toArray(Term[]::new)));
    }
    return Step.link(unitSteps, new Steps.Output(inputs.slots, forms, true, groupKeys));
  }

  void add(Step step) {
    steps.add(step);
  }

  /** Counts a step that gives about so many rows for each. */
  void expect(double fanOut, String step) {
    work += rows * (1 + fanOut);
    rows *= fanOut;
    outline.append(step).append('\n');
    HandOver.unless(work <= MOST_EXPECTED_WORK, "a large unit");
    HandOver.unless(rows <= (driver == null ? MOST_SOURCES : MOST_ROWS_OF_UNIT), "many rows");
  }

  /** Takes it that only one of so many rows goes on. */
  void narrow(double factor) {
    rows /= factor;
  }

  boolean hasDriver() {
    return driver != null;
  }

  boolean suitsAsDriver(double fanOut) {
    return driver == null && depth == 0 && fanOut >= driverDegree;
  }

  void endHead(double fanOut) {
    // Degrees are skewed, so many views stay within the limit where the typical one doesn't.
    expectsManyDrivers = rows * fanOut > MOST_EXPECTED_DRIVERS;
    HandOver.unless(ranking != null || !expectsManyDrivers, "many drivers");
    headSteps = steps;
    headWidth = scope.width;
    scope.read = new BitSet();
    steps = new ArrayList<>(List.of(sources));
    work = rows;
    rows = 1;
  }

  void setDriver(Variable variable, RowPlan.Driver hop) {
    driverVariable = variable;
    driver = hop;
    outline.append("drive by ").append(variable.name()).append('\n');
  }

  /** Adds a condition of a clause that binds these variables. */
  void test(Expr condition, Set<Variable> found, Barrier barrier) {
    boolean leads = barrier.hidesAny() && barrier.leads(condition);
    Term test = terms.condition(condition, found, leads);
    add(new Steps.Test(test));
    if (driverVariable != null && !terms.isInTail() && depth == 0) {
      boolean isGate =
          found.contains(driverVariable) && TermCompiler.isGate(condition, driverVariable);
      hasTests = true;
      hasFurtherTests |= !isGate;
      if (isGate && ranking != null) {
        ranking.addGate(condition, test);
      }
    }
  }

  private void clause(Clause clause) {
    switch (clause) {
      case Clause.Match match -> {
        HandOver.unless(!terms.isInTail(), "the tail reads the graph");
        new MatchPlanner(this, match).plan();
      }
      case Clause.Filter(_, var conditions, Barrier barrier, _) ->
          conditions.stream()
              .sorted(Comparator.comparingInt(barrier::rank))
              .forEach(each -> test(each, Set.of(), barrier));
      case Clause.Let let -> let(let.bindings());
      case Clause.Unwind(_, Expr list, Variable element, Variable position) -> {
        add(
            new Steps.Unwind(
                terms.compile(list),
                scope.declare(element, null, terms.sitesOf(list)),
                position == null ? Steps.UNUSED : scope.declare(position, null, Set.of())));
        expect(terms.isInTail() ? 1 : LISTED_IDS, "unwind");
      }
      case Clause.Aggregate aggregate -> group(aggregate);
      case Clause.Slice slice -> {
        waitForAll(List.of());
        slice(slice.order(), windowOf(slice));
      }
      case Clause.Apply(_, Block body, boolean isOptional) ->
          apply(List.of(nested(body, true)), body.columns(), isOptional);
      case Clause.Union(_, var branches, var columns) -> union(branches, columns);
    }
  }

  private void let(List<Clause.Binding> bindings) {
    IntArrayList slots = new IntArrayList();
    List<Term> values = new ArrayList<>();
    for (Clause.Binding binding : bindings) {
      Scope.Binding same = binding.value() instanceof Variable other ? scope.binding(other) : null;
      // An optional subquery sets its columns to null, so they need slots of their own.
      if (same != null && depth == 0) {
        scope.bind(binding.variable(), same);
      } else {
        values.add(terms.compile(binding.value()));
        slots.add(
            scope.declare(
                binding.variable(),
                same == null ? null : same.vertex(),
                terms.sitesOf(binding.value())));
        if (ranking != null
            && depth == 0
            && driverVariable != null
            && binding.value() instanceof Expr.Property(Variable owner, String name)
            && scope.binding(owner).slot() == scope.binding(driverVariable).slot()) {
          ranking.addProperty(slots.topInt(), name);
        }
      }
    }
    if (!values.isEmpty()) {
      add(new Steps.Let(slots.toIntArray(), values.toArray(Term[]::new)));
    }
  }

  /**
   * Comes before a step that takes all rows with the same keys. Unless those are of one driver, the
   * tail begins here, or else can no longer be run for single groups.
   */
  private void waitForAll(List<Variable> keys) {
    if (depth > 0 || driverVariable == null) {
      return;
    }
    int own = scope.binding(driverVariable).slot();
    if (terms.isInTail()) {
      groupKeys = new int[0];
    } else if (keys.stream().noneMatch(key -> scope.binding(key).slot() == own)) {
      unitSteps = steps;
      unitWidth = scope.width;
      readByUnits = scope.read;
      terms.beginTail();
      steps = new ArrayList<>(List.of(inputs));
      groupKeys = scope.use(keys);
    }
  }

  private void group(Clause.Aggregate clause) {
    waitForAll(clause.keys());
    IntArrayList read = new IntArrayList();
    List<GroupStep.Total> totals = new ArrayList<>();
    for (Aggregation each : clause.aggregations()) {
      HandOver.unless(!each.kind().isOfPlans(), "a rare aggregate");
      Variable argument = each.argument();
      int position = Steps.UNUSED;
      if (argument != null) {
        boolean isCounted = each.kind() == Aggregation.Kind.COUNT && !each.distinct();
        int slot = isCounted && terms.isInTail() ? scope.keep(argument) : scope.use(argument);
        counted.set(slot, counted.get(slot) || terms.isInTail());
        position = positionIn(read, slot);
      }
      List<SortKey> order =
          switch (each.kind()) {
            case COLLECT -> clause.collectOrder();
            case FIRST -> clause.firstOrder();
            default -> List.of();
          };
      var rowOrder =
          new KeyOrder(
              order.stream().mapToInt(key -> positionIn(read, scope.use(key.variable()))).toArray(),
              order.stream().map(SortKey::order).toArray(Order[]::new));
      boolean keepsValues = argument != null && each.kind() != Aggregation.Kind.COUNT;
      Set<Site> sites = keepsValues ? terms.sitesOf(requireNonNull(argument)) : Set.of();
      int slot = scope.declare(each.result(), null, sites);
      totals.add(new GroupStep.Total(each.kind(), position, each.distinct(), rowOrder, slot));
    }
    wrap(
        new GroupStep(
            steps,
            scope.use(clause.keys()),
            read.toIntArray(),
            totals.toArray(GroupStep.Total[]::new),
            scope.newSlot()));
  }

  private static int positionIn(IntArrayList slots, int slot) {
    if (!slots.contains(slot)) {
      slots.add(slot);
    }
    return slots.indexOf(slot);
  }

  private Window windowOf(Clause.Slice slice) {
    Expr skip = slice.skip();
    Expr limit = slice.limit();
    return new Window(
        skip == null ? null : terms.compile(skip), limit == null ? null : terms.compile(limit));
  }

  private void slice(List<SortKey> order, Window window) {
    int[] keys = scope.use(order.stream().map(SortKey::variable).toList());
    wrap(new SliceStep(steps, keys, scope.order(order), window, scope.newSlot()));
  }

  /** Goes on from a step that runs all those so far by itself. */
  private void wrap(Step step) {
    steps = new ArrayList<>(List.of(step));
  }

  private void apply(List<List<Step>> bodies, List<Variable> columns, boolean isOptional) {
    HandOver.unless(!terms.isInTail(), "the tail reads the graph");
    int[] slots = columns.stream().mapToInt(column -> scope.binding(column).slot()).toArray();
    add(new Steps.Apply(bodies, slots, isOptional, scope.counters++));
  }

  private void union(List<Block> branches, List<Variable> columns) {
    List<List<Step>> bodies = branches.stream().map(branch -> nested(branch, false)).toList();
    Set<Site> sites = new HashSet<>();
    branches.forEach(
        branch -> branch.columns().forEach(column -> sites.addAll(terms.sitesOf(column))));
    int[] slots = columns.stream().mapToInt(column -> scope.declare(column, null, sites)).toArray();
    for (int i = 0; i < branches.size(); i++) {
      Stream<Term> values = branches.get(i).columns().stream().map(terms::compile);
      bodies.get(i).add(new Steps.Let(slots, values.toArray(Term[]::new)));
    }
    apply(bodies, columns, false);
  }

  /** The steps of a block inside the present one, whose rows may go on there. */
  private List<Step> nested(Block body, boolean goOn) {
    List<Step> outer = steps;
    double outerRows = rows;
    steps = new ArrayList<>();
    depth++;
    body.clauses().forEach(this::clause);
    if (!body.order().isEmpty()) {
      slice(body.order(), Window.ALL);
    }
    depth--;
    List<Step> inner = steps;
    steps = outer;
    rows = goOn ? rows : outerRows;
    return inner;
  }

  private Term subquery(Expr.Subquery subquery) {
    List<Step> body = nested(subquery.body(), false);
    return switch (subquery) {
      case Expr.Count _ -> Terms.count(body, scope.counters++, false);
      case Expr.Collect(Block block) ->
          Terms.collect(body, scope.use(block.columns().getFirst()), scope.newSlot());
      case Expr.Exists _ -> {
        // An error in a later row would count too.
        Term count = Terms.count(body, scope.counters++, !facts.canFail(subquery));
        yield frame -> (Long) requireNonNull(count.eval(frame)) > 0;
      }
    };
  }
}

package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.rowview.Scope.Found;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans one match: first the vertices that it names by id, and then always the hop that fans out
 * least. It tests each condition as soon as the match's barrier allows.
 */
final class MatchPlanner {
  private static final int LONGEST_CHAIN = 16;

  private final RowPlanner planner;
  private final Scope scope;
  private final Barrier barrier;
  private final Map<Variable, PatternVertex> nodes = new HashMap<>();
  private final List<Hop> hops;
  private final List<Hop> followed = new ArrayList<>();
  private final List<Expr> conditions;

  /** The variables that the match binds, and those of them that are still to come. */
  private final Set<Variable> own = new HashSet<>();

  private final Set<Variable> pending = new HashSet<>();

  MatchPlanner(RowPlanner planner, Clause.Match match) {
    this.planner = planner;
    scope = planner.scope;
    barrier = match.barrier();
    hops = new ArrayList<>(match.hops());
    conditions = new ArrayList<>(match.conditions());
    conditions.sort(Comparator.<Expr>comparingInt(barrier::rank).thenComparing(Forms::isCostly));
    for (Hop hop : hops) {
      Hop.Length length = hop.length();
      HandOver.unless(!hop.bound() && hop.search() == null, "a search, or a given edge");
      HandOver.unless(length == null || length.max() <= LONGEST_CHAIN, "a long chain");
      // Each type would have a watch at each vertex, where the operators need one for them all.
      HandOver.unless(hop.types().size() <= Edges.FEW_TYPES, "many types");
      own.add(hop.edge());
      hop.types().forEach(type -> scope.types.add(Name.of(type)));
      if (hop.types().isEmpty()) {
        scope.types.add(null);
      }
    }
    for (PatternVertex node : match.nodes()) {
      nodes.put(node.variable(), node);
      if (node.bound()) {
        requireVertex(node);
      } else {
        own.add(node.variable());
      }
    }
    pending.addAll(own);
  }

  void plan() {
    testWhatIsReady();
    while (!pending.isEmpty()) {
      if (!seek()) {
        follow(nextHop());
      }
      testWhatIsReady();
    }
    HandOver.unless(conditions.isEmpty(), "a condition that never comes up");
  }

  private void requireVertex(PatternVertex node) {
    int slot = scope.use(node.variable());
    LabelTest label = labelOf(node, scope.binding(node.variable()).sites());
    planner.add(
        new Steps.Test(frame ->
            frame.slots[slot] instanceof FoundVertex vertex
                && (label == null || label.accepts(frame, vertex))));
  }

  private @Nullable LabelTest labelOf(PatternVertex node, Set<Site> sites) {
    String label = node.label();
    return label == null ? null : scope.labelTest(label, node.isFirstLabel(), sites);
  }

  private void testWhatIsReady() {
    for (Expr condition : List.copyOf(conditions)) {
      if (Collections.disjoint(Parts.freeVariables(condition), pending) && mayTest(condition)) {
        conditions.remove(condition);
        planner.test(condition, own, barrier);
      }
    }
  }

  /** Whether it may see any element, or all that are bound so far are known to be visible. */
  private boolean mayTest(Expr condition) {
    return barrier.rank(condition) == 0
        || (barrier.awaited(pending).isEmpty()
            && conditions.stream()
                .filter(barrier::leads)
                .flatMap(each -> Parts.freeVariables(each).stream())
                .noneMatch(each -> barrier.hides(each) && !pending.contains(each)));
  }

  /** Finds one vertex by its id, if a condition gives any. */
  private boolean seek() {
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Binary(var operator, Expr left, Expr right)
          && ((operator == BinaryOperator.IN && seek(condition, left, right, true))
              || (operator == BinaryOperator.EQUAL
                  && (seek(condition, left, right, false)
                      || seek(condition, right, left, false))))) {
        return conditions.remove(condition);
      }
    }
    return false;
  }

  private boolean seek(Expr condition, Expr side, Expr id, boolean isList) {
    Set<Variable> inputs = Parts.freeVariables(id);
    if (!(side instanceof Expr.Property(Variable variable, String name))
        || !name.equals(Entities.ID)
        || !pending.contains(variable)
        || !nodes.containsKey(variable)
        || nodes.get(variable).label() == null
        || !Collections.disjoint(inputs, pending)
        || (Forms.isCostly(id) && !mayTest(condition))
        || (!inputs.isEmpty() && !mayTest(condition))
        // A hop from what is known finds fewer than a list names, as a rule.
        || (isList && hops.stream().anyMatch(this::canFollow))) {
      return false;
    }
    PatternVertex node = nodes.get(variable);
    boolean isConstant = inputs.isEmpty() && !Forms.isCostly(id);
    boolean isFixed = isConstant || !planner.hasDriver();
    Term term = planner.terms.compile(id);
    Site vertices = scope.newSite(isFixed, 0);
    LabelTest label = requireNonNull(labelOf(node, Set.of(vertices)));
    int slot =
        scope.declare(variable, new Found(vertices, node.label(), null, 0), Set.of(vertices));
    Site ids = scope.newSite(isFixed, Keys.EXISTENCE);
    int memo = isConstant ? scope.newSlot() : Steps.UNUSED;
    planner.add(new SeekStep(label, term, isList, slot, ids, vertices, memo));
    planner.expect(isList ? RowPlanner.LISTED_IDS : 1, "seek " + variable.name());
    return pending.remove(variable);
  }

  private boolean canFollow(Hop hop) {
    return !pending.contains(hop.left()) || !pending.contains(hop.right());
  }

  private Hop nextHop() {
    Set<Variable> awaited = barrier.awaited(pending);
    return hops.stream()
        .filter(this::canFollow)
        .min(
            Comparator.<Hop, Boolean>comparing(
                    hop -> Collections.disjoint(hop.variables(), awaited))
                .thenComparingDouble(hop -> closes(hop) ? 0 : fanOut(hop, isFromLeft(hop))))
        .orElseThrow(() -> new HandOver("a pattern that starts from no id"));
  }

  private boolean closes(Hop hop) {
    return !pending.contains(hop.left()) && !pending.contains(hop.right());
  }

  /** Between two known ends, it starts from the one whose edges are cheaper to watch or to walk. */
  private boolean isFromLeft(Hop hop) {
    if (!closes(hop)) {
      return !pending.contains(hop.left());
    }
    int order = hop.length() == null ? rank(hop.left()) - rank(hop.right()) : 0;
    return order != 0 ? order < 0 : fanOut(hop, true) <= fanOut(hop, false);
  }

  private int rank(Variable end) {
    Found found = scope.binding(end).vertex();
    return found == null ? 2 : found.route() != null ? 0 : found.site().isFixed ? 1 : 2;
  }

  private double fanOut(Hop hop, boolean isFromLeft) {
    Found near = scope.binding(isFromLeft ? hop.left() : hop.right()).vertex();
    double degree =
        scope.statistics.degree(
            near == null ? null : near.label(), hop.types(), Legs.directions(hop, isFromLeft));
    Hop.Length length = hop.length();
    if (length == null) {
      return degree;
    }
    double paths = 0;
    for (int edges = 0; edges <= length.max() - (closes(hop) ? 1 : 0); edges++) {
      paths += Math.pow(degree, edges);
    }
    return paths;
  }

  private void follow(Hop hop) {
    boolean isFromLeft = isFromLeft(hop);
    Variable near = isFromLeft ? hop.left() : hop.right();
    Variable far = isFromLeft ? hop.right() : hop.left();
    double fanOut = closes(hop) && hop.length() == null ? 1 : fanOut(hop, isFromLeft);
    if (!closes(hop) && hop.length() == null && planner.suitsAsDriver(fanOut)) {
      planner.endHead(fanOut);
      drive(hop, isFromLeft, near, far);
    } else {
      boolean closes = closes(hop);
      expand(hop, isFromLeft, near, far);
      planner.expect(fanOut, "hop to " + far.name());
      planner.narrow(closes ? fanOut : 1);
    }
    hops.remove(hop);
    followed.add(hop);
    hop.variables().forEach(pending::remove);
  }

  /** The edges that the match has bound so far, and that a hop could come to again. */
  private int[] rivalsOf(Hop hop) {
    return scope.use(
        followed.stream()
            .filter(other ->
                other.types().isEmpty()
                    || hop.types().isEmpty()
                    || !Collections.disjoint(other.types(), hop.types()))
            .map(Hop::edge)
            .toList());
  }

  private void expand(Hop hop, boolean isFromLeft, Variable near, Variable far) {
    Found from = scope.binding(near).vertex();
    boolean closes = closes(hop);
    boolean isFixed = isFixed(near) && (!closes || isFixed(far));
    Site lists = scope.newSite(isFixed, Keys.EXISTENCE);
    String label = closes ? labelOf(far) : requireNonNull(nodes.get(far)).label();
    List<Relay.AlongEdges> legs = relaysOf(new Legs(hop, isFromLeft), label);
    Route before = from == null || hop.length() != null || legs.size() != 1 ? null : from.route();
    Route route = before == null ? null : before.then(legs.getFirst());
    if (route != null) {
      report(lists, route, List.of(new Relay.Back(route, true)));
    }
    HopStep.Target target = null;
    if (!closes) {
      Site vertices = scope.newSite(isFixed, 0);
      target = targetOf(far, vertices);
      double ways = from == null || route == null ? 0 : from.waysBack() * waysBack(legs);
      boolean isRouted =
          route != null && ways <= scope.statistics.mostWaysBack() && areWorthRunning(legs);
      if (route != null && isRouted && hasOneFirstLabel(target)) {
        report(vertices, route, List.of(new Relay.Back(route, false)));
      }
      scope.declare(
          far, new Found(vertices, label, isRouted ? route : null, ways), Set.of(vertices));
    }
    scope.binding(near).sites().forEach(site -> site.isLoaded = true);
    int farSlot = closes ? scope.use(far) : scope.keep(far);
    var step = new HopStep(hop, isFromLeft, scope.use(near), farSlot, lists, target, rivalsOf(hop));
    scope.declareEdge(hop.edge(), lists, step);
    planner.add(step);
  }

  /** Each unit begins by going from its driver back to the sources. */
  private void drive(Hop hop, boolean isFromLeft, Variable near, Variable far) {
    var legs = new Legs(hop, isFromLeft);
    Site lists = scope.newSite(false, Keys.EXISTENCE);
    report(lists, null, List.of());
    Site vertices = scope.newSite(false, 0);
    HopStep.Target target = targetOf(far, vertices);
    String label = requireNonNull(nodes.get(far)).label();
    List<Relay.AlongEdges> relays = relaysOf(legs, label);
    boolean isRelayed = !relays.isEmpty() && areWorthRunning(relays);
    if (isRelayed && hasOneFirstLabel(target)) {
      report(vertices, null, relays);
    }
    // The relay brings every driver's changes, also of one that a later hop shows to be hidden.
    Set<Variable> later = new HashSet<>(pending);
    hop.variables().forEach(later::remove);
    planner.terms.usesOf(vertices).areSecret |= !barrier.awaited(later).isEmpty();
    Route route = isRelayed && relays.size() == 1 ? Route.from(relays.getFirst()) : null;
    int slot =
        scope.declare(far, new Found(vertices, label, route, waysBack(relays)), Set.of(vertices));
    int source = scope.use(near);
    LabelTest test = target.label();
    planner.add(
        new Steps.Test(frame -> {
          var driver = new FoundVertex(frame, frame.tag, vertices);
          frame.slots[slot] = driver;
          return driver.isThere() && frame.admits(driver);
        }));
    var back = new HopStep(hop, !isFromLeft, slot, source, lists, null, rivalsOf(hop));
    scope.declareEdge(hop.edge(), lists, back);
    planner.add(back);
    if (test != null) {
      planner.add(
          new Steps.Test(
              frame -> test.accepts(frame, (FoundVertex) requireNonNull(frame.slots[slot]))));
    }
    planner.setDriver(far, new RowPlan.Driver(legs, source, vertices));
  }

  private HopStep.Target targetOf(Variable far, Site vertices) {
    boolean wasLoaded = vertices.isLoaded;
    LabelTest label = labelOf(requireNonNull(nodes.get(far)), Set.of(vertices));
    // A hop mostly knows the label of its far ends without reading them.
    vertices.isLoaded = wasLoaded;
    return new HopStep.Target(vertices, label);
  }

  /** A relay of vertices runs for one first label. One for all would run far too often. */
  private static boolean hasOneFirstLabel(HopStep.Target target) {
    LabelTest label = target.label();
    return label != null && label.carriers().isEmpty();
  }

  private static void report(Site site, @Nullable Route route, List<? extends Relay> relays) {
    site.isOfSource = true;
    site.route = route;
    site.relays = relays;
  }

  /** It is empty for edges of any type, which can't be relayed. */
  private static List<Relay.AlongEdges> relaysOf(Legs legs, @Nullable String label) {
    List<Relay.AlongEdges> relays = new ArrayList<>();
    for (int leg = 0; leg < legs.size(); leg++) {
      Name type = legs.type(leg);
      if (type != null) {
        relays.add(
            new Relay.AlongEdges(label == null ? null : Name.of(label), type, legs.direction(leg)));
      }
    }
    return relays;
  }

  private boolean areWorthRunning(List<Relay.AlongEdges> legs) {
    return scope.statistics.areWorthRunning(List.copyOf(legs));
  }

  private double waysBack(List<Relay.AlongEdges> legs) {
    return scope.statistics.waysBack(List.copyOf(legs));
  }

  private @Nullable String labelOf(Variable bound) {
    Found found = scope.binding(bound).vertex();
    return found == null ? null : found.label();
  }

  private boolean isFixed(Variable bound) {
    Found found = scope.binding(bound).vertex();
    return !planner.hasDriver() || (found != null && found.site().isFixed);
  }
}

package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.view.eval.Assignments.Assignment;
import dev.abreast.view.eval.Blanks;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Conditions;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.lookup.HopStep;
import dev.abreast.view.operator.walk.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Plans a hop of variable length: one plain hop after another, with a way out after each that is
 * far enough. Its {@link StepRule}s end a walk as soon as they rule it out.
 */
final class Chain {
  private final Patterns patterns;
  private final Filters filters;
  private final Flow flow;
  private final Move.Follow move;
  private final Hop.Length length;
  private final int stage;

  /** Where each way out leaves the far end's handle, the length and the list of edges. */
  private final int endSlot;

  private final int lengthSlot;
  private final int listSlot;

  private final List<HopStep> steps = new ArrayList<>();

  /** The vertices and the edges so far, as they are walked. */
  private final List<Binding> vertices = new ArrayList<>();

  private final List<Binding.Found> edges = new ArrayList<>();

  /** The rules that no element can fail, which each lookup tests, and those that one can. */
  private final List<StepRule> safe = new ArrayList<>();

  private final List<StepRule> inOrder = new ArrayList<>();

  Chain(Patterns patterns, Filters filters, Flow flow, Move.Follow move, int stage) {
    this.patterns = patterns;
    this.filters = filters;
    this.flow = flow;
    this.move = move;
    this.length = requireNonNull(move.hop().length());
    this.stage = stage;
    endSlot = flow.newSlot();
    lengthSlot = flow.newSlot();
    listSlot = flow.newSlot();
  }

  void plan() {
    boolean isClear = filters.enter(move);
    filters.rulesOf(move.hop()).forEach(this::adopt);
    walk();
    Route route = new Route(null, legs(lengthSlot), lengthSlot, true);
    filters.bind(move.hop().edge(), new Binding.Stored(listSlot, Kind.ANY, route));
    if (hasOneEnd()) {
      filters.leave();
    }
    if (hasOneEnd() || (isClear && !move.closes())) {
      filters.append(null, "", List.of());
    }
    if (!hasOneEnd()) {
      patterns.arrive(move, endSlot);
    }
  }

  /** Whether the last lookup alone finds the far end, and so can read it too. */
  private boolean hasOneEnd() {
    return length.min() == length.max() && length.max() > 0 && !move.closes();
  }

  private void adopt(StepRule rule) {
    if (!flow.draft.mayCopy(flow.draft.within(rule.condition()).count() * length.max())) {
      return;
    }
    Kind kind = rule.ofEdges() ? Kind.EDGE : Kind.VERTEX;
    HopStep trial = HopStep.from(Code.ofSlot(endSlot), flow.draft.edges(move), null);
    flow.bind(rule.loop().element(), new Binding.Found(trial, kind, flow));
    if (!Syntax.isBoolean(rule.loop().test())
        || new Expressions(flow).test(rule.test()).canFail()) {
      if (move.fromLeft() && rule.beginsWithChain()) {
        inOrder.add(rule);
      }
      return;
    }
    safe.add(rule);
    if (rule.beginsWithChain() && rule.endsWithChain()) {
      filters.drop(rule.condition());
    }
    if (!rule.ofEdges()) {
      testEnd(rule, move.near());
      if (move.closes()) {
        testEnd(rule, move.far());
      }
    }
  }

  /** An end that an earlier clause gave may be no vertex. Such a row matches nothing anyway. */
  private void testEnd(StepRule rule, PatternVertex end) {
    filters.imply(rule, flow.binding(end.variable()));
    filters.append(null, "", List.of());
  }

  private void walk() {
    Code vertex = patterns.handle(move.near());
    vertices.add(flow.binding(move.near().variable()));
    Map<Variable, Binding> atStart = flow.bindings();
    List<Step> exits = new ArrayList<>();
    for (int taken = 0; taken <= length.max(); taken++) {
      if (taken > 0) {
        vertex = takeEdge(vertex, taken);
        testInOrder();
      }
      if (taken >= length.min()) {
        List<Step> onward = flow.tails;
        leave(vertex, taken);
        exits.addAll(flow.tails);
        flow.tails = onward;
      }
    }
    flow.tails = exits;
    if (!hasOneEnd()) {
      // A rule may have had a vertex visited again, by a step that the short walks don't pass.
      atStart.forEach(flow::bind);
    }
  }

  /** Appends a lookup, and returns the handle of the vertex that it comes to. */
  private Code takeEdge(Code near, int taken) {
    boolean isLast = taken == length.max();
    boolean closes = isLast && move.closes();
    Code far = closes ? patterns.handle(move.far()) : null;
    HopStep step =
        far != null
            ? HopStep.between(near, flow.draft.edges(move), far)
            : patterns.expand(near, move, isLast && hasOneEnd() ? move.far() : null);
    var edge = new Binding.Found(step, Kind.EDGE, flow);
    var found = new Binding.Found(step, Kind.VERTEX, flow);
    steps.add(step);
    edges.add(edge);
    vertices.add(closes ? flow.binding(move.far().variable()) : found);
    for (StepRule rule : safe) {
      if (rule.ofEdges() || !closes) {
        filters.imply(rule, rule.ofEdges() ? edge : found);
      }
    }
    if (isLast && hasOneEnd()) {
      patterns.place(step);
      filters.bind(move.far().variable(), found);
    } else if (!closes && (!isLast || move.far().label() != null)) {
      step.leadOn();
    }
    boolean repeatsMuch = taken > 1 && move.hop().types().size() > Edges.FEW_TYPES;
    String text =
        (closes ? "close " : "expand ")
            + (repeatsMuch ? "the same" : Patterns.describe(move))
            + ", edge "
            + taken;
    filters.append(step, text, patterns.use(move.hop(), Code.ofSlot(edge.handle())));
    return far != null ? far : Code.ofSlot(found.handle());
  }

  private void testInOrder() {
    if (inOrder.isEmpty()) {
      return;
    }
    Variable path = flow.draft.newVariable();
    var soFar = new Route(vertices.getFirst(), legs(Route.ALWAYS), Route.ALWAYS, true);
    flow.bind(path, new Binding.Stored(listSlot, Kind.ANY, soFar));
    List<Code> tests = new ArrayList<>();
    for (StepRule rule : inOrder) {
      Code test = new Expressions(flow).compile(rule.mayHoldAfter(path)).code();
      // Once the plan can afford no more copies of a body, the loop wants a list that is not there.
      if (!test.reads().get(listSlot)) {
        tests.add(new Code(test.scalar(), test.reads(), false, test.tracked()));
      }
    }
    flow.calculate(
        new Conditions(stage, tests, Conditions.NO_MARK, Conditions.NO_MARK),
        "stop where it is ruled out by "
            + Text.of(inOrder.stream().map(StepRule::condition).toList(), " AND "));
  }

  private void leave(Code vertex, int taken) {
    Long size = (long) taken;
    int[] values =
        (move.fromLeft() ? edges : edges.reversed())
            .stream().mapToInt(Binding.Found::value).toArray();
    Scalar list = frame -> Arrays.stream(values).mapToObj(frame::get).toList();
    flow.assign(
        stage,
        List.of(
            new Assignment(endSlot, vertex),
            new Assignment(lengthSlot, Code.pure(_ -> size)),
            new Assignment(listSlot, Code.pure(list, values))),
        "");
    if (taken < length.max()) {
      flow.calculate(new Blanks(needed -> offeredAfter(taken, needed)), "");
    }
  }

  private BitSet offeredAfter(int taken, BitSet needed) {
    BitSet slots = new BitSet();
    steps.subList(taken, steps.size()).forEach(step -> slots.or(step.offers.among(needed)));
    return slots;
  }

  private List<Route.Leg> legs(int lengthIn) {
    List<Route.Leg> legs = new ArrayList<>();
    for (int i = 0; i < edges.size(); i++) {
      Binding right = vertices.get(move.fromLeft() ? i + 1 : i);
      legs.add(new Route.Leg(edges.get(i), right, lengthIn, i + 1));
    }
    return move.fromLeft() ? legs : legs.reversed();
  }
}

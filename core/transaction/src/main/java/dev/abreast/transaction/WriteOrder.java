package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Sketch;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit from granting itself the right that it needs. It looks for an order in which each
 * written element passes, with its new values, on a graph that has only the changes before it. A
 * new vertex comes with its edges that have passed, and an edge with its new ends.
 *
 * <p>The one exception is a founding, such as that of a team with its first admin. An edge may
 * vouch for itself if the right flows to its new end from the caller, and gives the caller nothing
 * over its other end.
 */
final class WriteOrder {
  private static final String REASON = ", since a commit can't grant itself the right to it";

  /** The id of a vertex that has no properties and no edges, and exists only in a test. */
  private static final String STRANGER = "#stranger";

  private static final int STEPS_PER_CHANGE = 2;

  /** An element that has yet to pass. It has no {@code before} if it is new. */
  private record Pending(Written after, @Nullable Written before, List<Rule> rules) {}

  private final Transaction transaction;
  private final WriteConditions rules;
  private final Map<String, @Nullable Object> claims;
  private final Judge after;

  /** By id. Edges come first, since a row needs its edges more often than they need it. */
  private final Map<Object, Pending> pending = new LinkedHashMap<>();

  /** The edges of the new vertices that have been asked about, by their types. */
  private final Map<VertexId, Map<String, List<Written>>> edgesOfNew = new HashMap<>();

  /** Those of them that have passed. */
  private final Map<VertexId, List<Written>> passedEdges = new HashMap<>();

  private final Map<VertexId, Boolean> created = new HashMap<>();

  /** The graph that the commit began on, and the one that it leaves. */
  private final Sketch first;

  private final Sketch last;

  /** The graph with every change that is not pending. */
  private final Sketch passed;

  /** {@code elements} are as the commit leaves them, each with its rules that are circular. */
  WriteOrder(
      Transaction transaction,
      WriteConditions rules,
      Map<String, @Nullable Object> claims,
      Map<Entity, List<Rule>> elements) {
    this.transaction = transaction;
    this.rules = rules;
    this.claims = claims;
    after = new Judge(transaction, claims);
    first = transaction.data.withoutChanges(transaction.data::sketch);
    last = transaction.data.sketch();
    passed = transaction.data.sketch();
    elements.forEach(this::takeBack);
  }

  private void takeBack(Entity element, List<Rule> rules) {
    transaction.budget.take(2L * HeapBytes.TRACKED);
    Written later = Written.of(element, after.reader);
    Written earlier =
        transaction
            .readEarlier(before ->
                Optional.ofNullable(find(element, before.reader))
                    .map(stored -> Written.of(stored, before.reader)))
            .orElse(null);
    pending.put(idOf(element), new Pending(later, earlier, rules));
    if (earlier != null) {
      apply(passed, earlier.replacing(later.otherLabels()));
    } else if (element instanceof Edge edge) {
      unlink(passed, edge.id());
    } else {
      apply(passed, new Change.Delete(((Vertex) element).id()));
    }
  }

  /** Throws {@code forbidden} unless there is such an order. */
  void require() {
    for (int left = -1; left != pending.size(); ) {
      left = pending.size();
      List.copyOf(pending.keySet()).forEach(this::admitIfAble);
    }
    if (!pending.isEmpty()) {
      throw pending.values().iterator().next().rules.getFirst().refusal(REASON);
    }
  }

  private void admitIfAble(Object id) {
    Pending next = pending.get(id);
    if (next == null || !(passes(next, passed) || passes(next, first) || founds(next))) {
      return;
    }
    pending.remove(id);
    if (next.after.element() instanceof Edge edge) {
      Stream.of(edge.from().id(), edge.to().id())
          .flatMap(end -> Stream.ofNullable(passedEdges.get(end)))
          .forEach(known -> known.add(next.after));
      if (!isPendingNew(edge.from().id()) && !isPendingNew(edge.to().id())) {
        apply(passed, next.after.replacing(List.of()));
      }
      // Until an end has passed, each test of one of its edges has to copy the others.
      Stream.of(edge.from().id(), edge.to().id())
          .filter(this::isPendingNew)
          .forEach(this::admitIfAble);
    } else if (next.before != null) {
      apply(passed, next.after.replacing(next.before.otherLabels()));
    } else {
      show(passed, (Vertex) next.after.element());
    }
  }

  /** Whether it passes by itself. A right that the commit gives up counts in the first graph. */
  private boolean passes(Pending next, Sketch base) {
    Sketch graph = base.read(transaction.data::sketch);
    List<Vertex> own = newVerticesOf(next);
    own.stream().filter(vertex -> !has(graph, vertex.id())).forEach(vertex -> show(graph, vertex));
    return next.rules.stream()
        .allMatch(rule ->
            holds(
                    own.isEmpty() ? rule.condition : rule.grounded,
                    next.after,
                    graph,
                    stepFrom(own, rule))
                && keepsItsReason(next, rule, graph));
  }

  /**
   * A pattern that finds the written element reads its old values, and reads the new ones once the
   * commit is made. One alternative of an OR or the like may not stand in for another across that
   * change.
   */
  private boolean keepsItsReason(Pending next, Rule rule, Sketch graph) {
    Written before = next.before;
    if (before == null
        || (before.otherLabels().equals(next.after.otherLabels())
            && before.differencesFrom(next.after).noneMatch(rule.patterns::reads))) {
      return true;
    }
    Predicate<Program> heldBefore = each -> holds(each, next.after, graph, null);
    Predicate<Program> holdsAfter = each -> after.holds(each, next.after.element());
    return rule.choices().stream()
        .allMatch(alternatives ->
            alternatives.stream().anyMatch(heldBefore.and(holdsAfter))
                || alternatives.stream().noneMatch(heldBefore)
                || alternatives.stream().noneMatch(holdsAfter));
  }

  private boolean founds(Pending next) {
    if (next.before != null) {
      return false;
    }
    if (next.after.element() instanceof Edge edge) {
      return founds(next, edge.to(), edge.from()) || founds(next, edge.from(), edge.to());
    }
    // An admin may be a vertex of its own, whose team has yet to pass too.
    Vertex vertex = (Vertex) next.after.element();
    Sketch graph = passed.read(transaction.data::sketch);
    show(graph, vertex);
    passedEdgesOf(vertex).forEach(each -> linkToBlank(graph, each));
    return next.rules.stream()
        .allMatch(rule -> holds(rule.grounded, next.after, graph, stepFrom(List.of(vertex), rule)));
  }

  /**
   * Whether an edge passes together with the other edges of a new end, over which alone it rules.
   */
  private boolean founds(Pending next, Vertex root, Vertex other) {
    if (!isCreated(root.id())) {
      return false;
    }
    Edge edge = (Edge) next.after.element();
    Rule rule = next.rules.getFirst();
    var signs = new CallerSigns(rule, claims, after);
    // A claim that both ends have, such as a tenant's, singles out neither.
    Set<String> onRoot = signs.claimsOn(root);
    boolean isSingledOut = !signs.claimsOn(other).containsAll(onRoot);
    boolean namesOther = signs.name(other);
    if (isSingledOut && !namesOther && signs.name(root)) {
      return false;
    }
    Sketch graph = passed.read(transaction.data::sketch);
    newVerticesOf(next).stream()
        .filter(vertex -> isPendingNew(vertex.id()))
        .forEach(vertex -> show(graph, vertex));
    linkToBlank(graph, next.after);
    edgesByType(root)
        .forEach((type, edges) -> {
          if (!type.equals(edge.type())) {
            edges.forEach(each -> linkToBlank(graph, each));
          }
        });
    Step step = stepFrom(List.of(root), rule);
    if (!holds(rule.grounded, next.after, graph, step)) {
      return false;
    }
    if (namesOther && !isSingledOut) {
      return true;
    }
    if (!isCreated(other.id()) && gains(other, rule, graph)) {
      return false;
    }
    // The right comes from beyond the root if the root's own claims are not enough for it.
    var fewer = signs.only(isSingledOut ? onRoot : Set.of());
    if (!holds(rule.grounded, next.after, graph, step, fewer)) {
      return true;
    }
    return !isSingledOut
        && (rules.all().noneMatch(each -> new CallerSigns(each, claims, after).areOn(root))
            || holdsForStranger(next, root, other, graph, step));
  }

  /** Whether a new edge makes a stored vertex the caller's, or the rows or edges that follow it. */
  private boolean gains(Vertex stored, Rule ofEdge, Sketch graph) {
    List<String> labels = after.labelsOf(stored);
    List<Rule> owning =
        rules.owning.stream().filter(rule -> rule.patterns.follows(ofEdge.name)).toList();
    Stream<Rule.Tail> tails =
        Stream.concat(
            owning.stream().flatMap(rule -> rule.tails().stream()),
            ofEdge.tails().stream().filter(tail -> tail.shape().readsId()));
    return Stream.concat(
            owning.stream().filter(rule -> labels.contains(rule.name)).map(rule -> rule.condition),
            tails.filter(tail -> tail.mayStartAt(labels)).map(Rule.Tail::condition))
        .anyMatch(each -> !holdsFor(each, stored, passed) && holdsFor(each, stored, graph));
  }

  private boolean holdsFor(Program condition, Vertex stored, Sketch graph) {
    return read(
        graph,
        null,
        claims,
        judge -> judge.holds(condition, requireNonNull(judge.find(stored.id()))));
  }

  /** The right is about the root alone if any vertex would do in place of the other end. */
  private boolean holdsForStranger(
      Pending next, Vertex root, Vertex other, Sketch graph, Step step) {
    Edge edge = (Edge) next.after.element();
    var stranger = new Vertex(0, new VertexId(other.id().label(), STRANGER));
    apply(graph, new Change.Delete(stranger.id()));
    apply(
        graph,
        new Written(stranger, Map.of(), after.reader.otherLabels(other)).replacing(List.of()));
    Edge like =
        edge.to().equals(root)
            ? new Edge(edge.handle(), stranger, edge.type(), root, edge.key())
            : new Edge(edge.handle(), root, edge.type(), stranger, edge.key());
    var written = new Written(like, next.after.properties(), List.of());
    unlink(graph, edge.id());
    apply(graph, written.replacing(List.of()));
    return holds(next.rules.getFirst().grounded, written, graph, step);
  }

  /** Nothing that stands for the caller leads to what is pending, unless the test is about it. */
  private Step stepFrom(List<Vertex> own, Rule rule) {
    var signs = new CallerSigns(rule, claims, after);
    return new Step(
        this::isPendingNew,
        vertex ->
            own.stream().anyMatch(each -> each.id().equals(vertex.id()))
                || (isCreated(vertex.id())
                    && !last.read(() -> signs.areOn(requireNonNull(after.find(vertex.id()))))));
  }

  /** Tests an element with its new values. A pattern that finds it reads the graph's. */
  private boolean holds(Program condition, Written written, Sketch graph, @Nullable Step step) {
    return holds(condition, written, graph, step, claims);
  }

  private boolean holds(
      Program condition,
      Written written,
      Sketch graph,
      @Nullable Step step,
      Map<String, @Nullable Object> caller) {
    return read(
        graph,
        step,
        caller,
        judge -> {
          Entity proposed = find(written.element(), judge.reader);
          if (proposed instanceof Vertex found) {
            proposed = new Vertex(found.handle(), found.id());
          } else if (written.element() instanceof Edge edge) {
            Vertex from = judge.find(edge.from().id());
            Vertex to = judge.find(edge.to().id());
            long handle = proposed instanceof Edge found ? found.handle() : edge.handle();
            proposed =
                from == null || to == null
                    ? null
                    : new Edge(handle, from, edge.type(), to, edge.key());
          }
          if (proposed == null) {
            return false;
          }
          judge.reader.propose(new Written(proposed, written.properties(), written.otherLabels()));
          return judge.holds(condition, proposed);
        });
  }

  private boolean read(
      Sketch graph,
      @Nullable Step step,
      Map<String, @Nullable Object> caller,
      Function<Judge, Boolean> reads) {
    return graph.read(() -> reads.apply(new Judge(transaction.lend(step), caller)));
  }

  /** Puts a new vertex into a graph, with each edge that has passed and whose far end is there. */
  private void show(Sketch graph, Vertex vertex) {
    apply(graph, Written.of(vertex, after.reader).replacing(List.of()));
    passedEdgesOf(vertex).stream()
        .filter(each ->
            each.element() instanceof Edge edge
                && has(graph, edge.from().id())
                && has(graph, edge.to().id()))
        .forEach(each -> apply(graph, each.replacing(List.of())));
  }

  /** An end that has yet to pass may be gone through, but has no values to vouch with. */
  private void linkToBlank(Sketch graph, Written link) {
    Edge edge = (Edge) link.element();
    for (VertexId end : List.of(edge.from().id(), edge.to().id())) {
      if (!has(graph, end)) {
        apply(graph, new Change.Put(end, Update.NONE));
      }
    }
    apply(graph, link.replacing(List.of()));
  }

  private List<Vertex> newVerticesOf(Pending next) {
    Stream<Vertex> vertices =
        next.after.element() instanceof Edge edge
            ? Stream.of(edge.from(), edge.to())
            : Stream.of((Vertex) next.after.element());
    return vertices.filter(vertex -> isCreated(vertex.id())).distinct().toList();
  }

  private List<Written> passedEdgesOf(Vertex vertex) {
    return passedEdges.computeIfAbsent(
        vertex.id(),
        _ ->
            edgesByType(vertex).values().stream()
                .flatMap(List::stream)
                .filter(each -> !pending.containsKey(idOf(each.element())))
                .collect(Collectors.toCollection(ArrayList::new)));
  }

  private Map<String, List<Written>> edgesByType(Vertex vertex) {
    return edgesOfNew.computeIfAbsent(
        vertex.id(),
        _ -> {
          Map<String, List<Written>> byType = new LinkedHashMap<>();
          after
              .edgesOf(vertex, null)
              .forEach(edge ->
                  byType
                      .computeIfAbsent(edge.type(), _ -> new ArrayList<>())
                      .add(Written.of(edge, after.reader)));
          return byType;
        });
  }

  private boolean isPendingNew(Object id) {
    Pending known = pending.get(id);
    return known != null && known.before == null;
  }

  private boolean isCreated(VertexId id) {
    return !STRANGER.equals(id.id()) && created.computeIfAbsent(id, _ -> !has(first, id));
  }

  private boolean has(Sketch graph, VertexId id) {
    return graph.read(() -> transaction.data.find(id) != null);
  }

  private void unlink(Sketch graph, EdgeId id) {
    apply(graph, new Change.Unlink(new EdgePattern(id.from(), id.type(), id.to(), id.key())));
  }

  private void apply(Sketch graph, Change change) {
    transaction.budget.charge(STEPS_PER_CHANGE);
    graph.apply(change);
  }

  private static Object idOf(Entity element) {
    return element instanceof Edge edge ? edge.id() : ((Vertex) element).id();
  }

  private static @Nullable Entity find(Entity element, Reader reader) {
    if (element instanceof Edge edge) {
      return reader.find(edge.id());
    }
    VertexId id = ((Vertex) element).id();
    return reader.find(id.label(), id.id());
  }
}

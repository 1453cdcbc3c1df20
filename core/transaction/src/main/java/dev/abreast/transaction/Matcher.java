package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the matches of a pattern for one row, depth first. It binds variables in that row. */
final class Matcher {
  static final List<@Nullable String> ANY_TYPE = Collections.singletonList(null);

  /** To meet so few edges costs less than to list more than so many. */
  private static final int FEW_EDGES = 4;

  private static final int MANY_EDGES = 6;

  private final Run run;
  private final Reader reader;
  private final List<Move> moves;
  private final Row row;

  /** Null in a probe, which only asks whether there may be a match. */
  private final @Nullable List<Row> found;

  private final int stage;
  private final List<Edge> used = new ArrayList<>();

  /**
   * The least error of the conditions so far. It counts only if none of the others rejects the row.
   */
  private @Nullable QueryError pending;

  /** How many more edges a probe may list. */
  private int edgesLeft;

  /** Whether it has the one match that was asked for. A probe that gives up says so too. */
  private boolean isDone;

  private boolean wantsOne;
  private @Nullable Quota quota;

  private Matcher(Run run, List<Move> moves, int stage, Row row, @Nullable List<Row> found) {
    this.run = run;
    this.reader = run.reader;
    this.moves = moves;
    this.stage = stage;
    this.row = row;
    this.found = found;
  }

  static void addMatches(Run run, Clause.Match match, Row row, List<Row> found, boolean wantsOne) {
    var matcher = new Matcher(run, run.program.movesOf(match), match.stage(), row, found);
    matcher.wantsOne = wantsOne;
    matcher.match(match);
  }

  static void fill(Run run, Clause.Match match, Row row, Quota quota) {
    var matcher = new Matcher(run, run.program.movesOf(match), match.stage(), row, quota.found);
    matcher.quota = quota;
    matcher.match(match);
  }

  private void match(Clause.Match match) {
    run.budget.tick(1L + match.nodes().size());
    for (PatternVertex node : match.nodes()) {
      if (node.bound()
          && !(row.get(node.variable()) instanceof Vertex vertex
              && fits(node, vertex, run.reader)
              && !run.reader.isDeleted(vertex))) {
        return;
      }
    }
    from(0);
  }

  private static boolean fits(PatternVertex node, Vertex vertex, Reader reader) {
    return node.label() == null || reader.hasLabel(vertex, node.label());
  }

  private void from(int index) {
    if (isDone) {
      return;
    }
    QueryError before = pending;
    int next = index;
    boolean isAccepted = true;
    for (; isAccepted && next < moves.size() && moves.get(next) instanceof Move.Test test; next++) {
      isAccepted = accepts(test);
    }
    if (isAccepted && next < moves.size()) {
      move(next);
    } else if (isAccepted && found == null) {
      isDone = true;
    } else if (isAccepted && found != null) {
      run.note(pending);
      found.add(row.copy(run.budget));
      isDone = wantsOne;
    }
    pending = before;
  }

  private boolean accepts(Move.Test test) {
    try {
      return Logic.accepts(run.expressions.test(test.condition(), row));
    } catch (QueryError error) {
      pending = error.atStage(stage).least(pending);
      run.hasDoubtfulRow |= test.rejectsOnFailure() && test.leavesDoubt();
      return !test.rejectsOnFailure();
    }
  }

  private void move(int index) {
    switch (moves.get(index)) {
      case Move.Scan(var node) -> bindEach(node, reader.vertices(node.label()), index);
      case Move.Seek seek -> bindEach(seek.node(), seek(seek, null), index);
      case Move.Walk walk -> bindAlong(walk, index);
      case Move.Expand expand when expand.hop().search() != null -> search(expand, index);
      case Move.Expand expand -> walk(index, expand, start(expand), 0);
      case Move.Test _ -> from(index);
      case Move.Probe probe -> {
        run.budget.tick(1L + probe.moves().size());
        var ahead = new Matcher(run, probe.moves(), stage, row, null);
        ahead.edgesLeft = probe.edges();
        ahead.from(0);
        if (ahead.isDone) {
          from(index + 1);
        }
      }
    }
  }

  private Vertex start(Move.Expand expand) {
    return (Vertex) requireNonNull(row.get(expand.near()));
  }

  private void bindEach(PatternVertex node, Collection<Vertex> vertices, int index) {
    for (Vertex vertex : vertices) {
      row.set(node.variable(), vertex);
      from(index + 1);
    }
  }

  /** As a seek does, it leaves the conditions to be tested later. */
  private void bindAlong(Move.Walk walk, int index) {
    if (walk.usually() != null && !reader.has(walk.index())) {
      bindEach(walk.node(), seek(walk.usually(), walk.index()), index);
      return;
    }
    String label = walk.index().label();
    Span span;
    try {
      span = Spans.of(walk, run.expressions, row);
    } catch (QueryError _) {
      bindEach(walk.node(), reader.vertices(label), index);
      return;
    }
    if (span == null) {
      return;
    }
    bindEach(walk.node(), reader.carrying(label), index);
    Quota own = walk.stops() ? quota : null;
    if (own != null) {
      own.restart();
    }
    Supplier<List<Vertex>> rest = reader.walk(span);
    for (boolean goesOn = !isDone; goesOn; ) {
      List<Vertex> tied = rest.get();
      bindEach(walk.node(), tied, index);
      goesOn = !(tied.isEmpty() || isDone || (own != null && own.isMet()));
    }
  }

  /** Every vertex for which the seek's condition holds or fails. The condition is tested later. */
  private Collection<Vertex> seek(Move.Seek seek, Data.@Nullable Index finer) {
    String label = seek.index().label();
    List<?> keys = seek.isById() || reader.has(seek.index()) ? keys(seek) : null;
    if (keys == null) {
      return reader.vertices(label);
    }
    Set<Vertex> vertices = new TreeSet<>(Reader::compare);
    for (Object key : keys) {
      if (seek.isById()) {
        reader.lookUp(label, key, vertices);
      } else if (key != null) {
        reader.lookUp(seek.index(), key, finer, vertices);
      }
    }
    if (!seek.isById()) {
      vertices.addAll(reader.carrying(label));
    }
    return vertices;
  }

  /** Null if the condition would fail for every vertex. */
  private @Nullable List<?> keys(Move.Seek seek) {
    try {
      Object key = run.expressions.weighed(seek.key(), row);
      if (key == null) {
        return List.of();
      }
      return seek.isList() ? Lists.orNull(key) : List.of(key);
    } catch (QueryError _) {
      return null;
    }
  }

  private void search(Move.Expand expand, int index) {
    PatternVertex far = expand.far();
    QueryError before = pending;
    PathSearch.Visitor visitor =
        (end, edges, error) -> {
          pending = error == null ? before : error.atStage(stage).least(before);
          row.set(expand.hop().edge(), edges).set(far.variable(), end);
          from(index + 1);
          return !isDone;
        };
    Vertex goal = expand.closes() ? (Vertex) row.get(far.variable()) : null;
    new PathSearch(run, expand, row, wantsOne && !run.program.isTested(expand.hop()), visitor)
        .find(start(expand), goal, end -> fits(far, end, reader));
  }

  /** Ends the hop at this vertex if it may, and goes on by one more edge if it may. */
  private void walk(int index, Move.Expand expand, Vertex at, int edges) {
    Hop hop = expand.hop();
    Hop.Length length = hop.length();
    if (edges >= (length == null ? 1 : length.min())) {
      arrive(index, expand, at, edges);
    }
    int most = length == null ? 1 : length.max();
    if (edges == most || isDone) {
      return;
    }
    Vertex goal =
        expand.closes() && edges == most - 1 ? (Vertex) row.get(expand.far().variable()) : null;
    boolean isEither = hop.direction() == Hop.Direction.EITHER;
    boolean isForwards = expand.isForwards();
    for (String type : hop.types().isEmpty() ? ANY_TYPE : hop.types()) {
      if (isEither || isForwards) {
        for (Edge edge :
            goal == null ? edges(expand, at, type, true) : reader.edgesBetween(at, type, goal)) {
          cross(index, expand, edge, edge.to(), edges);
        }
      }
      if (isEither || !isForwards) {
        for (Edge edge :
            goal == null ? edges(expand, at, type, false) : reader.edgesBetween(goal, type, at)) {
          if (!isEither || !edge.from().equals(at)) {
            cross(index, expand, edge, edge.from(), edges);
          }
        }
      }
    }
  }

  private List<Edge> edges(Move.Expand expand, Vertex at, @Nullable String type, boolean outgoing) {
    if (found != null) {
      List<Edge> meeting = meeting(expand.back(), at, type, outgoing);
      return meeting != null ? meeting : reader.edges(at, type, outgoing);
    }
    List<Edge> few = reader.fewEdges(at, type, outgoing, edgesLeft);
    if (few == null) {
      isDone = true;
      return List.of();
    }
    edgesLeft -= few.size();
    return few;
  }

  /**
   * Those of a vertex's many edges that meet the few of another hop, in their usual order. Null if
   * there is no such hop.
   */
  private @Nullable List<Edge> meeting(
      Move.@Nullable Expand back, Vertex at, @Nullable String type, boolean outgoing) {
    if (back == null || !reader.hasMoreEdges(at, type, outgoing, MANY_EDGES)) {
      return null;
    }
    String backType = back.hop().types().isEmpty() ? null : back.hop().types().getFirst();
    if (reader.hasMoreEdges(start(back), backType, back.isForwards(), FEW_EDGES)) {
      return null;
    }
    List<Edge> meeting = new ArrayList<>();
    reader.edges(start(back), backType, back.isForwards()).stream()
        .map(edge -> back.isForwards() ? edge.to() : edge.from())
        .distinct()
        .forEach(far ->
            meeting.addAll(
                outgoing
                    ? reader.edgesBetween(at, type, far)
                    : reader.edgesBetween(far, type, at)));
    return meeting;
  }

  private void cross(int index, Move.Expand expand, Edge edge, Vertex to, int edges) {
    run.budget.tick(used.size() / 2);
    if (!used.contains(edge)) {
      used.add(edge);
      walk(index, expand, to, edges + 1);
      used.removeLast();
    }
  }

  private void arrive(int index, Move.Expand expand, Vertex at, int edges) {
    Hop hop = expand.hop();
    if (expand.closes()
        ? !at.equals(row.get(expand.far().variable()))
        : !fits(expand.far(), at, reader)) {
      return;
    }
    Object value;
    if (hop.length() == null) {
      value = used.getLast();
    } else {
      List<Edge> chain = used.subList(used.size() - edges, used.size());
      run.budget.take(HeapBytes.OBJECT + (long) HeapBytes.REFERENCE * edges);
      value = List.copyOf(expand.startsLeft() ? chain : chain.reversed());
    }
    if (!hop.bound() || value.equals(row.get(hop.edge()))) {
      row.set(hop.edge(), value).set(expand.far().variable(), at);
      from(index + 1);
    }
  }
}

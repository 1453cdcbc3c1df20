package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Entities;
import dev.abreast.view.rewrite.Halves;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a query so that the views which come to one vertex share what follows from it. Only what
 * reduces is shared, since a view has to copy every row of its parts.
 *
 * <ul>
 *   <li>Where each view comes to one vertex, as through a check of its user's permission, all the
 *       rest of the query is shared.
 *   <li>Otherwise the first aggregation is done for each vertex, and each view adds those up, or
 *       takes them as they are.
 *   <li>A query that only ranks does so for each vertex, and each view merges those rankings.
 *   <li>Failing those, the subqueries that read nothing but the vertex are shared, if they reduce.
 *       So are those that read nothing of the row.
 * </ul>
 */
public final class KeyedSplit {
  /** A head that is expected to give no more rows than this is taken to give one. */
  private static final double ONE_ROW = 1.2;

  /** A query with more parts than this is not looked at. */
  private static final int MOST_EXPRESSIONS = 512;

  /** A ranking with more values in its conditions, or with a bound, is taken to be a user's own. */
  private static final int FEW_PARAMETERS = 2;

  /** Slots for the variables that this makes up, which are apart from all others. */
  private static final int FIRST_SLOT = -(1 << 20);

  private final Block query;
  private final CutVertices.Cut cut;
  private final Statistics statistics;

  /** The head's variables, which the part can't read. */
  private final Set<Variable> own;

  private int madeUp;

  private KeyedSplit(Block query, CutVertices.Cut cut, Statistics statistics) {
    this.statistics = statistics;
    this.query = query;
    this.cut = cut;
    own = Syntax.variables(Syntax.within(cut.head()));
    own.remove(cut.vertex());
  }

  /** The split, or null where sharing is unlikely to pay. */
  public static @Nullable Sharing of(Block query, Statistics statistics) {
    if (Syntax.within(query).count() > MOST_EXPRESSIONS) {
      return null;
    }
    for (CutVertices.Cut cut : CutVertices.of(query, statistics)) {
      var split = new KeyedSplit(query, cut, statistics);
      List<Supplier<@Nullable Sharing>> ways =
          cut.vertex() == null
              ? List.of(split::ofSubqueries)
              : cut.isCommon()
                  ? List.of(
                      split::ofAllTheRest,
                      split::ofAggregation,
                      split::ofRanking,
                      split::ofSubqueries)
                  : List.of(split::ofAggregation);
      for (Supplier<@Nullable Sharing> way : ways) {
        Sharing sharing = way.get();
        if (sharing != null && !Plans.readsClock(sharing.part()) && !hasWindow(sharing.part())) {
          return sharing;
        }
      }
    }
    return null;
  }

  /** Bounds on both sides, as of a map's viewport, are as a rule each view's own. */
  private static boolean hasWindow(Block part) {
    List<Expr> bounded = bounded(Syntax.within(part));
    return Set.copyOf(bounded).size() < bounded.size();
  }

  private static List<Expr> bounded(Stream<Expr> exprs) {
    return exprs
        .flatMap(each ->
            each instanceof Expr.Binary(var operator, var left, Expr.Parameter _)
                    && Syntax.isOrder(operator)
                ? Stream.of(left)
                : Stream.of())
        .toList();
  }

  private @Nullable Sharing ofAllTheRest() {
    var rest = new Block(List.of(), List.of(), query.columns(), query.order());
    Set<Variable> columns = Syntax.variables(Syntax.within(rest));
    if (cut.rows() > ONE_ROW
        || cut.endsOnItsOwn()
        || cut.tail().stream().noneMatch(KeyedSplit::reduces)
        || readsOwn(Syntax.within(cut.tail()))
        || !Collections.disjoint(columns, own)) {
      return null;
    }
    // A total of no rows is a row too, which the part of a null vertex gives.
    List<Clause> head = cut.head();
    if (cut.tail().stream()
        .anyMatch(each -> each instanceof Clause.Aggregate total && total.keys().isEmpty())) {
      head =
          List.of(
              new Clause.Apply(
                  0, new Block(List.of(), head, List.of(cut.vertex()), List.of()), true));
    }
    return new Sharing(
        head,
        cut.vertex(),
        Sharing.partOf(cut.tail(), List.copyOf(columns)),
        rest,
        Map.of(),
        List.of());
  }

  private @Nullable Sharing ofRanking() {
    List<Clause> shared = new ArrayList<>(cut.tail());
    if (!(shared.removeLast() instanceof Clause.Slice ranking)
        || !(ranking.limit() instanceof Expr.Parameter(int limit))) {
      return null;
    }
    var rest = new Block(List.of(), List.of(ranking), query.columns(), query.order());
    Set<Variable> columns = Syntax.variables(Syntax.within(rest));
    BitSet parameters = Syntax.parameters(Syntax.within(shared));
    if ((cut.rows() > CutVertices.FEW_ROWS && statistics.tuning.sharedEdges() > 0)
        || shared.stream().anyMatch(KeyedSplit::needsAllRows)
        || readsOwn(Syntax.within(shared))
        || !Collections.disjoint(columns, own)
        || parameters.get(limit)
        || parameters.cardinality() > FEW_PARAMETERS
        || !bounded(Syntax.within(shared)).isEmpty()) {
      return null;
    }
    shared.add(new Clause.Slice(ranking.stage(), ranking.order(), null, ranking.limit()));
    return new Sharing(
        cut.head(),
        cut.vertex(),
        Sharing.partOf(shared, List.copyOf(columns)),
        rest,
        Map.of(),
        null,
        ranking);
  }

  private @Nullable Sharing ofSubqueries() {
    List<Clause> tail = cut.tail();
    List<Clause> shared = new ArrayList<>();
    List<Variable> columns = new ArrayList<>();
    for (Clause clause : tail) {
      if (clause instanceof Clause.Let let && shared.isEmpty()) {
        let.bindings().forEach(each -> columns.add(each.variable()));
      } else if (clause instanceof Clause.Apply(_, Block body, _)
          && body.imports().equals(Stream.ofNullable(cut.vertex()).toList())
          && body.clauses().stream().anyMatch(KeyedSplit::reduces)) {
        columns.addAll(body.columns());
      } else {
        break;
      }
      shared.add(clause);
    }
    var rest =
        new Block(
            List.of(), tail.subList(shared.size(), tail.size()), query.columns(), query.order());
    return columns.isEmpty() || ranksManyRows()
        ? null
        : new Sharing(
            cut.head(), cut.vertex(), Sharing.partOf(shared, columns), rest, Map.of(), null);
  }

  /** A ranking can drop no row ahead of a part, so the view would keep them all. */
  private boolean ranksManyRows() {
    double rows = 1;
    for (Clause clause : cut.head()) {
      rows = needsAllRows(clause) ? 1 : rows;
      rows *=
          clause instanceof Clause.Match match
              ? MoveOrder.of(match, new Draft(statistics)).rows()
              : 1;
    }
    return rows > Starts.RANKED_ROWS
        && cut.tail().stream().anyMatch(each -> each instanceof Clause.Slice && reduces(each));
  }

  private static boolean needsAllRows(Clause clause) {
    return clause instanceof Clause.Aggregate || clause instanceof Clause.Slice;
  }

  private static boolean reduces(Clause clause) {
    return clause instanceof Clause.Aggregate
        || (clause instanceof Clause.Slice slice && slice.limit() != null);
  }

  private @Nullable Sharing ofAggregation() {
    List<Clause> tail = cut.tail();
    int end = 0;
    while (end < tail.size() && !needsAllRows(tail.get(end))) {
      end++;
    }
    if (end == tail.size()
        || !(tail.get(end) instanceof Clause.Aggregate total)
        || total.aggregations().isEmpty()) {
      return null;
    }
    List<Clause> shared = new ArrayList<>(tail.subList(0, end));
    List<Clause> rest = new ArrayList<>();
    List<Clause.Binding> later = List.of();
    if (shared.getLast() instanceof Clause.Let let) {
      later = ownBindings(let);
      List<Clause.Binding> kept = new ArrayList<>(let.bindings());
      kept.removeAll(later);
      shared.set(end - 1, new Clause.Let(let.stage(), kept));
      rest.add(new Clause.Let(let.stage(), later));
    }
    Set<Variable> unshared = new HashSet<>(own);
    later.forEach(each -> unshared.add(each.variable()));
    // Even for one view: a write to such a property would otherwise redo every row of the total.
    boolean pays = cut.isCommon() || later.stream().anyMatch(KeyedSplit::readsProperty);
    List<Variable> columns = new ArrayList<>(total.keys());
    columns.removeIf(key -> unshared.contains(key) || key.equals(cut.vertex()));
    // With the vertex as a key, a part that matches nothing has no row.
    List<Variable> keys = Stream.concat(Stream.of(cut.vertex()), columns.stream()).toList();
    Halves halves =
        Halves.of(total.aggregations(), each -> new Variable(FIRST_SLOT - madeUp++, Text.of(each)));
    if (halves == null) {
      shared.add(
          new Clause.Aggregate(
              total.stage(),
              keys,
              total.aggregations(),
              without(total.collectOrder(), unshared),
              without(total.firstOrder(), unshared)));
      total.aggregations().forEach(each -> columns.add(each.result()));
      return !cut.isCommon() || Syntax.within(shared).anyMatch(unshared::contains)
          ? null
          : ofWholeGroups(later, shared, columns);
    }
    columns.addAll(halves.results());
    shared.add(new Clause.Aggregate(total.stage(), keys, halves.partial(), List.of()));
    rest.add(new Clause.Aggregate(total.stage(), total.keys(), halves.whole(), List.of()));
    rest.addAll(tail.subList(end + 1, tail.size()));
    return !pays || Syntax.within(shared).anyMatch(unshared::contains)
        ? null
        : new Sharing(
            cut.head(),
            cut.vertex(),
            Sharing.partOf(shared, columns),
            new Block(List.of(), rest, query.columns(), query.order()),
            Map.of(),
            null);
  }

  /**
   * Aggregates that can't be added up are right as the parts give them, for as long as each group
   * has one row of the head, as it has while the vertices' names differ.
   */
  private @Nullable Sharing ofWholeGroups(
      List<Clause.Binding> ownValues, List<Clause> shared, List<Variable> columns) {
    var total = (Clause.Aggregate) cut.tail().get(shared.size() - 1);
    List<Variable> apart = total.keys().stream().filter(key -> !columns.contains(key)).toList();
    List<Clause> head = new ArrayList<>(cut.head());
    head.add(new Clause.Let(total.stage(), ownValues));
    if (apart.isEmpty() || Syntax.within(head).anyMatch(Expr.Timestamp.class::isInstance)) {
      return null;
    }
    List<Clause> after = new ArrayList<>(cut.tail().subList(shared.size(), cut.tail().size()));
    // What is made of a list, such as a median, is far smaller than the list.
    if (!after.isEmpty() && after.getFirst() instanceof Clause.Let(int stage, var bindings)) {
      Set<Variable> given = Set.copyOf(columns);
      var isOfPart =
          bindings.stream()
              .collect(
                  Collectors.partitioningBy(each ->
                      given.containsAll(Parts.freeVariables(each.value()))
                          && Syntax.within(each.value()).anyMatch(part -> isList(part, total))
                          && Syntax.within(each.value())
                              .noneMatch(Expr.Timestamp.class::isInstance)));
      List<Clause.Binding> moved = requireNonNull(isOfPart.get(true));
      shared.add(new Clause.Let(stage, moved));
      moved.forEach(each -> columns.add(each.variable()));
      after.set(0, new Clause.Let(stage, requireNonNull(isOfPart.get(false))));
    }
    var rest = new Block(List.of(), after, query.columns(), query.order());
    columns.retainAll(Syntax.variables(Syntax.within(rest)));
    return columns.isEmpty()
        ? null
        : new Sharing(head, cut.vertex(), Sharing.partOf(shared, columns), rest, Map.of(), apart);
  }

  private static boolean isList(Expr value, Clause.Aggregate total) {
    return total.aggregations().stream()
        .anyMatch(each -> each.kind() == Aggregation.Kind.COLLECT && each.result().equals(value));
  }

  private static List<SortKey> without(List<SortKey> order, Set<Variable> some) {
    return order.stream().filter(key -> !some.contains(key.variable())).toList();
  }

  /** The bindings that each view can compute from its own row, with no error. */
  private List<Clause.Binding> ownBindings(Clause.Let let) {
    Set<Variable> entities = new HashSet<>(Set.of(requireNonNull(cut.vertex())));
    for (Clause clause : cut.head()) {
      entities.addAll(
          clause instanceof Clause.Match match ? CutVertices.entitiesOf(match) : Set.of());
    }
    return let.bindings().stream()
        .filter(each -> isOwn(each.value()) && CutVertices.isSafe(each.value(), entities))
        .toList();
  }

  private static boolean readsProperty(Clause.Binding binding) {
    return Syntax.within(binding.value())
        .anyMatch(
            each -> each instanceof Expr.Property(_, String name) && !name.equals(Entities.ID));
  }

  /** Whether each view can compute it from its own row. */
  private boolean isOwn(Expr value) {
    return Syntax.variables(Syntax.within(value)).stream()
        .allMatch(each -> own.contains(each) || each.equals(cut.vertex()));
  }

  private boolean readsOwn(Stream<Expr> exprs) {
    return exprs.anyMatch(own::contains);
  }
}

package dev.abreast.oracle;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a query from scratch, one whole clause after another, in the order written. */
public final class NaiveEvaluator {
  private final Handles graph;
  private final Values values;

  private NaiveEvaluator(NaiveGraph data, List<@Nullable Object> arguments) {
    graph = new Handles(data);
    values = new Values(graph, arguments, this::run);
  }

  /**
   * The member's rows, or its {@code query_failed} or {@code too_many_rows}.
   *
   * @throws AbreastException if the query is refused
   */
  public static MemberResult evaluate(Member member, NaiveGraph graph) {
    return evaluate(member, graph, Limits.ROWS_IN_MEMBER);
  }

  /** The same, with another limit on the rows returned. */
  public static MemberResult evaluate(Member member, NaiveGraph graph, int rowLimit) {
    return evaluate(Cypher.parse(member), member, graph, rowLimit);
  }

  private static MemberResult evaluate(Query query, Member member, NaiveGraph graph, int rowLimit) {
    NaiveEvaluator evaluator = new NaiveEvaluator(graph, query.arguments(member.params()));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try {
      for (List<@Nullable Object> row : evaluator.run(query.shape(), Row.EMPTY)) {
        rows.add(Lists.map(row, value -> Entities.export(value, evaluator.graph)));
      }
    } catch (QueryError e) {
      return query.hasSearchedForm()
          ? evaluate(Cypher.parseSearched(member), member, graph, rowLimit)
          : e.failure();
    }
    return rows.size() > rowLimit
        ? QueryError.tooManyRows(rowLimit)
        : new Rows(query.columns(), rows);
  }

  /** The columns of each row of a block, in its order. */
  private List<List<@Nullable Object>> run(Block block, Row outer) {
    Row imports = Row.EMPTY.with(block.imports(), outer.get(block.imports()));
    List<Row> rows = List.of(imports);
    for (Clause clause : block.clauses()) {
      Errors errors = new Errors(clause.stage());
      rows = apply(clause, rows, imports, errors);
      errors.throwLeast();
    }
    return rows.stream()
        .sorted(Row.by(block.order()))
        .map(row -> row.get(block.columns()))
        .toList();
  }

  private List<Row> apply(Clause clause, List<Row> rows, Row imports, Errors errors) {
    return switch (clause) {
      case Clause.Match match ->
          each(
              each(rows, row -> new Matcher(match, graph).matches(row)),
              row -> search(match, 0, row, null, errors));
      case Clause.Filter filter ->
          filter(rows, filter.conditions(), filter.barrier().permissions(), null, errors);
      case Clause.Let let -> each(rows, row -> List.of(let(let, row, errors)));
      case Clause.Unwind unwind -> each(rows, row -> unwind(unwind, row, errors));
      case Clause.Aggregate aggregate -> Grouping.aggregate(aggregate, rows, imports, errors);
      case Clause.Slice slice ->
          rows.stream()
              .sorted(Row.by(slice.order()))
              .skip(count(slice.skip(), 0))
              .limit(count(slice.limit(), Long.MAX_VALUE))
              .toList();
      case Clause.Apply apply -> each(rows, row -> call(apply, row, errors));
      case Clause.Union union ->
          each(union.branches(), branch -> extend(imports, branch, union.columns(), errors));
    };
  }

  private static <T> List<Row> each(List<T> inputs, Function<T, List<Row>> step) {
    List<Row> output = new ArrayList<>();
    inputs.forEach(input -> output.addAll(step.apply(input)));
    return output;
  }

  /** Extends a match by the chains of its searches from one hop on, and tests its conditions. */
  private List<Row> search(
      Clause.Match match, int index, Row row, @Nullable QueryError pending, Errors errors) {
    if (index == match.hops().size()) {
      return filter(
          List.of(row), match.conditions(), match.barrier().permissions(), pending, errors);
    }
    Hop hop = match.hops().get(index);
    if (hop.search() == null) {
      return search(match, index + 1, row, pending, errors);
    }
    if (isRejected(match, row)) {
      return List.of();
    }
    return each(
        new BestChains(hop, row, graph, values).list(),
        chain ->
            search(
                match,
                index + 1,
                row.with(hop.edge(), chain.edges()),
                chain.error() == null ? pending : chain.error().least(pending),
                errors));
  }

  /** Whether a property of one end rules a match out, which spares most pairs their search. */
  private boolean isRejected(Clause.Match match, Row row) {
    return match.conditions().stream()
        .anyMatch(each ->
            each instanceof Expr.Binary(var operator, Expr.Property(Variable owner, _), Parameter _)
                && operator == BinaryOperator.EQUAL
                && row.has(owner)
                && row.get(owner) instanceof VertexHandle
                && !Logic.accepts(values.of(each, row)));
  }

  /** {@code pending} counts as the error of one more condition. */
  private List<Row> filter(
      List<Row> rows,
      List<Expr> conditions,
      List<Expr> permissions,
      @Nullable QueryError pending,
      Errors errors) {
    List<Row> kept = new ArrayList<>();
    for (Row row : rows) {
      boolean rejected = false;
      List<QueryError> failures = new ArrayList<>(pending == null ? List.of() : List.of(pending));
      for (Expr condition : conditions) {
        try {
          rejected = rejected || !Logic.accepts(values.of(condition, row));
        } catch (QueryError e) {
          rejected = permissions.contains(condition);
          failures.add(e);
        }
      }
      if (!rejected) {
        failures.forEach(errors::add);
        kept.add(row);
      }
    }
    return kept;
  }

  private Row let(Clause.Let let, Row row, Errors errors) {
    Row result = row;
    for (Binding binding : let.bindings()) {
      result = result.with(binding.variable(), valueOrNull(binding.value(), row, errors));
    }
    return result;
  }

  private List<Row> unwind(Clause.Unwind unwind, Row row, Errors errors) {
    List<?> elements = Lists.unwind(valueOrNull(unwind.list(), row, errors));
    Variable position = unwind.position();
    return IntStream.range(0, elements.size())
        .mapToObj(i ->
            (position == null ? row : row.with(position, (long) i))
                .with(unwind.element(), elements.get(i)))
        .toList();
  }

  private @Nullable Object valueOrNull(Expr expr, Row row, Errors errors) {
    return errors.<@Nullable Object>attempt(() -> values.of(expr, row));
  }

  private List<Row> call(Clause.Apply apply, Row row, Errors errors) {
    List<Variable> columns = apply.body().columns();
    List<Row> rows = extend(row, apply.body(), columns, errors);
    if (rows.isEmpty() && apply.optional()) {
      return List.of(row.with(columns, Lists.map(columns, _ -> null)));
    }
    return rows;
  }

  private List<Row> extend(Row row, Block body, List<Variable> columns, Errors errors) {
    List<List<@Nullable Object>> found = errors.attempt(() -> run(body, row));
    return found == null ? List.of() : found.stream().map(more -> row.with(columns, more)).toList();
  }

  private long count(@Nullable Expr count, long ifAbsent) {
    return count == null ? ifAbsent : (Long) Objects.requireNonNull(values.of(count, Row.EMPTY));
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiled {@link Move.Values}, one for each group of an index, and the tuples that they make. */
final class Tuples {
  private final List<Move.Values> fields;
  private final List<@Nullable Term> terms = new ArrayList<>();

  Tuples(List<Move.Values> fields, Function<Expr, @Nullable Term> compiler) {
    this.fields = fields;
    fields.forEach(each -> terms.add(each.value() == null ? null : compiler.apply(each.value())));
  }

  /**
   * The values that one field may have for a row. A policy's value that fails gives none.
   *
   * @throws QueryError if a filter's value fails
   */
  List<?> valuesOf(int field, Run run, Row row) {
    Term term = terms.get(field);
    if (term == null) {
      return Collections.singletonList(null);
    }
    try {
      Object value = run.weighed(term, row);
      List<?> all =
          fields.get(field).isList() ? Lists.orNull(value) : Collections.singletonList(value);
      return all == null ? List.of() : all.stream().filter(Spans::mayBeFound).toList();
    } catch (QueryError error) {
      if (fields.get(field).isOfPolicy()) {
        return List.of();
      }
      throw error;
    }
  }

  /** The same for each field. */
  List<List<?>> values(Run run, Row row) {
    List<List<?>> all = new ArrayList<>();
    for (int field = 0; field < fields.size(); field++) {
      all.add(valuesOf(field, run, row));
    }
    return all;
  }

  /** Gives each way to take one value for each field. The taker must pay for each. */
  static void forEach(List<List<?>> values, Consumer<List<@Nullable Object>> taker) {
    if (values.stream().noneMatch(List::isEmpty)) {
      extend(new ArrayList<>(), values, taker);
    }
  }

  private static void extend(
      List<@Nullable Object> start, List<List<?>> values, Consumer<List<@Nullable Object>> taker) {
    if (start.size() == values.size()) {
      taker.accept(start);
      return;
    }
    for (Object value : values.get(start.size())) {
      List<@Nullable Object> longer = new ArrayList<>(start);
      longer.add(value);
      extend(longer, values, taker);
    }
  }
}

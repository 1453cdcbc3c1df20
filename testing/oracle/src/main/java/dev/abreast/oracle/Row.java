package dev.abreast.oracle;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.model.BrokenInvariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of some variables. Immutable. Reading one that is not bound is a bug in the tree. */
final class Row {
  static final Row EMPTY = new Row(null, null, null);

  private final @Nullable Row rest;
  private final @Nullable Variable variable;
  private final @Nullable Object value;

  private Row(@Nullable Row rest, @Nullable Variable variable, @Nullable Object value) {
    this.rest = rest;
    this.variable = variable;
    this.value = value;
  }

  Row with(Variable name, @Nullable Object newValue) {
    return new Row(this, name, newValue);
  }

  Row with(List<Variable> names, List<@Nullable Object> values) {
    Row row = this;
    for (int i = 0; i < names.size(); i++) {
      row = row.with(names.get(i), values.get(i));
    }
    return row;
  }

  boolean has(Variable name) {
    return find(name) != null;
  }

  @Nullable Object get(Variable name) {
    Row found = find(name);
    if (found == null) {
      throw new BrokenInvariant(name + " is not bound");
    }
    return found.value;
  }

  List<@Nullable Object> get(List<Variable> names) {
    List<@Nullable Object> values = new ArrayList<>();
    names.forEach(name -> values.add(get(name)));
    return values;
  }

  static Comparator<Row> by(List<SortKey> keys) {
    return (a, b) -> {
      for (SortKey key : keys) {
        int order = key.order().compare(a.get(key.variable()), b.get(key.variable()));
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  private @Nullable Row find(Variable name) {
    for (Row row = this; row != null; row = row.rest) {
      if (row.variable != null && row.variable.slot() == name.slot()) {
        return row;
      }
    }
    return null;
  }
}

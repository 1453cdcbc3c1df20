package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.KeyField;
import dev.abreast.cypher.ast.PolicyShape;
import dev.abreast.cypher.ast.PolicyShape.Alternative;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.lookup.KeyPrefix;
import dev.abreast.view.operator.lookup.SeekStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the ways in which a vertex may be visible, for the lookup that finds it. */
final class KeyPrefixes {
  private final String label;
  private final Move.@Nullable Seek seek;
  private final Expressions expressions;

  /** The lookup is a seek, or else a scan. */
  KeyPrefixes(String label, Move.@Nullable Seek seek, Expressions expressions) {
    this.label = label;
    this.seek = seek;
    this.expressions = expressions;
  }

  /** A seek by elements takes the odd lists under a source of their own, which needs no prefix. */
  List<KeyPrefix> of(List<Alternative> ways) {
    String own = ownField();
    boolean isByOwnKey = ways.stream().anyMatch(way -> isSought(own, way.keys().get(own)));
    return ways.stream()
        .filter(way ->
            !(isByOwnKey
                && KeyField.isOfElements(own)
                && way.keys().get(own) instanceof PolicyShape.Key(var value, _)
                && value == null))
        .map(this::compile)
        .toList();
  }

  private KeyPrefix compile(Alternative way) {
    List<KeyPrefix.Key> keys = new ArrayList<>();
    way.keys()
        .forEach((field, key) ->
            keys.add(new KeyPrefix.Key(Field.ofKey(label, field), values(field, key))));
    List<Code> gates = way.gates().stream().map(expressions::test).toList();
    return new KeyPrefix(Name.of(label), gates, keys, way.isExact());
  }

  private @Nullable Code values(String field, PolicyShape.Key key) {
    Expr value = key.value();
    if (value == null) {
      List<?> none = Collections.singletonList(KeyField.isOfElements(field) ? Terms.ODD : null);
      return Code.pure(_ -> none);
    }
    return isSought(field, key)
        ? null
        : SeekStep.keysToSeek(expressions.compile(value).code(), key.isList());
  }

  private boolean isSought(String field, PolicyShape.@Nullable Key key) {
    return key != null
        && field.equals(ownField())
        && requireNonNull(seek).value().equals(key.value())
        && seek.anyOf() == key.isList();
  }

  /** The {@link KeyField} that the lookup goes by, or an empty name. */
  private String ownField() {
    if (seek == null) {
      return "";
    }
    return switch (seek.terms()) {
      case VALUE -> seek.property();
      case ELEMENTS -> KeyField.ofElements(seek.property());
      default -> "";
    };
  }
}

package dev.abreast.view.plan;

import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The code that a pattern implies, over the graph's own numbers for vertices and edges. */
final class Handles {
  private Handles() {}

  static Code isPresent(Code handle) {
    return Code.over(frame -> handle.scalar().eval(frame) != null, handle);
  }

  static Code areSame(Code first, Code second) {
    return Code.over(
        frame ->
            first.scalar().eval(frame) instanceof Number handle
                && handle.equals(second.scalar().eval(frame)),
        first,
        second);
  }

  /** Whether a handle is not {@code others}, which is one handle or a list of them. */
  static Code isNotAmong(Code handle, Code others) {
    Scalar one = handle.scalar();
    Scalar rest = others.scalar();
    return Code.over(
        frame -> {
          Object taken = rest.eval(frame);
          return !(taken instanceof Number) && taken instanceof List<?> list
              ? !list.contains(one.eval(frame))
              : !Objects.equals(taken, one.eval(frame));
        },
        handle,
        others);
  }

  /** A list with the value of a slot added at its end, or at its start. */
  static Code extended(Code list, int slot, boolean atEnd) {
    return Code.over(
        frame -> {
          List<?> shorter = (List<?>) Objects.requireNonNull(list.scalar().eval(frame));
          List<@Nullable Object> longer = new ArrayList<>(shorter.size() + 1);
          longer.addAll(shorter);
          longer.add(atEnd ? shorter.size() : 0, frame.get(slot));
          return longer;
        },
        list,
        Code.ofSlot(slot));
  }

  /** The handles of an edge's distinct ends; none if the value is no edge. */
  static Code endsOf(Code value) {
    return Code.over(
        frame ->
            value.scalar().eval(frame) instanceof EdgeRef edge
                ? Stream.of(edge.fromVertex(), edge.toVertex()).distinct().toList()
                : null,
        value);
  }
}

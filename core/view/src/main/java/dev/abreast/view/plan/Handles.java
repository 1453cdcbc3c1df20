package dev.abreast.view.plan;

import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Routine;
import dev.abreast.view.eval.Routines;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.eval.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The code that a pattern implies, over the graph's own numbers for vertices and edges. */
final class Handles {
  private Handles() {}

  static Code isPresent(Code handle) {
    return Code.over(Routines.unary(UnaryOperator.IS_NOT_NULL, handle.scalar()), handle);
  }

  static Code areSame(Code first, Code second) {
    Routine test =
        frame -> {
          int one = Scalar.slotOf(first.scalar(), frame);
          byte tag = frame.tag(one);
          long bits = frame.bits(one);
          boolean isHandle = tag == Tag.HANDLE || tag == Tag.INTEGER;
          return Routines.result(
              frame, isHandle && holds(frame, Scalar.slotOf(second.scalar(), frame), tag, bits));
        };
    return Code.over(test, first, second);
  }

  /** Whether a handle is not {@code others}, which is one handle or a list of them. */
  static Code isNotAmong(Code handle, Code others) {
    Routine test =
        frame -> {
          int one = Scalar.slotOf(handle.scalar(), frame);
          byte tag = frame.tag(one);
          long bits = frame.bits(one);
          int rest = Scalar.slotOf(others.scalar(), frame);
          boolean isTaken =
              (frame.tag(rest) == Tag.OBJECT && frame.object(rest) instanceof List<?> list)
                  ? list.contains(Registers.box(tag, bits))
                  : holds(frame, rest, tag, bits);
          return Routines.result(frame, !isTaken);
        };
    return Code.over(test, handle, others);
  }

  private static boolean holds(Frame frame, int slot, byte tag, long bits) {
    return frame.tag(slot) == tag && frame.bits(slot) == bits;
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

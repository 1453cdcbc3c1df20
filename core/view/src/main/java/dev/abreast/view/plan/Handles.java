package dev.abreast.view.plan;

import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Routine;
import dev.abreast.view.eval.Routines;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.eval.Tag;
import java.util.stream.Stream;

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

  static Code differ(Code first, Code second) {
    Code same = areSame(first, second);
    Routine test = frame -> Routines.result(frame, !Scalar.accepts(same.scalar(), frame));
    return Code.over(test, same);
  }

  private static boolean holds(Frame frame, int slot, byte tag, long bits) {
    return frame.tag(slot) == tag && frame.bits(slot) == bits;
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

  /** The handle of the vertex that an edge comes from, or else of the one that it goes to. */
  static Code endOf(Code value, boolean isFrom) {
    return Code.over(
        frame ->
            value.scalar().eval(frame) instanceof EdgeRef edge
                ? (isFrom ? edge.fromVertex() : edge.toVertex())
                : null,
        value);
  }

  /** That of its other end, given the handle of one. */
  static Code otherEnd(Code value, Code end) {
    return Code.over(
        frame ->
            value.scalar().eval(frame) instanceof EdgeRef edge
                    && end.scalar().eval(frame) instanceof Integer one
                ? (one == edge.fromVertex() ? edge.toVertex() : edge.fromVertex())
                : null,
        value,
        end);
  }
}

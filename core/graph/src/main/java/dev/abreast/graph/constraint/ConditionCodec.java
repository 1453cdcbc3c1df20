package dev.abreast.graph.constraint;

import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Condition;
import dev.abreast.model.Condition.Side;
import dev.abreast.model.DeclaredType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored format of a {@link Condition}: a number for its kind, and then its fields in order.
 */
@SuppressWarnings("EnumOrdinal") // The order of the sides is part of the format.
final class ConditionCodec {
  private static final int CONSTANT = 0;
  private static final int PROPERTY = 1;
  private static final int HAS_LABEL = 2;
  private static final int HAS_TYPE = 3;
  private static final int OPERATION = 4;

  private ConditionCodec() {}

  static void write(Condition condition, Bytes out) {
    switch (condition) {
      case Condition.Constant(var value) -> writeValue(value, out.writeByte(CONSTANT));
      case Condition.Property(Side side, String name) ->
          ConstraintCodec.write(name, out.writeByte(PROPERTY).writeByte(side.ordinal()));
      case Condition.HasLabel(Side side, String label) ->
          ConstraintCodec.write(label, out.writeByte(HAS_LABEL).writeByte(side.ordinal()));
      case Condition.HasType(var value, var type) -> {
        write(value, out.writeByte(HAS_TYPE));
        ConstraintCodec.write(type.toString(), out);
      }
      case Condition.Operation(var operator, var operands) -> {
        ConstraintCodec.write(operator.name(), out.writeByte(OPERATION))
            .writeVarint(operands.size());
        operands.forEach(operand -> write(operand, out));
      }
    }
  }

  static Condition read(Bytes in) {
    return switch (in.readByte()) {
      case CONSTANT -> new Condition.Constant(readValue(in));
      case PROPERTY -> new Condition.Property(Side.values()[in.readByte()], in.readString());
      case HAS_LABEL -> new Condition.HasLabel(Side.values()[in.readByte()], in.readString());
      case HAS_TYPE -> new Condition.HasType(read(in), DeclaredType.parse(in.readString()));
      case OPERATION ->
          new Condition.Operation(
              Condition.Operator.valueOf(in.readString()),
              Stream.generate(() -> read(in)).limit(in.readVarint()).toList());
      default -> throw new BrokenInvariant("a condition is of an unknown kind");
    };
  }

  /** As {@link Values} has them, except that a list starts with its number of elements. */
  private static void writeValue(@Nullable Object value, Bytes out) {
    switch (value) {
      case null -> out.writeByte(Values.NULL);
      case Boolean truth -> out.writeByte(truth ? Values.TRUE : Values.FALSE);
      case Long integer -> Values.writeInteger(integer, out.writeByte(Values.INTEGER));
      case Double real -> Values.writeDouble(real, out.writeByte(Values.DOUBLE));
      case String text -> ConstraintCodec.write(text, out.writeByte(Values.STRING));
      case List<?> list -> writeList(list, out.writeByte(Values.LIST));
      default ->
          writeList(
              Objects.requireNonNull(CompoundType.of(value)).parts(value),
              out.writeByte(Values.COMPOUND));
    }
  }

  private static void writeList(List<?> list, Bytes out) {
    out.writeVarint(list.size());
    list.forEach(element -> writeValue(element, out));
  }

  private static @Nullable Object readValue(Bytes in) {
    int tag = in.readByte();
    return switch (tag) {
      case Values.NULL -> null;
      case Values.LIST -> readList(in);
      case Values.COMPOUND -> CompoundType.fromParts(readList(in));
      default -> Values.read(tag, in);
    };
  }

  private static List<Object> readList(Bytes in) {
    return Stream.generate(() -> Objects.requireNonNull(readValue(in)))
        .limit(in.readVarint())
        .toList();
  }
}

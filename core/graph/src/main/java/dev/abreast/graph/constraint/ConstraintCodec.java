package dev.abreast.graph.constraint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Constraint;
import dev.abreast.model.Constraint.FewEdges;
import dev.abreast.model.Constraint.Required;
import dev.abreast.model.Constraint.Typed;
import dev.abreast.model.Constraint.Unique;
import dev.abreast.model.DeclaredType;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Constraints as the log and checkpoints hold them, from feature level 8. No Cypher enters this
 * stored format. A demand is a number for its kind, and then its fields in order.
 */
public final class ConstraintCodec {
  private static final int UNIQUE = 0;
  private static final int REQUIRED = 1;
  private static final int TYPED = 2;
  private static final int FEW_EDGES = 3;

  /** From feature level 12. */
  private static final int CHECK = 4;

  private ConstraintCodec() {}

  public static void write(Constraint constraint, Bytes out) {
    write(constraint.subject(), out.writeByte(constraint.isOfEdges() ? 1 : 0));
    switch (constraint.demand()) {
      case Unique(var properties, boolean isKey) -> {
        out.writeByte(UNIQUE).writeVarint(properties.size());
        properties.forEach(name -> write(name, out));
        out.writeByte(isKey ? 1 : 0);
      }
      case Constraint.Check check -> ConditionCodec.write(check.condition(), out.writeByte(CHECK));
      case Required(String property) -> write(property, out.writeByte(REQUIRED));
      case Typed(String property, DeclaredType type) ->
          write(type.toString(), write(property, out.writeByte(TYPED)));
      case FewEdges(String type, boolean isOutgoing, int most) ->
          write(type, out.writeByte(FEW_EDGES)).writeByte(isOutgoing ? 1 : 0).writeVarint(most);
    }
  }

  static Bytes write(String text, Bytes out) {
    return out.writeSized(text.getBytes(UTF_8));
  }

  public static Constraint read(Bytes in) {
    return new Constraint(in.readByte() != 0, in.readString(), readDemand(in));
  }

  private static Constraint.Demand readDemand(Bytes in) {
    return switch (in.readByte()) {
      case UNIQUE ->
          new Unique(
              Stream.generate(in::readString).limit(in.readVarint()).toList(), in.readByte() != 0);
      case CHECK -> new Constraint.Check(ConditionCodec.read(in));
      case REQUIRED -> new Required(in.readString());
      case TYPED -> new Typed(in.readString(), DeclaredType.parse(in.readString()));
      case FEW_EDGES -> new FewEdges(in.readString(), in.readByte() != 0, in.readVarint());
      default -> throw new BrokenInvariant("a constraint is of an unknown kind");
    };
  }

  public static byte[] encodeAll(SortedMap<String, Constraint> byName) {
    Bytes out = new Bytes();
    byName.forEach((name, constraint) -> write(constraint, write(name, out)));
    return out.toArray();
  }

  public static SortedMap<String, Constraint> decodeAll(byte[] bytes) {
    SortedMap<String, Constraint> byName = new TreeMap<>();
    for (Bytes in = new Bytes(0).wrap(bytes); in.hasMore(); ) {
      byName.put(in.readString(), read(in));
    }
    return byName;
  }
}

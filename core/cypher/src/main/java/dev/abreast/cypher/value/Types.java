package dev.abreast.cypher.value;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The kinds of value that an expression may have, or that a function takes, besides null. */
public record Types(int mask) {
  public static final Types NULL = of();
  public static final Types BOOLEAN = of(ValueType.BOOLEAN);
  public static final Types INTEGER = of(ValueType.INTEGER);
  public static final Types FLOAT = of(ValueType.FLOAT);
  public static final Types STRING = of(ValueType.STRING);
  public static final Types LIST = of(ValueType.LIST);
  public static final Types MAP = of(ValueType.MAP);
  public static final Types VERTEX = of(ValueType.VERTEX);
  public static final Types EDGE = of(ValueType.EDGE);
  public static final Types PATH = of(ValueType.PATH);
  public static final Types NUMBER = INTEGER.or(FLOAT);
  public static final Types SCALAR = NUMBER.or(STRING).or(BOOLEAN);
  public static final Types ENTITY = VERTEX.or(EDGE);
  public static final Types KEYED = ENTITY.or(MAP);
  public static final Types ANY = SCALAR.or(KEYED).or(LIST).or(PATH);

  @SuppressWarnings("EnumOrdinal") // The mask never leaves the process.
  public static Types of(ValueType... kinds) {
    int mask = 0;
    for (ValueType kind : kinds) {
      mask |= kind == ValueType.NULL ? 0 : 1 << kind.ordinal();
    }
    return new Types(mask);
  }

  public Types or(Types other) {
    return new Types(mask | other.mask);
  }

  /** Whether a value of these types could do where {@code wanted} is needed. Null always could. */
  public boolean fits(Types wanted) {
    return mask == 0 || (mask & wanted.mask) != 0;
  }

  @SuppressWarnings("EnumOrdinal") // As above.
  boolean contains(ValueType kind) {
    return (mask & (1 << kind.ordinal())) != 0;
  }

  /** Such as "a list or a string". */
  @Override
  public String toString() {
    return Stream.of(ValueType.values())
        .filter(this::contains)
        .map(ValueType::toString)
        .collect(Collectors.joining(" or "));
  }
}

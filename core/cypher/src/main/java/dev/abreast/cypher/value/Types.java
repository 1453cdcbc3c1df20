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
  public static final Types POINT = of(ValueType.POINT);
  public static final Types DATE_TIME = of(ValueType.DATE_TIME);
  public static final Types LOCAL_DATE_TIME = of(ValueType.LOCAL_DATE_TIME);
  public static final Types DATE = of(ValueType.DATE);
  public static final Types TIME = of(ValueType.TIME);
  public static final Types LOCAL_TIME = of(ValueType.LOCAL_TIME);
  public static final Types DURATION = of(ValueType.DURATION);
  public static final Types INSTANT =
      DATE_TIME.or(LOCAL_DATE_TIME).or(DATE).or(TIME).or(LOCAL_TIME);
  public static final Types TEMPORAL = INSTANT.or(DURATION);
  public static final Types COMPOUND = TEMPORAL.or(POINT);
  public static final Types NUMBER = INTEGER.or(FLOAT);
  public static final Types SCALAR = NUMBER.or(STRING).or(BOOLEAN);
  public static final Types ENTITY = VERTEX.or(EDGE);
  public static final Types KEYED = ENTITY.or(MAP);
  public static final Types ANY = SCALAR.or(KEYED).or(LIST).or(PATH).or(COMPOUND);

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

  public Types and(Types other) {
    return new Types(mask & other.mask);
  }

  /**
   * Whether a value of these types that isn't null must have one of {@code others}, and there is
   * one.
   */
  public boolean isAmong(Types others) {
    return mask != 0 && (mask & ~others.mask) == 0;
  }

  /** Whether a value of these types could do where {@code wanted} is needed. Null always could. */
  public boolean fits(Types wanted) {
    return mask == 0 || (mask & wanted.mask) != 0;
  }

  @SuppressWarnings("EnumOrdinal") // As above.
  public boolean contains(ValueType kind) {
    return (mask & (1 << kind.ordinal())) != 0;
  }

  /** Such as "a list or a string". */
  @Override
  public String toString() {
    boolean hasAnyInstant = INSTANT.isAmong(this);
    return Stream.of(ValueType.values())
        .filter(this::contains)
        .map(kind -> hasAnyInstant && INSTANT.contains(kind) ? "a date or a time" : kind.toString())
        .distinct()
        .collect(Collectors.joining(" or "));
  }
}

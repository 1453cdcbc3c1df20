package dev.abreast.follow;

import java.util.List;
import java.util.Set;

/**
 * Tells which of PostgreSQL's types give the same property and the same id for a value. Whether a
 * change between two such types has kept the values is for the {@link CatalogWatch} to find out.
 */
final class AlikeTypes {
  private static final long NUMERIC = 1700;

  /** By their fixed ids: smallint, integer and bigint, and then text and varchar. */
  private static final List<Set<Long>> FAMILIES =
      List.of(Set.of(21L, 23L, 20L), Set.of(25L, 1043L));

  /** The types whose modifier only limits their values: the five kinds of time, and varbit. */
  private static final Set<Long> LIMITED = Set.of(1083L, 1266L, 1114L, 1184L, 1186L, 1562L);

  private AlikeTypes() {}

  static boolean areAlike(long type, long other) {
    return type == other || isInOneFamily(type, other);
  }

  /** The same for two details of a {@link CatalogAssumption} about one column. */
  static boolean areAlike(String detail, String otherDetail) {
    Typed one = Typed.parse(detail);
    Typed other = Typed.parse(otherDetail);
    boolean differsInLimit =
        one.type == other.type
            && (LIMITED.contains(one.type)
                || (one.type == NUMERIC
                    && ColumnValues.isWhole(one.modifier) == ColumnValues.isWhole(other.modifier)));
    return one.number == other.number && (differsInLimit || isInOneFamily(one.type, other.type));
  }

  private static boolean isInOneFamily(long type, long other) {
    return FAMILIES.stream().anyMatch(family -> family.contains(type) && family.contains(other));
  }

  private record Typed(int number, long type, int modifier) {
    static Typed parse(String detail) {
      String[] parts = detail.split("\\.", -1);
      return new Typed(
          Integer.parseInt(parts[0]),
          Long.parseLong(parts[1]),
          parts.length > 2 ? Integer.parseInt(parts[2]) : -1);
    }
  }
}

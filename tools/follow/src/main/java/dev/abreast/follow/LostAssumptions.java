package dev.abreast.follow;

import dev.abreast.follow.CatalogAssumption.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the {@link CatalogAssumption}s that a copy has relied on with those that hold now. */
final class LostAssumptions {
  private LostAssumptions() {}

  /**
   * Returns the tables whose key was made anew as it got another type, each with a column of that
   * key. Nothing kept their rows unique meanwhile.
   *
   * @throws CannotFollow if one is lost, and none that means the same has taken its place
   */
  static Map<String, String> judge(List<String> relied, List<CatalogAssumption> found) {
    Set<String> known = new HashSet<>(relied);
    List<CatalogAssumption> added =
        found.stream().filter(fact -> !known.contains(fact.line())).toList();
    Set<String> holding = new HashSet<>(CatalogAssumption.lines(found));
    List<String> lost = new ArrayList<>(relied);
    lost.removeIf(
        line -> holding.contains(line) || Kind.VERSION.starts(line) || Kind.FILE.starts(line));

    Map<String, String> retypedKeys = new HashMap<>();
    for (CatalogAssumption fact : added) {
      if (fact.kind() == Kind.COLUMN
          && lost.removeIf(line ->
              fact.isAbout(line)
                  && AlikeTypes.areAlike(CatalogAssumption.detailOf(line), fact.detail()))
          && fact.isInKey()) {
        retypedKeys.put(fact.table(), fact.column());
      }
    }
    for (CatalogAssumption fact : added) {
      if (fact.kind() == Kind.KEY && retypedKeys.containsKey(fact.table())) {
        lost.removeIf(line ->
            fact.isAbout(line)
                && columnsOfKey(CatalogAssumption.detailOf(line))
                    .equals(columnsOfKey(fact.detail())));
      }
    }
    for (CatalogAssumption fact : lost.isEmpty() ? List.<CatalogAssumption>of() : found) {
      if (fact.kind() == Kind.FOREIGN_KEY
          && found.stream()
              .anyMatch(other ->
                  other.kind() == Kind.REFERENCE
                      && other.isBeside(fact)
                      && known.contains(other.line()))) {
        lost.removeIf(fact::isAbout);
      }
    }
    if (!lost.isEmpty()) {
      // A table's loss explains that of its columns.
      lost.sort(Comparator.comparing(line -> !Kind.TABLE.starts(line)));
      String article = Kind.PARTITION.starts(lost.getFirst()) ? "a " : "the ";
      throw CannotFollow.withoutNewCopy(
          article
              + CatalogAssumption.subjectOf(lost.getFirst())
              + " has been dropped or changed since the copy");
    }
    return retypedKeys;
  }

  private static String columnsOfKey(String detail) {
    return detail.split("\\.", -1)[0];
  }
}

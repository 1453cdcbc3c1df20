package dev.abreast.bench.workload.generated;

import java.util.List;

/** What one write changes about an item. */
enum Facet {
  SCORE,
  STATUS,
  AMOUNT,
  DUE,
  NAME,
  PLACE,
  FIELD,
  OWNER,
  TAGS,
  NEEDS,
  SEEN,
  ACTS,
  /** Whom one of the item's team follows. */
  FOLLOWS,
  /** All of them: the item is deleted, and made again. */
  LIFE,
  /** This and those after it are written only where {@link Schema#hasFeatures}. */
  POSITION,
  DEADLINE,
  URGENCY,
  /** Nothing of the item: a road or a site. */
  ROAD;

  /** Those that a file may be sorted by. */
  static final List<Facet> SORTABLE = List.of(SCORE, STATUS, AMOUNT, DUE, NAME);

  boolean isFeature() {
    return compareTo(POSITION) >= 0;
  }
}

package dev.abreast.bench.workload.generated;

/** The types of edge, as the panels write them. A schema may turn any of them round. */
enum Relation {
  /** From a user to a tenant. It is the permission that a tenant's lists check. */
  MEMBER,
  /** From a user to a region. */
  BASED,
  /** From a user to another. */
  FOLLOWS,
  /** From a user to a tag. */
  WATCHES,
  /** From a board to its tenant. */
  OF,
  /** From an item to its board. */
  ON,
  /** From an item to a user in its board's team. */
  OWNER,
  /** From an item to a tag. */
  TAGGED,
  /** From an item to one near it. */
  NEEDS,
  /** From a user to an item. */
  SEEN,
  /** From a user to an item, with a key and properties. */
  ACTED,
  /** From a site to its neighbour, and back, so that no schema turns it round. */
  ROAD
}

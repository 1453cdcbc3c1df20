package dev.abreast.bench.workload.freight;

import dev.abreast.bench.workload.Changes;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;

/** What each kind of commit asks of the graph, as a guard by query. */
enum Rule {
  HAS_DRIVER(
      true, "MATCH (:Driver)-[:DRIVES]->(t:Truck {id: $truck}) WHERE t.inService RETURN t.id"),
  IS_UNDER_WAY(
      true, "MATCH (l:Load {id: $load})-[:ON]->(t:Truck) WHERE l.status = 'moving' RETURN t.id"),
  HAS_ROOM(
      true,
      """
      MATCH (l:Load {id: $load}), (t:Truck {id: $truck}) WHERE l.status = 'moving' AND t.inService \
      OPTIONAL MATCH (aboard:Load)-[:ON]->(t) WITH l, sum(aboard.pallets) AS pallets \
      WHERE pallets + l.pallets <= 1000 RETURN pallets\
      """),
  IS_UNBOOKED(false, "MATCH (:Load {id: $load})-[:ON]->(t:Truck) RETURN t.id");

  private final boolean needsRow;
  private final String query;

  Rule(boolean needsRow, String query) {
    this.needsRow = needsRow;
    this.query = query;
  }

  /** Parameters are given as name, value, name, value. */
  Guard guard(Object... parameters) {
    Member member = new Member(query, Changes.properties(parameters));
    return needsRow ? new Guard.Some(member) : new Guard.None(member);
  }
}

package dev.abreast.live;

import dev.abreast.model.Member;
import java.util.Map;
import java.util.stream.IntStream;

/** The queries and changes that the scenarios share. */
final class Freight {
  static final Member TRUCKS = new Member("MATCH (t:Truck) RETURN t.id AS id, t.fuel AS fuel");
  static final Member LOADS = new Member("MATCH (l:Load) RETURN count(l) AS loads");
  static final Member BROKEN = new Member("MATCH (t:Truck RETURN t");

  /** Costs the square of the loads on a truck. */
  static final Member PAIRS =
      new Member(
          "MATCH (a:Load)-[:ON]->(:Truck)<-[:ON]-(b:Load) WHERE a.kg < b.kg RETURN count(*)");

  private Freight() {}

  static Member fuelOf(long truck) {
    return new Member("MATCH (t:Truck {id:$t}) RETURN t.fuel AS fuel", Map.of("t", truck));
  }

  static String truck(int id, long fuel) {
    return "{'put':['Truck',%d],'set':{'fuel':%d}}".formatted(id, fuel);
  }

  static String load(int id, long kg, int truck) {
    return "{'put':['Load',%d],'set':{'kg':%d}},{'link':[['Load',%d],'ON',['Truck',%d]]}"
        .formatted(id, kg, id, truck);
  }

  static String[] loads(int from, int to, int truck) {
    return IntStream.range(from, to).mapToObj(id -> load(id, id, truck)).toArray(String[]::new);
  }
}

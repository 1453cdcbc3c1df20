package dev.abreast.view;

/** A query for each operator, whose input is all the items of a {@link Warehouse}. */
enum OperatorCase {
  LABEL_SCAN("MATCH (i:Item) WHERE i.price % 2 = 0 RETURN i.id, i.price"),
  INDEX_SEEK("MATCH (i:Item {kind: 'k1'}) RETURN i.id, i.price"),
  VALUE_JOIN("MATCH (i:Item), (b:Bin) WHERE b.id = i.bin RETURN i.price, b.size"),
  ONE_HOP("MATCH (:Site {id: 1})-[h:HAS]->(i:Item) RETURN i.id, i.price, h.rank"),
  TWO_HOPS("MATCH (:Site {id: 1})-[:HAS]->(i)-[:IN]->(b:Bin) RETURN i.price, b.size"),
  CYCLE("MATCH (s:Site {id: 1})-[:HAS]->(i)-[:IN]->()<-[:IN]-(j)<-[:HAS]-(s) RETURN count(*)"),
  VARIABLE_LENGTH("MATCH p = (:Site {id: 1})-[:HAS|IN*1..2]->(x) RETURN length(p), sum(x.size)"),
  OPTIONAL_MATCH("MATCH (i:Item) OPTIONAL MATCH (i)-[:IN]->(b) RETURN i.price, b.size"),
  NOT_EXISTS("MATCH (i:Item) WHERE NOT EXISTS { (i)-[:IN]->() } RETURN i.price"),
  COUNT_SUBQUERY("MATCH (s:Site) RETURN COUNT { (s)-[:HAS]->(i) WHERE i.price > 10 }"),
  PATTERN_COMPREHENSION("MATCH (b:Bin) RETURN b.id, [(b)<-[:IN]-(i) | i.price]"),
  TOP_FOR_EACH_ROW(
      "MATCH (b:Bin) CALL { WITH b MATCH (b)<-[:IN]-(i) RETURN i.price AS price"
          + " ORDER BY price LIMIT 2 } RETURN b.id, price"),
  UNWIND("MATCH (i:Item) UNWIND [i.price, i.bin] AS x RETURN sum(x)"),
  UNION("MATCH (i:Item) RETURN i.price AS x UNION MATCH (b:Bin) RETURN b.size AS x"),
  SUM_AND_AVERAGE("MATCH (i:Item) RETURN i.kind, count(*), sum(i.price * 0.1), avg(i.price)"),
  MIN_AND_MAX("MATCH (i:Item) RETURN i.kind, min(i.price), max(i.price)"),
  COUNT_DISTINCT("MATCH (i:Item) RETURN count(DISTINCT i.price)"),
  COLLECT("MATCH (i:Item)-[:IN]->(b) RETURN b.id, collect(i.price)"),
  DISTINCT("MATCH (i:Item) RETURN DISTINCT i.price"),
  TOP_K("MATCH (:Site {id: 1})-[:HAS]->(i) RETURN i.id, i.price ORDER BY i.price LIMIT 10"),
  MATCH_AFTER_AGGREGATE(
      "MATCH (:Site {id: 1})-[:HAS]->(i)-[:IN]->(b) WITH b, sum(i.price) AS worth"
          + " WHERE worth > b.size MATCH (b)<-[:IN]-(j) RETURN count(j)"),
  SHARED_PART("MATCH (i:Item)-[:IN]->(b) WITH b, count(*) AS n WHERE n < 4 RETURN b.id, b.size"),
  RETURNED_VERTICES("MATCH (:Site {id: 1})-[h:HAS]->(i) RETURN h, i"),
  CLOCK("MATCH (i:Item) WHERE i.due - i.price > timestamp() RETURN count(*)");

  final String query;

  OperatorCase(String query) {
    this.query = query;
  }
}

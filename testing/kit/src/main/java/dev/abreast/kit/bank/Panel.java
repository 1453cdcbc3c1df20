package dev.abreast.kit.bank;

import dev.abreast.cypher.Cypher;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The queries of the {@link Bank}. Each has a parameter for the id of the vertex it starts from.
 */
enum Panel {
  ROSTER("MATCH (a:Account)-[:IN]->(:Team {id:$id}) RETURN a.id AS account, a.balance AS balance"),
  TOTAL(
      "MATCH (:Team {id:$id})<-[:IN]-(a:Account) RETURN count(a) AS size, sum(a.balance) AS total"),
  RICHEST(
      "MATCH (a:Account)-[:IN]->(:Team {id:$id}) WHERE a.balance > 0"
          + " RETURN a.balance AS balance, a.id AS account ORDER BY balance DESC LIMIT 2"),
  TEAMMATES(
      "MATCH (:Account {id:$id})-[:IN]->(t:Team)<-[:IN]-(o:Account)"
          + " RETURN t.id AS team, o.id AS account"),
  COUNTER("MATCH (c:Counter {id:$id}) RETURN c.count AS n"),
  /** Its work grows with the count. Its second parameter keeps consoles from sharing a view. */
  STRAIN(
      "MATCH (c:Counter {id:$id}) UNWIND range(1, c.count) AS x"
          + " RETURN sum(reduce(s = $own, y IN range(1, "
          + Bank.STEPS_A_STRAIN
          + ") | s + x)) AS n");

  private static final Panel[] ALL = values();

  @SuppressWarnings("ImmutableEnumChecker") // Nobody changes it.
  final List<String> columns;

  private final String query;

  Panel(String query) {
    this.query = query;
    columns = Cypher.parse(query).columns();
  }

  Member at(long id) {
    return with(Map.of("id", id));
  }

  Member with(Map<String, @Nullable Object> parameters) {
    return new Member(query, parameters);
  }

  /** Each version means the same, and has views of its own. */
  String text(int version) {
    return "WITH " + version + " AS version " + query;
  }

  static Panel of(Member member) {
    for (Panel panel : ALL) {
      if (panel.query.equals(member.query()) || panel.name().equals(member.name())) {
        return panel;
      }
    }
    throw new IllegalArgumentException("the record holds a foreign query: " + member.query());
  }
}

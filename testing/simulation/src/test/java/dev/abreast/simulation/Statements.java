package dev.abreast.simulation;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Cypher that the leader must decide, on a few hot vertices. Each statement has a plain change that
 * means the same, for the model.
 */
final class Statements {
  private static final String COUNT = "MERGE (a:A {id: $id}) SET a.n = coalesce(a.n, 0) + 1";
  private static final String DROP = "MATCH (a:A {id: $id}) DETACH DELETE a";
  private static final List<String> GUARDS =
      List.of(
          "MATCH (a:A {id: $id}) WHERE a.n % 2 = 0 RETURN a",
          "MATCH (:A {id: $id})-[r]->() RETURN r", "MATCH (a:A) WHERE a.t < timestamp() RETURN a");

  private Statements() {}

  /** The commit with a statement among its changes, and perhaps a guard by query. */
  static Commit addTo(Commit plain, Random random) {
    Map<String, Object> params = Map.of("id", (long) random.nextInt(2));
    List<Guard> guards = new ArrayList<>(plain.guards());
    if (random.nextInt(3) == 0) {
      Member query = new Member(GUARDS.get(random.nextInt(GUARDS.size())), params);
      guards.add(random.nextBoolean() ? new Guard.Some(query) : new Guard.None(query));
    }
    List<Change> changes = new ArrayList<>(random.nextBoolean() ? plain.changes() : List.of());
    Member statement = new Member(random.nextInt(20) == 0 ? DROP : COUNT, params);
    changes.add(random.nextInt(changes.size() + 1), new Change.Cypher(statement));
    return new Commit(guards, changes);
  }

  static Commit inPlainChanges(Commit commit) {
    List<Change> changes = commit.changes().stream().map(Statements::plain).toList();
    return new Commit(commit.guards(), changes, commit.retryKey(), commit.deadlineMillis());
  }

  private static Change plain(Change change) {
    if (!(change instanceof Change.Cypher(Member statement))) {
      return change;
    }
    VertexId vertex = new VertexId("A", statement.params().get("id"));
    return statement.query().equals(DROP)
        ? new Change.Delete(vertex)
        : new Change.Put(vertex, new Update(Map.of(), Map.of("n", 1L), false, false));
  }
}

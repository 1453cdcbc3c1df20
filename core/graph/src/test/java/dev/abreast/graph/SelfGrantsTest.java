package dev.abreast.graph;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a console may found or leave, and what it may not, under other spellings of one policy. */
final class SelfGrantsTest {
  private static final String ME = "(:User {id: $auth.sub})";

  @AutoClose private final Statements store = new Statements();

  private List<Definition> policies = List.of();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS { MATCH " + ME + "-[:IN]->(t) WHERE t = endNode(this) }",
        "EXISTS { MATCH (:User {mail: $auth.sub})-[:IN]->(t) WHERE t = endNode(this) }",
        "EXISTS { MATCH (u:User {id: $auth.sub}) MATCH (u)-[:IN]->(t) WHERE t = endNode(this) }",
        "EXISTS { MATCH (u {mail: $auth.sub})-[:IN]->(t) WHERE u = startNode(this) AND t = endNode(this) }",
        "startNode(this).id = $auth.sub AND endNode(this).open AND EXISTS { MATCH (u)-[:IN]->(t) WHERE u = startNode(this) AND t = endNode(this) }",
        "EXISTS { WITH startNode(this) AS u, endNode(this) AS t MATCH (u {id: $auth.sub})-[:IN]->(t) }"
      })
  void aNewUserMayFoundATeamButJoinNone(String condition) {
    store.run("CREATE (:Team {id: 1, open: true})");
    define(label("Team", "(this)<-[:IN]-" + ME + " OR this.id = 1"), type("IN", condition));
    String join = "CREATE (:User {id: 'eve', mail: 'eve'})-[:IN]->";

    assertRefused("MATCH (t:Team) " + join + "(t)", "grant itself");
    assertAllowed(join + "(:Team {id: 2, open: true})");
    assertAllowed("MATCH (u:User) CREATE (u)-[:IN]->(:Team {id: 3, open: true})");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS { WITH startNode(this) AS u MATCH (u {id: $auth.sub})-[:IN]->(t) WHERE t.name = endNode(this).name }",
        "EXISTS { WITH startNode(this) AS u MATCH (u {mail: $auth.sub})-[:IN]->(t) WITH t WHERE t = endNode(this) }",
        "EXISTS { MATCH (u {id: $auth.sub})-[:IN]->() WHERE u = startNode(this) }"
      })
  void aPatternThatStartsAtTheNewUserVouchesForNothing(String condition) {
    store.run("CREATE (:Team {id: 1, name: 'a'})");
    define(type("IN", condition));

    assertRefused(
        "MATCH (t:Team) CREATE (:User {id: 'eve', mail: 'eve'})-[:IN]->(t)", "grant itself");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (u)-[:IN]->(:Team)<-[:OF]-(d:Doc) WHERE d = startNode(this)",
        "MATCH (u)-[:IN]->(:Team)<-[:OF]-(d:Doc {by: $auth.sub}) WHERE d = startNode(this)",
        "MATCH (u)-[:IN]->(other) MATCH (other)<-[:OF]-(d) WHERE d = startNode(this)",
        "MATCH (t)<-[:OF]-(d) WHERE d = startNode(this)"
      })
  void aNewRowComesWithItsEdgeButAStoredOneIsNotTaken(String ownsRow) {
    store.run("CREATE (:Doc {id: 'eve', by: 'eve'})-[:OF]->(:Team {id: 1}), (:User {id: 'eve'})");
    String member = "EXISTS { MATCH (u:User {id: $auth.sub})-[:IN]->(t) WHERE t = endNode(this) ";
    define(
        label("Doc", "(this)-[:OF]->(:Team)<-[:IN]-" + ME),
        type("IN", member + "}"),
        type("OF", member + ownsRow + " }"));

    assertRefused("MATCH (u:User), (d:Doc) CREATE (u)-[:IN]->(:Team)<-[:OF]-(d)", "grant itself");
    assertAllowed("MATCH (u:User) CREATE (u)-[:IN]->(:Team {id: 2})<-[:OF]-(:Doc {by: 'eve'})");
    assertAllowed("MATCH (t:Team {id: 2}) CREATE (t)<-[:OF]-(:Doc {by: 'eve'})");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id: 'u:' + $auth.sub", "mail: toUpper($auth.sub)", "name: $auth.sub"})
  void aNewUserIsKnownByAnyTestOfAClaim(String test) {
    store.run("CREATE (:Team {id: 'staff'})");
    define(
        label(
            "Role",
            "EXISTS { MATCH (this)<-[:HAS]-(u:User {%s}) WHERE (u)-[:HAS]->(:Role {admin: true}) }"
                .formatted(test)),
        type(
            "IN",
            "EXISTS { MATCH (u:User {%s})-[:IN]->(:Team {id: 'staff'}) WHERE u = startNode(this) }"
                .formatted(test)));
    String user = "CREATE (:User {id: 'u:eve', mail: 'EVE', name: 'eve'})";

    assertRefused(user + "-[:HAS]->(:Role {admin: true})", "grant itself");
    assertRefused("MATCH (t:Team) " + user + "-[:IN]->(t)", "grant itself");
  }

  @Test
  void aMembershipMayBeAVertex() {
    store.run("CREATE (:User {id: 'eve'}), (:Team {id: 1})");
    String admin = "MATCH (t)<-[:OF]-(:Seat {role: 'admin'})<-[:HAS]-" + ME + " }";
    define(
        label("Team", "EXISTS { WITH this AS t " + admin),
        label("Seat", "EXISTS { MATCH (this)-[:OF]->(t) " + admin),
        type("OF", "EXISTS { WITH endNode(this) AS t " + admin),
        type("HAS", "EXISTS { WITH endNode(this) AS s MATCH (s)-[:OF]->(t) " + admin));
    String seat = "MATCH (u:User) CREATE (u)-[:HAS]->(:Seat {role: 'admin'})-[:OF]->";

    assertRefused("MATCH (t:Team) " + seat + "(t)", "grant itself");
    assertAllowed(seat + "(:Team {id: 2})");
  }

  @Test
  void twoLinkedVerticesDoNotVouchForEachOther() {
    define(
        label("Pass", "(this)-[:BY]->(:Invite {team: this.team, user: $auth.sub})"),
        label("Invite", "(this)<-[:BY]-(:Pass {team: this.team, user: $auth.sub})"));

    assertRefused(
        "CREATE (:Pass {team: 1, user: 'eve'})-[:BY]->(:Invite {team: 1, user: 'eve'})",
        "grant itself");
  }

  @Test
  void aChainDoesNotLeadBackToItsNewStart() {
    store.run("CREATE (:Team {id: 1})");
    define(label("Seat", "(this)-[:AT*2]-(:Seat {user: $auth.sub})"));

    assertRefused(
        "MATCH (t:Team) CREATE (t)<-[:AT]-(:Seat {user: 'eve'})-[:AT]->(t)", "grant itself");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS { MATCH (me:User {id: $auth.sub}) WHERE me:Admin OR (me = this AND NOT me:Admin) }",
        "EXISTS { MATCH (me:User {id: $auth.sub}) WHERE CASE WHEN me:Admin THEN true ELSE me = this END }",
        "EXISTS { MATCH (me:User {id: $auth.sub}) WHERE NOT (NOT me:Admin AND (me <> this OR me:Admin)) }",
        "EXISTS { MATCH (me:Admin {id: $auth.sub}) RETURN me UNION MATCH (me {id: $auth.sub}) WHERE me = this AND NOT me:Admin RETURN me }",
        "COUNT { MATCH (me:User {id: $auth.sub}) WHERE me:Admin OR (me.id = this.id AND NOT me:Admin) } > 0",
        "(this.id = $auth.sub AND NOT EXISTS { (:Admin {id: $auth.sub}) }) OR EXISTS { (:Admin {id: $auth.sub}) }",
        "(this.id = $auth.sub AND NOT EXISTS { (this:Admin) }) OR EXISTS { ({id: $auth.sub})-[:IN*0..1]->(:Admin) }"
      })
  void aUserDoesNotPromoteItself(String condition) {
    store.run("CREATE (:User {id: 'eve'})");
    define(label("User", condition));

    assertRefused("MATCH (u:User) SET u:Admin", "grant itself");
    assertAllowed("MATCH (u:User) SET u:Tagged, u.name = 'Eve'");
  }

  @Test
  void aStoredFolderMayMoveIntoANewOne() {
    store.run("CREATE (:Folder {id: 'old'})-[:IN]->(:Folder {id: 'root', owner: 'eve'})");
    String isMine =
        "EXISTS { MATCH (f)-[:IN*0..8]->(:Folder {owner: $auth.sub}) WHERE f = %s(this) }";
    define(type("IN", isMine.formatted("startNode") + " AND " + isMine.formatted("endNode")));

    assertAllowed("MATCH (f)-[e:IN]->(root) DELETE e CREATE (f)-[:IN]->(:Folder)-[:IN]->(root)");
  }

  @Test
  void changingAnEdgeLeavesNoRowsToOthersEither() {
    store.run(
        "CREATE (:User {id: 'eve'})-[:SEES {on: true}]->(d:Depot)<-[:SEES {on: true}]-(:User), (:Load)-[:AT]->(d)");
    define(label("Load", "(this)-[:AT]->()<-[:SEES {on: true}]-" + ME), type("SEES", "true"));

    assertAllowed("MATCH ()-[e:SEES]->() SET e.n = 1");
    assertRefused("MATCH (:User {id: 'eve'})-[e]->() SET e.on = false", "leave a vertex to others");
  }

  @Test
  void aLargeFoundingFits() {
    store.run("UNWIND range(1, 1000) AS i CREATE (:User {id: i})");
    store.run("CREATE (:User {id: 'eve'})");
    define(
        label("Team", "(this)<-[:IN]-" + ME),
        type("IN", "EXISTS { MATCH " + ME + "-[:IN]->(t) WHERE t = endNode(this) }"));

    assertAllowed(
        "CREATE (t:Team) WITH t MATCH (u:User) WITH t, u ORDER BY u.id DESC CREATE (u)-[:IN]->(t)");
    assertAllowed("MATCH (u:User {id: 'eve'}) UNWIND range(1, 100) AS i CREATE (u)-[:IN]->(:Team)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(this)-[:AT]->(:Depot)<-[:SEES]-(:Team)<-[:IN]-" + ME,
        "EXISTS { MATCH (u:User {id: $auth.sub}) MATCH (this)-[:AT]->(d) MATCH (u)-[:IN]->()-[:SEES]->(d) }",
        "this.depot IN [" + ME + "-[:IN]->()-[:SEES]->(d:Depot) | d.id]",
        "$auth.sub IN [(this)-[:AT]->()<-[:SEES]-()<-[:IN]-(u) | u.id]",
        "$auth.sub IN COLLECT { MATCH (this)-[:AT]->()<-[:SEES]-()<-[:IN]-(u) RETURN DISTINCT u.id }",
        "any(x IN [(this)-[:AT]->()<-[:SEES]-()<-[:IN]-(u) | u.id] WHERE x = $auth.sub)",
        "NOT isEmpty([(this)-[:AT]->()<-[:SEES]-()<-[:IN]-" + ME + " | 1])",
        "NOT EXISTS { MATCH (this)-[:AT]->(d) WHERE NOT (d)<-[:SEES]-()<-[:IN]-" + ME + " }",
        "EXISTS { UNWIND [$auth.sub] AS me MATCH (this)-[:AT]->()<-[:SEES]-()<-[:IN]-({id: me}) }",
        "EXISTS { WITH $auth.sub AS me MATCH (this)-[:AT]->()<-[:SEES]-()<-[:IN]-({id: me}) }",
        "(this)-[:AT]->()<-[:SEES|IN*1..3]-" + ME
      })
  void rowsDoNotGoToOthersWithAReadOnlyVertex(String condition) {
    store.run(
        """
        CREATE (:User {id: 'eve'})-[:IN]->(:Team {id: 1})-[:SEES]->(d:Depot {id: 1})<-[:SEES]-(:Team {id: 2}),
          (:Load {depot: 1})-[:AT]->(d)<-[:SEES]-(:Team {id: 3})
        """);
    define(label("Load", condition), label("Depot", "false"), type("SEES", "true"));

    assertRefused("MATCH (:Team {id: 1})-[e:SEES]->() DELETE e", "leave a vertex to others");
    assertAllowed("MATCH (t:Team)-[e:SEES]->() WHERE t.id > 1 DELETE e");
    assertAllowed("MATCH (:Team {id: 1})-[e:SEES]->() DELETE e");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "TRUE", "(true) ", "1 = 1", "NOT false"})
  void aVertexIsNotLeftToOthersHoweverTrueIsSpelled(String anyone) {
    store.run("CREATE (:User {id: 'eve'})-[:SEES]->(:Depot)<-[:SEES]-(:User {id: 'bo'})");
    String seen = "(this)<-[:SEES]-" + ME;
    String leave = "MATCH (:User {id: 'eve'})-[e]->() DELETE e";

    define(new Definition.Policy(false, "Depot", seen, seen), type("SEES", anyone));
    assertRefused(leave, "leave a vertex to others");
    define(new Definition.Policy(false, "Depot", seen, "false"), type("SEES", anyone));
    assertRefused(
        "MATCH (:User {id: 'eve'})-[e]->(d) DELETE e CREATE (:User)-[:SEES]->(d)",
        "leave a vertex to others");
    define(label("Depot", seen), type("SEES", "startNode(this).id = $auth.sub"));
    assertAllowed(leave);
  }

  @Test
  void aConsoleMayStopSeeingWhatItCouldNotWrite() {
    store.run("CREATE (:User {id: 'eve'})-[:SEES]->(:Depot)<-[:SEES]-(:User {id: 'bo'})");
    define(
        new Definition.Policy(false, "Depot", "(this)<-[:SEES]-" + ME, "false"),
        type("SEES", "true"));

    assertAllowed("MATCH (:User {id: 'eve'})-[e]->() DELETE e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH " + ME + "-[:IN]->(g) WHERE (g)<-[:TO]-(:Grant {on: this.on})",
        "MATCH " + ME + "-[:IN]->(g) WITH g AS h MATCH (h)<-[:TO]-(:Grant {on: this.on})",
        "UNWIND [" + ME + "-[:IN]->(g) | g] AS h MATCH (h)<-[:TO]-(:Grant {on: this.on})",
        "MATCH " + ME + "-[:IN]->(g) MATCH (h)<-[:TO]-(:Grant {on: this.on}) WHERE h = g"
      })
  void aTeamThatIsFoundFromTheCallerLeadsToNothingNew(String search) {
    store.run("CREATE (:User {id: 'eve'})");
    define(label("Grant", "EXISTS { " + search + " }"));

    assertRefused(
        "MATCH (u:User) CREATE (u)-[:IN]->(:Team)<-[:TO]-(:Grant {on: 1})", "grant itself");
  }

  @Test
  void aNewTeamTakesNoStoredRole() {
    store.run("CREATE (:User {id: 'eve'}), (:Role {id: 'super'})");
    define(
        type(
            "HAS",
            "EXISTS { MATCH "
                + ME
                + "-[:IN]->(t)-[:HAS]->(:Role {id: 'super'}) WHERE t = startNode(this) }"));

    assertRefused("MATCH (u:User), (r:Role) CREATE (u)-[:IN]->(:Team)-[:HAS]->(r)", "grant itself");
  }

  @Test
  void anAdminMayStepDownToAnotherListedRole() {
    store.run("CREATE (:User {id: 'eve', role: 'admin'})");
    define(
        label(
            "User",
            "EXISTS { MATCH (u:User {id: $auth.sub}) WHERE u.role = 'admin' OR u.role = 'editor' }"));

    assertAllowed("MATCH (u:User) SET u.role = 'editor'");
  }

  @Test
  void theEndOfAFoundEdgeHasItsOldValues() {
    store.run("CREATE (:User {id: 'eve', level: 1})-[:AT]->(:Org)");
    define(
        label("User", "EXISTS { MATCH (this)-[r:AT]->() WHERE startNode(r).level >= this.level }"));

    assertRefused("MATCH (u:User) SET u.level = 9", "grant itself");
    assertAllowed("MATCH (u:User) SET u.level = 0");
  }

  @Test
  void aNewAdminDoesNotAppointItself() {
    define(label("Admin", "(this)-[:BY*1..3]->(:Admin {id: $auth.sub})"));

    assertRefused("CREATE (a:Admin {id: 'eve'})-[:BY]->(a)", "grant itself");
    store.run("CREATE (:Admin {id: 'eve'})");
    assertAllowed("MATCH (a:Admin) CREATE (:Admin)-[:BY]->(a)");
  }

  private static Definition label(String name, String writable) {
    return new Definition.Policy(false, name, "true", writable);
  }

  private static Definition type(String name, String writable) {
    return new Definition.Policy(true, name, "true", writable);
  }

  private void define(Definition... all) {
    policies = List.of(all);
  }

  private Outcome asEve(String statement) {
    Member check = requireNonNull(Policies.among(policies).writeRules()).check(_ -> "eve");
    return store.commit(
        Commit.of(new Change.Cypher(new Member(statement)), new Change.Cypher(check)));
  }

  private void assertAllowed(String statement) {
    assertThat(asEve(statement)).as(statement).isInstanceOf(Committed.class);
  }

  private void assertRefused(String statement, String reason) {
    assertThat(asEve(statement))
        .as(statement)
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> {
              assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.FORBIDDEN);
              assertThat(failure.message()).contains(reason);
            });
  }
}

package dev.abreast.graph;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a console's commit writes must pass the policies' conditions, before it and after it. */
final class WritePoliciesTest {
  private static final String OWN = "this.owner = $auth.sub";

  /** Anyone may join a team as a guest, and its admins may give any role. */
  private static final String JOINS =
      """
      (this.role = 'guest' AND startNode(this).id = $auth.sub)
        OR EXISTS { (:User {id: $auth.sub})-[:IN {role: 'admin'}]->(t) WHERE t = endNode(this) }
      """;

  private static final Policies POLICIES =
      Policies.among(
          List.of(
              new Definition.Policy(false, "Load", OWN).restated(),
              new Definition.Policy(false, "Post", "true", OWN),
              new Definition.Policy(false, "User", "true", "false"),
              new Definition.Policy(false, "Old", OWN),
              new Definition.Policy(false, "Odd", "true", "1 / this.n > 0"),
              new Definition.Policy(false, "Depot", "(this)<-[:SEES]-(:User {id: $auth.sub})")
                  .restated(),
              new Definition.Policy(false, "Zone", "true", "EXISTS { (:Key {code: this.code}) }"),
              new Definition.Policy(
                      false, "Bill", "EXISTS { (:Load {owner: $auth.sub, firm: this.firm}) }")
                  .restated(),
              new Definition.Policy(
                      false,
                      "Memo",
                      "this.owner = $auth.sub OR EXISTS { (:Load {owner: $auth.sub, firm: 'acme'}) }")
                  .restated(),
              new Definition.Policy(true, "NOTES", "startNode(this).firm = 'acme'").restated(),
              new Definition.Policy(false, "Team", "true").restated(),
              new Definition.Policy(true, "IN", "true", JOINS),
              new Definition.Policy(
                  true,
                  "PINS",
                  "true",
                  "EXISTS { (:User {id: $auth.sub})-[this {n: 1}]->(:Post) }"),
              new Definition.Policy(
                  false, "Grant", "true", "EXISTS { (:Grant {user: $auth.sub, team: this.team}) }"),
              new Definition.Policy(
                  false, "Lead", "true", "EXISTS { (:Deputy {user: $auth.sub}) }"),
              new Definition.Policy(
                  false, "Deputy", "true", "EXISTS { (:Lead {user: $auth.sub}) }"),
              new Definition.Policy(
                  false, "Seat", "true", "(this)-[:AT]->(:Team)<-[:AT]-(:Seat {user: $auth.sub})"),
              new Definition.Policy(
                  false,
                  "Job",
                  "true",
                  "EXISTS { (:User {id: $auth.sub})-[:IN]->(:Team {id: this.team}) }"),
              new Definition.Policy(
                      false,
                      "Folder",
                      "(this)-[:AT*0..4]->(:Folder)<-[:SEES]-(:User {id: $auth.sub})")
                  .restated(),
              new Definition.Policy(false, "Club", "(this)<-[:LIKES]-(:User {id: $auth.sub})")
                  .restated(),
              new Definition.Policy(
                      false,
                      "Deal",
                      "this.team IN [(:User {id: $auth.sub})-[:IN]->(t:Team) | t.id]")
                  .restated(),
              new Definition.Policy(false, "Bot", "true").restated(),
              new Definition.Policy(
                  true,
                  "RUNS",
                  "true",
                  "EXISTS { (:Bot {id: $auth.sub})-[:RUNS]->(:Team {id: endNode(this).id}) }"),
              new Definition.Policy(
                  true,
                  "OWNS",
                  "true",
                  "endNode(this) IN [(:Bot {id: $auth.sub})-[:OWNS]->(t) | t]"),
              new Definition.Policy(
                  false,
                  "Crew",
                  "true",
                  "this.id IN COLLECT { MATCH (:Bot {id: $auth.sub})-[:OWNS]->(c:Crew) RETURN c.id }"
                      + " OR this.parent IN [(:Bot {id: $auth.sub})-[:OWNS]->(c:Crew) | c.parent]"),
              new Definition.Policy(true, "AT", "true").restated(),
              new Definition.Policy(true, "SEES", "true").restated(),
              new Definition.Policy(true, "LIKES", "true", "startNode(this).id = $auth.sub")));

  private static final VertexId BO = new VertexId("User", "bo");
  private static final VertexId OWN_POST = new VertexId("Post", 1L);

  @AutoClose private final Statements store = new Statements();

  @BeforeEach
  void fill() {
    store.run(
        """
        CREATE (ann:User {id: 'ann'})-[:SEES]->(:Depot {id: 1}), (:Old {id: 1, owner: 'ann'}),
          (:Load {id: 1, owner: 'ann'}), (:Load {id: 2, owner: 'bo'}), (:Thing:Load {id: 3, owner: 'ann'}),
          (:User {id: 'bo'})-[:LIKES]->(p:Post {id: 1, owner: 'ann'})<-[:LIKES]-(ann), (:Post {id: 2, owner: 'bo'}),
          (ann)-[:IN {role: 'admin'}]->(:Team {id: 1}), (ann)-[:IN {role: 'guest'}]->(:Team {id: 2}), (:Team {id: 3})
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          MATCH (l:Load) SET l += {kg: 1} @
          MATCH (l:Load) SET l += {owner: 'bo'} @ Load
          MATCH (l:Load) SET l = {kg: 1} @ Load
          MATCH (l:Load) SET l.owner = 'bo' SET l.owner = 'ann' @
          MATCH (l:Load {id: 3}) REMOVE l:Load @ Load
          MATCH (l:Load) DELETE l @
          CREATE (:Load {owner: 'bo'}) @ Load
          CREATE (l:Load {owner: 'bo'}) DELETE l @
          MATCH (p:Post {id: 2}) SET p.owner = 'ann' @ Post
          MATCH (p:Post {id: 2}) DELETE p @ Post
          MATCH (l:Load {id: 1}) SET l:User @ User
          MATCH (o:Old) SET o.owner = 'bo' @ Old
          CREATE (:Odd {n: 0}) @ Odd
          CREATE (:Depot) @ Depot
          MATCH (u:User {id: 'ann'}) CREATE (d:Depot) CREATE (u)-[:SEES]->(d) @
          MATCH (d:Depot) DETACH DELETE d @
          MATCH ()-[e:SEES]->(:Depot) DELETE e @
          MATCH ()-[e:SEES]->(d:Depot), (u:User {id: 'bo'}) CREATE (u)-[:SEES]->(d) @
          MATCH ()-[e:SEES]->(d:Depot), (u:User {id: 'bo'}) CREATE (u)-[:SEES]->(d) DELETE e @ Depot
          MATCH (u:User {id: 'ann'}), (p:Post {id: 2}) CREATE (u)-[:LIKES]->(p) @
          MATCH (u:User {id: 'bo'}), (p:Post {id: 2}) CREATE (u)-[:LIKES]->(p) @ LIKES
          MATCH (:User {id: 'bo'})-[e:LIKES]->() SET e.n = 1 @ LIKES
          MATCH (:User {id: 'bo'})-[e:LIKES]->() DELETE e @ LIKES
          MATCH (p:Post {id: 1}) DETACH DELETE p @ LIKES
          MATCH (u:User {id: 'bo'}), (t:Team {id: 1}) CREATE (u)-[:IN {role: 'admin'}]->(t) @
          MATCH (u:User {id: 'ann'}), (t:Team {id: 3}) CREATE (u)-[:IN {role: 'guest'}]->(t) @
          MATCH (u:User {id: 'ann'}), (t:Team {id: 3}) CREATE (u)-[:IN {role: 'admin'}]->(t) @ IN
          MATCH (u:User {id: 'ann'}), (t:Team {id: 3}) UNWIND [1, 2] AS i CREATE (u)-[:IN {role: 'admin'}]->(t) @ IN
          MATCH (u:User {id: 'ann'}) CREATE (u)-[:IN {role: 'admin'}]->(:Team {id: 4}) @
          MATCH ()-[e:IN]->(:Team) SET e.n = 1 @
          MATCH ()-[e:IN]->(:Team {id: 2}) SET e.role = 'admin' @ IN
          MATCH (u)-[e:IN]->(t:Team {id: 2}) DELETE e CREATE (u)-[:IN {role: 'admin'}]->(t) @ IN
          MATCH (u:User {id: 'ann'}), (p:Post {id: 2}) CREATE (u)-[:PINS {n: 1}]->(p) @
          MATCH (u:User {id: 'bo'}), (p:Post {id: 2}) CREATE (u)-[:PINS {n: 1}]->(p) @ PINS
          """)
  void aStatementIsRefusedByThePolicyThatItBreaks(String statement, String broken) {
    long revision = store.leader.graph.revision();

    Outcome outcome = store.commit(asAnn(statement(statement)));

    if (broken == null) {
      assertThat(outcome).isInstanceOf(Committed.class);
    } else {
      assertRefusedFor(broken, outcome);
      assertThat(store.leader.graph.revision()).isEqualTo(revision);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE (:Grant {user: 'bo', team: 1}) @
          MATCH (g:Grant {id: 1}) SET g.n = 1 @
          CREATE (:Grant {user: 'ann', team: 2}) @ Grant
          CREATE (:Grant {user: 'ann', team: 2}), (:Grant {user: 'ann', team: 2}) @ Grant
          MATCH (g:Grant {id: 1}) SET g.team = 2 @ Grant
          MATCH (l:Load {id: 1}) SET l:Grant, l.user = 'ann', l.team = 2 @ Grant
          CREATE (:Lead {user: 'ann'}), (:Deputy {user: 'ann'}) @ Lead
          MATCH (t:Team {id: 1}) CREATE (:Seat {user: 'bo'})-[:AT]->(t) @
          MATCH (t:Team {id: 3}) UNWIND [1, 2] AS i CREATE (:Seat {user: 'ann'})-[:AT]->(t) @ Seat
          MATCH (t:Team {id: 3}) CREATE (:Bot {id: 'ann'})-[:RUNS]->(t) @ RUNS
          CREATE (:Bot {id: 'ann'})-[:RUNS]->(t:Team {id: 4})<-[:RUNS]-(:Bot {id: 'bo'}) @
          CREATE (:Bot {id: 'ann'})-[:OWNS]->(:Crew {id: 1})<-[:OWNS]-(:Bot {id: 'bo'}) @
          MATCH (t:Team {id: 3}) CREATE (:Bot {id: 'ann'})-[:OWNS]->(t) @ OWNS
          MATCH (t:Team {id: 3}) CREATE (:Crew {id: 3})<-[:OWNS]-(:Bot {id: 'ann'})-[:OWNS]->(t) @ OWNS
          CREATE (:Bot {id: 'ann'})-[:OWNS]->(:Crew {id: 1, parent: 7}), (:Crew {id: 2, parent: 7}) @
          CREATE (:Bot {id: 'ann'})-[:OWNS]->(:Crew {id: 1, parent: 7}), (:Crew {id: 2, parent: 8}) @ Crew
          MATCH (u:User {id: 'ann'}) CREATE (u)-[:IN {role: 'admin'}]->(:Team {id: 4}), (:Job {team: 4}) @
          MATCH (u:User {id: 'ann'}) CREATE (u)-[:SEES]->(:Folder)<-[:AT]-(:Folder) @
          MATCH (f:Folder {id: 1}) CREATE (f)<-[:AT]-(:Folder)<-[:AT]-(:Folder) SET f.n = 1 @
          """)
  void aCommitCannotGiveItselfTheRightThatItNeeds(String statement, String broken) {
    store.run(
        """
        MATCH (u:User {id: 'ann'}), (t:Team {id: 1})
        CREATE (:Grant {id: 1, user: 'ann', team: 1}), (:Seat {user: 'ann'})-[:AT]->(t), (u)-[:SEES]->(:Folder {id: 1})
        """);

    aStatementIsRefusedByThePolicyThatItBreaks(statement, broken);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          MATCH (:User {id: 'ann'})-[e:SEES]->(:Depot {id: 1}) DELETE e @ Depot
          MATCH (f:Folder {id: 1}) DETACH DELETE f @ Folder
          MATCH (:User {id: 'bo'})-[e:SEES]->(:Depot {id: 1}) DELETE e @
          MATCH (:User {id: 'ann'})-[e:LIKES]->(:Club) DELETE e @
          """)
  void aSharedVertexIsLeftToOthersOnlyByAnEdgeThatHasACondition(String statement, String broken) {
    store.run(
        """
        MATCH (ann:User {id: 'ann'}), (bo:User {id: 'bo'}), (d:Depot {id: 1})
        CREATE (bo)-[:SEES]->(d), (ann)-[:LIKES]->(:Club)<-[:LIKES]-(bo),
          (ann)-[:SEES]->(:Folder {id: 1})<-[:AT]-(:Folder {id: 2})<-[:SEES]-(bo)
        """);

    aStatementIsRefusedByThePolicyThatItBreaks(statement, broken);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"MATCH (x:Load)", "MATCH (x:Load {id: 2})", "MATCH (x)", "MATCH (x:Post)"})
  void aConstantChangeRevealsNothing(String match) {
    store.run("MATCH (l:Load {id: 2}) SET l.sum = 555 CREATE (:Post:Old {id: 3, sum: 555})");
    var claim = new Change.Put(new VertexId("Load", 2L), Update.setting(Map.of("owner", "ann")));
    var strip =
        new Change.Put(
            new VertexId("Post", 3L),
            new Update(Map.of(), Map.of(), false, false, Map.of("Old", false)));

    Outcome outcome =
        store.commit(asAnn(claim, strip, statement(match + " WHERE x.sum / 0 > 1 RETURN 1")));

    assertRefusedFor("Post", outcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {555, 556})
  void theWorkAfterAGrantIsTheSameWhateverAFilterFindsAmongHiddenRows(int sum) {
    store.run("UNWIND range(1, 2000) AS i CREATE (:Deal {team: 3, sum: 555})");
    Change join = statement("MATCH (u:User {id: 'ann'}), (t:Team {id: 3}) CREATE (u)-[:IN]->(t)");
    Change read =
        statement(
            "UNWIND range(1, 2000) AS i MATCH (d:Deal {sum: %d + 0 * i}) RETURN d".formatted(sum));

    assertThat(((Failure) store.commit(asAnn(join, read))).code())
        .isEqualTo(ErrorCode.TOO_EXPENSIVE);
    assertThat(Statements.column(store.commit(asAnn(statement("CREATE (:Bot)"), read)))).isEmpty();
  }

  @Test
  void aStatementSeesWhatAConstantChangeHasCreatedOrCouldSee() {
    Update owned = Update.setting(Map.of("owner", "ann", "n", 1L));
    Outcome outcome =
        store.commit(
            asAnn(
                new Change.Put(new VertexId("Load", 1L), owned),
                new Change.Put(new VertexId("Load", 4L), owned),
                statement("MATCH (l:Load {n: 1}) RETURN l.id ORDER BY l.id")));

    assertThat(Statements.column(outcome)).containsExactly(1L, 4L);
  }

  @Test
  void aStoredConditionThatIsNowRefusedClosesOnlyItsOwnLabel() {
    var faulty = Policies.among(List.of(new Definition.Policy(false, "User", "(this)-[*]->()")));
    Change check = new Change.Cypher(requireNonNull(faulty.writeRules()).check(_ -> "ann"));
    Update count = Update.setting(Map.of("n", 1L));

    assertRefusedFor("User", store.commit(Commit.of(new Change.Put(BO, count), check)));
    assertThat(store.commit(Commit.of(new Change.Put(OWN_POST, count), check)))
        .isInstanceOf(Committed.class);
  }

  @Test
  void plainChangesAreTestedToo() {
    Update count = Update.setting(Map.of("n", 1L));
    assertThat(store.commit(asAnn(new Change.Put(OWN_POST, count)))).isInstanceOf(Committed.class);
    assertRefusedFor("User", store.commit(asAnn(new Change.Put(BO, count))));
    for (Change change :
        List.of(
            new Change.Delete(OWN_POST),
            new Change.Link(new EdgeId(BO, "LIKES", OWN_POST), count),
            new Change.Unlink(new EdgePattern(null, "LIKES", OWN_POST)),
            new Change.Unlink(new EdgePattern(BO, "LIKES", OWN_POST)))) {
      assertRefusedFor("LIKES", store.commit(asAnn(change)));
    }
  }

  @Test
  void onlyTheEndsOfTheWholeCommitCountAndItsResultsAreItsStatements() {
    Outcome outcome =
        store.commit(
            asAnn(
                statement("CREATE (:Load {id: 4}) RETURN 1"),
                new Change.Put(new VertexId("Load", 4L), Update.setting(Map.of("owner", "ann")))));

    assertThat(((Committed) outcome).results()).hasSize(1);
  }

  @Test
  void aConditionUsesAnIndexAndALargeBatchFits() {
    store.run("UNWIND range(1, 2000) AS i CREATE (:Key {code: i}), (:Zone {code: i})");

    assertThat(store.commit(asAnn(statement("MATCH (z:Zone) SET z.n = 1"))))
        .isInstanceOf(Committed.class);
    assertRefusedFor("Zone", store.commit(asAnn(statement("MATCH (z:Zone) SET z.code = -1"))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (x:Bill)",
        "MATCH (x:Bill {id: 1})",
        "MATCH (x:Memo {sum: 555})",
        "MATCH (x {sum: 555})",
        "MATCH ()-[x:NOTES]->()"
      })
  void aCommitSeesNothingStoredByItsOwnChanges(String match) {
    store.run(
        """
        MATCH (l:Load {id: 1})
        CREATE (:Bill {id: 1, firm: 'acme', sum: 555}), (:Memo {sum: 555}), (l)-[:NOTES {sum: 555}]->(l)
        """);
    String patch = "MATCH (l:Load {id: 1}) SET l.firm = 'acme' ";
    Change undo = statement("MATCH (l:Load {id: 1}) REMOVE l.firm");
    String read = match + " RETURN x.sum";

    for (Commit commit :
        List.of(
            asAnn(statement(patch), statement(read), undo),
            asAnn(statement(patch), statement(match + " WHERE x.sum / 0 > 1 RETURN 1"), undo),
            asAnn(statement(patch + "WITH l " + read)))) {
      assertThat(Statements.column(store.commit(commit))).isEmpty();
    }
    assertThat(Statements.column(store.commit(asAnn(statement(read))))).contains(555L);
  }

  @Test
  void aCommitSeesWhatItHasCreatedAndLinked() {
    Outcome outcome =
        store.commit(
            asAnn(
                statement("MATCH (u:User {id: 'ann'}) CREATE (u)-[:SEES]->(:Depot {id: 2})"),
                statement("MATCH (d:Depot) RETURN d.id ORDER BY d.id")));

    assertThat(Statements.column(outcome)).containsExactly(1L, 2L);
  }

  private static void assertRefusedFor(String name, Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> {
              assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.FORBIDDEN);
              assertThat(failure.message()).contains("`" + name + "`");
              assertThat(failure.index()).isEqualTo(Failure.NONE);
            });
  }

  private static Change statement(String text) {
    return new Change.Cypher(
        POLICIES.applyTo(new Member(text, Map.of("auth.sub", "ann")), Policies.Use.NAMED));
  }

  private static Commit asAnn(Change... changes) {
    List<Change> all = new ArrayList<>(List.of(changes));
    all.add(new Change.Cypher(requireNonNull(POLICIES.writeRules()).check(_ -> "ann")));
    return new Commit(List.of(), all);
  }
}

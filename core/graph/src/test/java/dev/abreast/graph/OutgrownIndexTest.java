package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** An index of commits' queries that has an entry for each element of a list, on a small voter. */
@DisabledIfSystemProperty(named = "abreast.shrunk", matches = "true")
final class OutgrownIndexTest {
  private static final GraphOptions SMALL = new GraphOptions(0, 0, 16 << 20);

  /** Their index takes more than all the memory. */
  private static final int MANY = 9000;

  /** An index holds these once for each reader. */
  private static final String PREFIX = "r".repeat(40);

  @AutoClose private final Statements voter = new Statements();

  @Test
  void itGivesWayToTheDataAndComesBackOnceTheyHaveShrunk() {
    use(new Graph(SMALL));
    store(0, 200);
    assertFindsTheDocument();
    long indexes = voter.leader.graph.stats().indexes();

    store(200, MANY);
    assertHasRoom();
    assertLacksTheIndex();
    assertHasRoom();

    voter.commit(
        Commit.of(
            LongStream.range(200, MANY)
                .mapToObj(id -> new Change.Delete(new VertexId("Doc", id)))
                .toArray(Change[]::new)));
    assertFindsTheDocument();
    assertThat(voter.leader.graph.stats().indexes()).isEqualTo(indexes);
  }

  @Test
  void itIsNotBuiltPastTheMemoryForACommitOrAtAStart() throws IOException {
    use(new Graph(SMALL));
    store(0, MANY);
    assertLacksTheIndex();
    assertHasRoom();

    var saved = new ByteArrayOutputStream();
    voter.leader.graph.checkpoint(true).writeTo(Channels.newChannel(saved));
    use(Graph.read(Channels.newChannel(new ByteArrayInputStream(saved.toByteArray())), SMALL));
    voter.leader.graph.buildQueryIndexes();
    assertHasRoom();
    assertLacksTheIndex();
  }

  @Test
  void aLargeCommitThatIsRefusedDoesNotCostTheIndex() {
    use(new Graph(SMALL));
    store(0, 1000);
    assertFindsTheDocument();
    List<Change> changes = new ArrayList<>();
    LongStream.range(1000, MANY).forEach(id -> changes.add(put(id)));
    changes.add(
        new Change.Link(
            new EdgeId(new VertexId("Doc", 0L), "OF", new VertexId("Doc", -1L)), Update.NONE));
    assertThat(voter.commit(new Commit(List.of(), changes))).isInstanceOf(Failure.class);
    assertFindsTheDocument();
    assertThat(voter.leader.graph.stats().indexes()).isEqualTo(2);
  }

  private static Change put(long id) {
    List<Long> readers = LongStream.range(0, 250).boxed().toList();
    Update update = Update.setting(Map.of("ref", PREFIX + id, "readers", readers));
    return new Change.Put(new VertexId("Doc", id), update);
  }

  private void use(Graph graph) {
    voter.leader.graph.close();
    voter.leader.graph = graph;
  }

  private void store(long from, long to) {
    for (long id = from; id < to; id++) {
      assertThat(voter.commit(Commit.of(put(id)))).isInstanceOf(Committed.class);
    }
  }

  private void assertFindsTheDocument() {
    assertThat(Statements.column(find())).containsExactly(7L);
  }

  private void assertLacksTheIndex() {
    assertThat(((Failure) find()).message()).contains("an index on Doc", "no memory");
  }

  private Outcome find() {
    var query =
        new Member(
            "MATCH (d:Doc {ref: $ref}) RETURN d.id", Map.of("ref", PREFIX + 7, "auth.uid", 7L));
    Member confined =
        new Policies(Map.of("Doc", "$auth.uid IN this.readers"), Map.of())
            .applyTo(query, Policies.Use.NAMED);
    return voter.commit(Commit.of(new Change.Cypher(confined)));
  }

  private void assertHasRoom() {
    GraphStats stats = voter.leader.graph.stats();
    assertThat(stats.memoryBytes()).isLessThan(SMALL.memoryBytes());
    assertThat(SMALL.roomBytes(stats)).isEqualTo(SMALL.capacityBytes());
  }
}

package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.store.RecordReader;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The reader gives what the snapshot does, in every layout of properties and of lists. */
final class RecordReaderTest {
  private static final int VERTICES = 120;
  private static final List<String> LABELS = List.of("A", "B");
  private static final List<String> TYPES = List.of("PLAIN", "WEIGHED", "KEYED", "ABSENT");
  private static final int[] TEXT_LENGTHS = {0, 10, 300, 3000, 100_000};

  private final Random random = new Random(1);
  private final RecordReader reader = new RecordReader();

  @Test
  void itAgreesWithTheSnapshotAtEveryRevision() {
    try (Graph graph = new Graph()) {
      List<Snapshot> revisions = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        graph.apply(0, new Commit(List.of(), changes()));
        revisions.add(graph.pinNewest());
      }
      int[] all = new int[VERTICES];
      for (int i = 0; i < VERTICES; i++) {
        all[i] = graph.pinNewest().findVertex(Name.of(id(i).label()), (long) i);
      }
      graph.apply(0, Commit.of(new Change.Cypher(new Member("MATCH (a:A) DETACH DELETE a"))));
      revisions.add(graph.pinNewest());
      for (Snapshot at : revisions) {
        reader.open(at);
        for (int vertex : all) {
          compare(at, vertex, all);
        }
        reader.close();
      }
    }
  }

  private static VertexId id(int number) {
    return new VertexId(LABELS.get(number % 2), number);
  }

  private List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < VERTICES; i++) {
      String text = "é".repeat(TEXT_LENGTHS[random.nextInt(TEXT_LENGTHS.length)]);
      changes.add(
          new Change.Put(
              id(i), Update.setting(Map.of("text", text, "n" + random.nextInt(3), (long) i))));
    }
    for (int i = 0; i < 1500; i++) {
      // Half of the ends are the first two vertices, which become hubs.
      VertexId from = id(random.nextInt(random.nextBoolean() ? 2 : VERTICES));
      VertexId to = id(random.nextInt(random.nextBoolean() ? 2 : VERTICES));
      int kind = random.nextInt(3);
      changes.add(
          new Change.Link(
              new EdgeId(from, TYPES.get(kind), to, kind == 2 && i % 2 == 0 ? "k" + i % 3 : ""),
              Update.setting(kind == 1 ? Map.of("n0", (long) i) : Map.of())));
    }
    return changes;
  }

  private void compare(Snapshot at, int vertex, int[] all) {
    int record = reader.load(vertex);
    assertThat(record != RecordReader.ABSENT).isEqualTo(at.hasVertex(vertex));
    if (record != RecordReader.ABSENT) {
      assertThat(reader.id(record)).isEqualTo(at.id(vertex));
      assertThat(reader.hasLabel(record, Name.of("A")))
          .isEqualTo(at.label(vertex).text().equals("A"));
    }
    for (String name : List.of("n2", "text", "n0", "n1", "unknown")) {
      assertThat(reader.property(record, Name.of(name)))
          .isEqualTo(at.vertexProperty(vertex, Name.of(name)));
    }
    for (Direction direction : Direction.values()) {
      for (int only : new int[] {Snapshot.NONE, all[0], all[1], all[random.nextInt(VERTICES)]}) {
        compareEdges(at, vertex, null, direction, only);
        TYPES.forEach(type -> compareEdges(at, vertex, Name.of(type), direction, only));
      }
    }
  }

  private void compareEdges(Snapshot at, int vertex, Name type, Direction direction, int only) {
    var expected = new LongArrayList();
    for (Cursor edges = at.edges(vertex, type, direction, new Cursor()); edges.next(); ) {
      if (only == Snapshot.NONE || edges.vertex() == only) {
        expected.add(edges.edge());
        expected.add(edges.vertex());
      }
    }
    var found = new LongArrayList();
    int count = expected.size() / 2;
    assertThat(reader.edges(reader.load(vertex), type, direction, only, count, found)).isTrue();
    assertThat(found.toLongArray()).isEqualTo(expected.toLongArray());
    if (only == Snapshot.NONE && count > 0) {
      assertThat(reader.edges(reader.load(vertex), type, direction, only, count - 1, found))
          .isFalse();
    }
  }
}

package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A random graph of documents. Its first team owns half of them, so a few thousand pass every
 * threshold of a node. Their titles share a long start, and the best ones are seldom public.
 *
 * <pre>
 * (User)-[:MEMBER_OF]->(Team)-[:OWNS]->(Doc)-[:IN]->(Folder)<-[:FOLLOWS]-(User)-[:RATED]->(Doc)
 * (Doc)-[:DENIES]->(Team)-[:MAY_SEE]->(Folder)
 * </pre>
 */
final class Office implements AutoCloseable {
  static final long START_MILLIS = 1_000_000;

  /** The user who asks, and is in the first two teams. */
  static final long ME = 6;

  private static final int TEAMS = 6;
  private static final int FOLDERS = 6;
  private static final int USERS = 30;

  /** More readers than an index files a document under. */
  private static final List<Long> CROWD =
      IntStream.range(0, 300).mapToObj(user -> (long) user).toList();

  final Graph graph = new Graph();
  final NaiveStore naive = new NaiveStore();

  private final Random random;
  private final String start;

  /** Whether each team's titles come after those of the team before. */
  private final boolean titlesGoByTeam;

  private final Map<Integer, Long> plays = new HashMap<>();
  private int docs;

  Office(long seed, int size) {
    random = new Random(new Random(seed).nextLong());
    start = List.of("Invoice ", "2027-01-10T", "", "https://example.org/é").get(random.nextInt(4));
    titlesGoByTeam = seed % 2 == 0;
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < TEAMS; i++) {
      changes.add(put(team(i), Map.of()));
      changes.add(put(folder(i), Map.of("closes", START_MILLIS + 70L * size)));
      changes.add(link(team(i), "MAY_SEE", folder(i)));
    }
    for (int i = 0; i < USERS; i++) {
      changes.add(put(user(i), Map.of()));
      for (int next = i; next < i + 2; next++) {
        changes.add(link(user(i), "MEMBER_OF", team(next % TEAMS)));
        changes.add(link(user(i), "FOLLOWS", folder(next % FOLDERS)));
      }
    }
    while (docs < size) {
      addDoc(random.nextInt(FOLDERS), 50_000 + random.nextLong(1000), docs, changes);
    }
    write(changes);
  }

  private void addDoc(int folder, long played, long at, List<Change> changes) {
    int id = docs++;
    int team = id < TEAMS ? id : id % 2 == 0 ? 0 : random.nextInt(TEAMS);
    Map<String, Object> values = new HashMap<>();
    int number = random.nextInt(100_000);
    boolean isExtreme = number < 25_000 || number >= 75_000;
    values.put(
        "title", id < TEAMS ? null : title(titlesGoByTeam ? 15_000 * team + number / 7 : number));
    values.put("public", !isExtreme && random.nextInt(10) == 0);
    values.put("readers", isExtreme && random.nextInt(20) == 0 ? CROWD : List.of(ME + 1 + id % 7));
    values.putAll(Map.of("team", (long) team, "at", at, "plays", played, "kind", id / 2 % 2L));
    values.put("state", random.nextInt(10) == 0 ? "open" : "done");
    plays.put(id, played);
    changes.add(put(doc(id), values));
    changes.add(link(team(team), "OWNS", doc(id)));
    changes.add(link(doc(id), "IN", folder(folder)));
    if (random.nextInt(3) == 0) {
      changes.add(link(doc(id), "DENIES", team(folder % TEAMS)));
    }
    for (int i = 0; id < 30 && i < 3; i++) {
      changes.add(link(user(ME + random.nextInt(4)), "RATED", doc(id)));
    }
  }

  private String title(int number) {
    return start + "%05d".formatted(number);
  }

  /** A change that hardly moves a total. */
  void play() {
    int id = random.nextInt(docs);
    write(List.of(put(doc(id), Map.of("plays", plays.merge(id, 1L, Long::sum)))));
  }

  /** Old documents that change how many a folder has, and not the sum of their plays. */
  void addUnplayed() {
    List<Change> changes = new ArrayList<>();
    for (int count = docs / 50; count >= 0; count--) {
      addDoc(0, 0, -docs, changes);
    }
    write(changes);
  }

  void changeAtRandom() {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      VertexId doc = doc(random.nextInt(docs));
      VertexId team = team(random.nextInt(3));
      changes.add(
          switch (random.nextInt(7)) {
            case 0 -> put(doc, Map.of("title", title(random.nextBoolean() ? i : 99_999 - i)));
            case 1 -> put(doc, Collections.singletonMap("title", null));
            case 2 -> put(doc, Map.of("state", "open", "at", 2L * docs + i));
            case 3 -> put(doc, Map.of("public", true));
            case 4 -> link(doc, "DENIES", team);
            case 5 -> link(user(ME), "MEMBER_OF", team);
            default -> unlink(user(ME), "MEMBER_OF", team(1 + random.nextInt(2)));
          });
    }
    write(changes);
  }

  private void write(List<Change> changes) {
    var commit = new Commit(List.of(), changes);
    assertThat(graph.apply(START_MILLIS, commit)).isInstanceOf(Committed.class);
    naive.apply(START_MILLIS, commit);
  }

  private static VertexId doc(int id) {
    return new VertexId("Doc", id);
  }

  private static VertexId team(int id) {
    return new VertexId("Team", id);
  }

  private static VertexId folder(int id) {
    return new VertexId("Folder", id);
  }

  private static VertexId user(long id) {
    return new VertexId("User", id);
  }

  @Override
  public void close() {
    graph.close();
  }
}

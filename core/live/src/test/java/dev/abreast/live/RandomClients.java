package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.check.GroupChecker;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Consoles that subscribe, modify, sync, read, stall and reconnect, as a seed decides. */
final class RandomClients {
  static final long FIRST_SEED_WITH_PATHS = 10_000;

  /** Seeds below 0 mostly have queries that start from ids, which may be row views. */
  private static final int QUERIES_FROM_IDS = 48;

  private static final int CONSOLES = 6;
  static final int LONGEST_GAP_MILLIS = 400;

  private static final class Client {
    Screen screen;
    long id;

    /** The highest revision that it asked for with a sync. */
    long synced;
  }

  private final Random random;
  private final Supplier<Screen> connect;
  private final List<Member> queries = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private long ids;

  /** Whether some groups ask for a gap between their pushes. */
  boolean asksForGaps;

  /** Few queries, so that groups share views. Some have a part in common. */
  RandomClients(long seed, Supplier<Screen> connect) {
    this.connect = connect;
    random = new Random(seed);
    var generator = new RandomQueries(seed);
    for (int i = 0; i < 8; i++) {
      queries.add(generator.next());
    }
    Stream.generate(generator::nextOfPanels).limit(queries.size()).forEach(queries::add);
    if (seed >= FIRST_SEED_WITH_PATHS) {
      Stream.generate(generator::nextOfPaths).limit(queries.size()).forEach(queries::add);
    }
    if (seed < 0) {
      Stream.generate(generator::nextFromIds).limit(QUERIES_FROM_IDS).forEach(queries::add);
    }
    String withPart =
        "MATCH (a)-[r]->() WITH a, count(r) AS n WHERE n > $least RETURN a.id AS id, n";
    LongStream.range(0, 3).forEach(n -> queries.add(new Member(withPart, Map.of("least", n))));
    queries.add(
        new Member(
            withPart.replace("-[r]->", "<-[r]-").replace("id, n", "id"), Map.of("least", 1L)));
    queries.add(new Member("MATCH (a)-[r]->() RETURN count(r) + timestamp() / 700 AS n"));
    queries.add(new Member("MATCH (a)-[r]->() RETURN count(r) % 2 AS flipsBack"));
    for (int i = 0; i < CONSOLES; i++) {
      clients.add(new Client());
      clients.getLast().screen = connect.get();
    }
  }

  /** Has them choose among these queries alone. */
  void useOnly(List<Member> others) {
    queries.clear();
    queries.addAll(others);
  }

  /** Has one console do one thing. */
  void act(long revision) {
    Client client = clients.get(random.nextInt(CONSOLES));
    Screen screen = client.screen;
    if (!screen.isWatching(client.id)) {
      client.id = ++ids;
      client.synced = 0;
      Map<String, Member> members = members(1 + random.nextInt(4));
      boolean hasGap = asksForGaps && random.nextInt(3) == 0;
      screen.subscribe(client.id, members, hasGap ? random.nextInt(LONGEST_GAP_MILLIS) : 0);
      return;
    }
    switch (random.nextInt(12)) {
      case 0 -> screen.send(new Request.Modify(client.id, members(1), List.of()));
      case 1 -> replaceAMember(client);
      case 2 -> {
        client.synced = Math.max(client.synced, revision);
        screen.send(new Request.Sync(client.id, revision));
      }
      case 3 -> screen.send(new Request.Query(++ids, members(2), new Freshness.Latest(), 2000));
      case 4 -> reconnect(client);
      case 5 -> {
        screen.send(new Request.Unsubscribe(client.id));
        client.id = 0;
      }
      case 6, 7 -> screen.setWritable(false);
      default -> screen.setWritable(true);
    }
  }

  private void replaceAMember(Client client) {
    GroupChecker.State state = client.screen.settledState(client.id);
    if (state != null) {
      String old = state.members().keySet().iterator().next();
      client.screen.send(new Request.Modify(client.id, Map.of("m" + ++ids, query()), List.of(old)));
    }
  }

  private void reconnect(Client client) {
    GroupChecker.State state = client.screen.state(client.id);
    checkRefusals(client);
    client.screen.close();
    client.screen = connect.get();
    if (state != null) {
      client.screen.resume(client.id, state);
    }
  }

  private Map<String, Member> members(int count) {
    var members = new LinkedHashMap<String, Member>();
    while (members.size() < count) {
      members.put("p" + random.nextInt(5), query());
    }
    return members;
  }

  private Member query() {
    return queries.get(random.nextInt(queries.size()));
  }

  void unstall() {
    clients.forEach(client -> client.screen.setWritable(true));
  }

  void close() {
    clients.forEach(client -> client.screen.close());
  }

  /** Checks, once the node rests, that no group is owed anything. */
  void checkUpToDate(History history) {
    for (Client client : clients) {
      checkRefusals(client);
      if (client.screen.isWatching(client.id)) {
        GroupChecker.State state = client.screen.state(client.id);
        assertThat(state.revision()).isGreaterThanOrEqualTo(client.synced);
        assertThat(client.screen.hasModifyPending(client.id)).isFalse();
        history.checkUnchangedAt(history.newest().revision(), state);
      }
    }
  }

  /** A group or read may be refused only because the node fell far behind. */
  private static void checkRefusals(Client client) {
    for (Response response : client.screen.read()) {
      if (response instanceof Response.Refused refused) {
        assertThat(refused.failure().message()).containsAnyOf("history", "no group", "cannot keep");
      }
    }
  }
}

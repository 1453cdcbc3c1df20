package dev.abreast.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Lane;
import dev.abreast.live.console.Outlet;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The program that {@link HeapAccountTest} runs. Its clients keep nothing of what they get. */
final class HeapScenes {
  @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
  enum Scene {
    STORM(HeapScenes::storm),
    STALLED_CONSOLES(scenes -> scenes.consolesFallBehind(0)),
    THROTTLED_CONSOLES(scenes -> scenes.consolesFallBehind(60_000)),
    UNSENT_SNAPSHOTS(HeapScenes::unsentSnapshots),
    ROW_ERRORS(HeapScenes::rowErrors),
    NAMED_LIST(HeapScenes::namedList),
    LONG_FILTERS(scenes -> scenes.filters(8, 250, 1)),
    FILTERS_OF_MANY_HUBS(scenes -> scenes.filters(1, 60, 20)),
    WIDE_GROUPS(scenes -> scenes.wideRows("WITH slot, count(*) AS n RETURN max(n)")),
    WIDE_RANKING(scenes -> scenes.wideRows("WITH slot ORDER BY slot DESC LIMIT 1 RETURN count(*)")),
    LONG_IDS(HeapScenes::longIds),
    PAUSED_ROWS(HeapScenes::pausedRows),
    FAILED_ROWS(HeapScenes::failedRows),
    SAMPLED_VALUES(HeapScenes::sampledValues),
    WIDE_EXPLAIN(HeapScenes::wideExplain),
    WIDE_TEXT(HeapScenes::wideText),
    LARGE_VALUES_UNDER_G1(HeapScenes::largeValuesUnderG1, "G1GC"),
    LARGE_VALUES_UNDER_ZGC(HeapScenes::largeValuesUnderZgc, "ZGC"),
    LARGE_TABLES(HeapScenes::largeTables, "ZGC"),
    LONG_LISTS_UNDER_G1(scenes -> scenes.listsOfBooleans(1, 132_000), "G1GC"),
    LISTS_WITH_WIDE_REFERENCES(scenes -> scenes.listsOfBooleans(100, 1240)),
    REWRITTEN_VALUES(scenes -> scenes.rewrite(1, 400_000, true)),
    REWRITTEN_ROWS(scenes -> scenes.rewrite(400, 1000, true)),
    REWRITTEN_FOR_STALLED_CONSOLES(scenes -> scenes.rewrite(400, 1000, false)),
    STARTING_OVER(HeapScenes::startingOver),
    GENERATED(HeapScenes::generated);

    final String collector;
    private final Consumer<HeapScenes> play;

    Scene(Consumer<HeapScenes> play) {
      this(play, "SerialGC");
    }

    Scene(Consumer<HeapScenes> play, String collector) {
      this.play = play;
      this.collector = collector;
    }
  }

  private static final String PRICES =
      "MATCH (r:Rate {id: 1}), (i:Item) RETURN i.id, i.text + toString(r.rate)";

  /** Its apostrophe is outside Latin-1. */
  private static final String WIDE = "the driver’s " + "x".repeat(900);

  /** Just too long to share a page with others, in a heap of this size. */
  private static final String LARGE = "x".repeat(530_000);

  private final TestNode node = new TestNode(HeapGauge.OPTIONS);
  private final Lane lane = node.engine.lane(node.laneThreads.getFirst());
  private final List<Client> clients = new ArrayList<>();
  private HeapGauge gauge;
  private long rate;

  private HeapScenes() {}

  static void main(String[] arguments) {
    Scene.valueOf(arguments[0]).play.accept(new HeapScenes());
  }

  private void storm() {
    load(1, i -> put("Map", i, "svg", "x".repeat(1 << 20)));
    for (int i = 0; i < 200; i++) {
      new Client().watch("MATCH (m:Map {id: 0}) RETURN m.svg, " + i);
    }
    runChecking(10);
    assertThat(clients.stream().filter(client -> client.pushes > 0)).hasSizeGreaterThan(10);
  }

  private void consolesFallBehind(long everyMillis) {
    load(2000, i -> put("Item", i, "text", "x".repeat(1000)));
    changeRate();
    for (int i = 0; i < 30; i++) {
      var client = new Client();
      client.send("subscribe", "'every_ms':%d,".formatted(everyMillis) + members(1, text(PRICES)));
      node.settle();
      client.isWritable = everyMillis > 0;
      changeRate();
      node.pass(500);
    }
    gauge.check(true);
    clients.forEach(Client::resume);
    node.pass(everyMillis + 500);
    assertThat(clients).allMatch(client -> client.pushes == 2 && client.refusals.isEmpty());
  }

  private void unsentSnapshots() {
    commit(put("Map", 0, "svg", "x".repeat(120)));
    load(6000, i -> put("Item", i, "n", 1L));
    var client = new Client();
    client.stallsAfterPush = true;
    client.isWritable = false;
    for (int i = 0; i < 80; i++) {
      client.watch("MATCH (m:Map {id: 0}), (:Item) RETURN m.svg, " + i);
      node.settle();
    }
    // The pushes are all begun while the connection still has room.
    client.resume();
    node.pass(1000);
    gauge.check(true);
    client.stallsAfterPush = false;
    client.resume();
    node.settle();
    assertThat(client.refusals).isEmpty();
    assertThat(client.pushes).isEqualTo(80);
  }

  private void rowErrors() {
    load(20_000, i -> put("Load", i, "due", "2027-01-15 " + i));
    var client = new Client();
    for (int hour = 0; hour < 5; hour++) {
      client.watch("MATCH (l:Load) WHERE datetime(l.due).hour = %d RETURN l.id".formatted(hour));
    }
    runChecking(100);
    assertThat(client.pushes).isEqualTo(5);
  }

  private void namedList() {
    List<Long> zips = LongStream.range(100_000, 150_000).boxed().toList();
    define("MATCH (t:Truck {id: 1}) WHERE t.zip IN $zips RETURN t.id", Map.of("zips", zips));
    var client = new Client();
    for (int i = 0; i < 200; i++) {
      client.send("subscribe", members(1, "{'name':'q'}"));
    }
    runChecking(200);
    assertThat(client.pushes).isEqualTo(200);
    client.send("subscribe", members(1000, "{'name':'q'}"));
    runChecking(200);
  }

  /** Each view tests some properties of its hubs' loads against a list of its own. */
  private void filters(int tests, int values, int hubs) {
    load(hubs, i -> put("Carrier", i, "n", 1L));
    load(100 * hubs, i -> put("Load", i, "stop0", (long) i));
    load(100 * hubs, i -> link(new VertexId("Carrier", i % hubs), new VertexId("Load", i)));
    String filter =
        IntStream.range(0, tests)
            .mapToObj("l.stop%d IN $stops"::formatted)
            .collect(Collectors.joining(" OR "));
    String query =
        "MATCH (c:Carrier)-[:TO]->(l:Load) WHERE c.id IN %s AND (%s) RETURN l.id ORDER BY l.due LIMIT 5"
            .formatted(IntStream.range(0, hubs).boxed().toList(), filter);
    var client = new Client();
    for (int i = 0; i < 200; i++) {
      List<Integer> stops = IntStream.range(100 * i, 100 * i + values).boxed().toList();
      client.send(
          "subscribe", members(1, "{'query':'%s','params':{'stops':%s}}".formatted(query, stops)));
      node.settle();
    }
    gauge.check(false);
    assertThat(client.pushes).isGreaterThan(20);
  }

  /** Each row has many short texts, which no later clause reads. */
  private void wideRows(String ending) {
    load(20, i -> put("Load", i, "note", "я".repeat(63)));
    load(20, i -> link(new VertexId("Load", 0), new VertexId("Load", i)));
    String texts =
        IntStream.range(0, 140)
            .mapToObj(i -> ", note + `%s%d` AS t%d".formatted("ю".repeat(59), i, i))
            .collect(Collectors.joining());
    String query =
        "MATCH (:Load {id: 0})-[:TO]->(l:Load) WITH max(l.note) AS note UNWIND $slots AS slot"
            + " WITH slot%s %s".formatted(texts, ending);
    List<Integer> slots = IntStream.range(0, 8000).boxed().toList();
    var client = new Client();
    client.send(
        "subscribe", members(1, "{'query':'%s','params':{'slots':%s}}".formatted(query, slots)));
    node.settle();
    assertThat(client.pushes).isEqualTo(1);
  }

  private static Change link(VertexId from, VertexId to) {
    return new Change.Link(new EdgeId(from, "TO", to), Update.NONE);
  }

  private void longIds() {
    String pad = "u".repeat(900);
    IntFunction<VertexId> page = i -> new VertexId("Page", i % 500 + pad);
    load(500, i -> new Change.Put(page.apply(i), Update.NONE));
    load(
        500,
        i -> new Change.Link(new EdgeId(page.apply(i), "TO", page.apply(i + 1), pad), Update.NONE));
    var client = new Client();
    for (int i = 0; i < 10; i++) {
      client.watch("MATCH p = (:Page)-[:TO]->() RETURN %d, count(DISTINCT p)".formatted(i));
    }
    runChecking(100);
    assertThat(client.pushes).isGreaterThan(3);
  }

  private void pausedRows() {
    load(1, i -> put("Doc", i, "text", "ab ".repeat(25_000)));
    for (int i = 0; i < 100; i++) {
      new Client()
          .watch(
              "MATCH (d:Doc {id: 0}) WITH split(d.text, ' ') AS w RETURN size(w), w[%d]"
                  .formatted(i));
    }
    runChecking(20);
    assertThat(clients).anyMatch(client -> client.pushes > 0);
  }

  private void failedRows() {
    load(1, i -> put("Doc", i, "text", "ab ".repeat(60_000)));
    for (int i = 0; i < 50; i++) {
      new Client()
          .watch(
              "MATCH (d:Doc {id: 0}) WITH split(d.text, ' ') AS w RETURN w, w + %d".formatted(i));
    }
    runChecking(5);
    assertThat(clients).allMatch(client -> client.refusals.equals(List.of("too_expensive")));
  }

  private void sampledValues() {
    for (int i = 0; i < 250; i++) {
      commit(put("Doc", i, "body", i + "x".repeat(1 << 20)));
    }
    var client = new Client();
    client.send("explain", members(1, text("MATCH (d:Doc) WHERE d.body = '' RETURN d.id")));
    node.settle();
    assertThat(client.answers).isOne();
    assertThat(client.refusals).isEmpty();
  }

  private void wideExplain() {
    define(
        "MATCH (u:User) WHERE $words CONTAINS u.name RETURN u.id",
        Map.of("words", "x".repeat(900_000)));
    var client = new Client();
    client.send("explain", members(1000, "{'name':'q'}"));
    node.settle();
    assertThat(client.refusals).containsExactly("too_large");
  }

  private void wideText() {
    load(500, i -> put("Note", i, "text", WIDE + i));
    fillWith("MATCH (n:Note) RETURN n.text");
    gauge.checkClosely();
  }

  private void largeValuesUnderG1() {
    load(1, i -> put("Plan", i, "text", LARGE));
    fillWith("MATCH (p:Plan) RETURN p.text");
    gauge.checkClosely();
  }

  private void largeValuesUnderZgc() {
    load(1, i -> put("Plan", i, "text", LARGE));
    fillWith("MATCH (p:Plan) RETURN p.text");
    gauge.check(false);
  }

  private void largeTables() {
    load(25_000, i -> put("Item", i, "price", (long) i));
    fillWith("MATCH (i:Item) RETURN count(DISTINCT i.price)");
    gauge.check(false);
  }

  private void listsOfBooleans(int count, int length) {
    load(count, i -> put("Room", i, "free", Collections.nCopies(length, true)));
    fillWith("MATCH (r:Room) RETURN r.id, r.free");
    gauge.checkWithinBudget();
  }

  /** One commit changes every row of a full node. */
  private void rewrite(int rows, int length, boolean areRead) {
    load(rows, i -> put("Doc", i, "text", i + "x".repeat(length)));
    fillWith("MATCH (d:Doc) RETURN d.text");
    clients.removeLast();
    clients.forEach(client -> client.isWritable = areRead);
    commit(
        IntStream.range(0, rows)
            .mapToObj(i -> put("Doc", i, "text", i + "y".repeat(length)))
            .toArray(Change[]::new));
    for (int steps = 1; node.threads.step(); steps++) {
      if (steps % 100 == 0) {
        gauge.checkWithinBudget();
      }
    }
    gauge.checkWithinBudget();
    clients.forEach(Client::resume);
    node.settle();
    assertThat(clients.stream().flatMap(client -> client.refusals.stream())).isEmpty();
    assertThat(clients).allMatch(client -> client.pushes == 2);
  }

  /** Every view of a full node is evaluated again, and comes to the rows that it had. */
  private void startingOver() {
    IntFunction<Change> doc = i -> put("Doc", i, "text", i + "x".repeat(1000));
    load(400, doc);
    fillWith("MATCH (d:Doc) RETURN d.text");
    clients.removeLast();
    var copy = new Graph();
    var all = Commit.of(IntStream.range(0, 400).mapToObj(doc).toArray(Change[]::new));
    assertThat(copy.apply(node.wallMillis, all)).isInstanceOf(Committed.class);
    node.engine.replaceGraph(copy);
    node.settle();
    gauge.checkWithinBudget();
    assertThat(node.engine.stats().resyncs()).isEqualTo(clients.size());
    assertThat(clients).allMatch(client -> client.refusals.isEmpty());
  }

  /** Opens views that differ in a last column, until one is refused. */
  private void fillWith(String query) {
    Client client;
    do {
      client = new Client();
      client.watch(query + ", " + clients.size());
      node.settle();
    } while (client.refusals.isEmpty());
    assertThat(client.refusals).containsExactly("overloaded");
    assertThat(clients).hasSizeGreaterThan(2);
  }

  /** Random queries, reads, stalls, departures and rewrites, each of which may meet the others. */
  private void generated() {
    var random = new Random(1);
    load(1000, i -> put("Item", i, "text", (i + " ").repeat(i % 100)));
    load(
        2000,
        i ->
            new Change.Link(
                new EdgeId(
                    new VertexId("Item", i / 2), "TO", new VertexId("Item", random.nextInt(1000))),
                Update.NONE));
    changeRate();
    for (int round = 0; round < 60; round++) {
      for (int i = random.nextInt(4) == 0 ? 10 : 2; i > 0; i--) {
        new Client()
            .send(
                random.nextInt(4) == 0 ? "query" : "subscribe",
                members(1, text(HeapQueries.next(random))));
      }
      node.threads.run(random.nextInt(100));
      gauge.check(true);
      Client client = clients.get(random.nextInt(clients.size()));
      switch (random.nextInt(6)) {
        case 0 -> changeRate();
        case 1 -> client.resume();
        case 2 -> client.console.close();
        default -> client.isWritable = false;
      }
      node.pass(500);
    }
    assertThat(clients.stream().flatMap(client -> client.refusals.stream()))
        .isSubsetOf("overloaded", "too_expensive");
    assertThat(clients.stream().filter(client -> client.pushes > 0)).hasSizeGreaterThan(30);

    clients.forEach(client -> client.console.close());
    node.pass(40_000);
    assertThat(node.engine.context.memory.bytes()).isZero();
    gauge.check(false);
  }

  private void runChecking(int stepsBetween) {
    for (int steps = 1; node.threads.step(); steps++) {
      if (steps % stepsBetween == 0) {
        gauge.check(false);
      }
    }
    gauge.check(false);
  }

  private void changeRate() {
    commit(put("Rate", 1, "rate", ++rate));
    node.settle();
  }

  private void load(int count, IntFunction<Change> change) {
    commit(IntStream.range(0, count).mapToObj(change).toArray(Change[]::new));
    gauge = new HeapGauge(node.engine);
  }

  private void define(String query, Map<String, Object> params) {
    var definition = new Definition.Query(new Member(query, params), true).marked();
    apply(CommitCodec.defining(Map.of("q", definition), false));
    gauge = new HeapGauge(node.engine);
  }

  private void commit(Change... changes) {
    apply(CommitCodec.encode(Commit.of(changes)));
  }

  /** Not through the test node, which would keep the commit for its oracle. */
  private void apply(byte[] commit) {
    assertThat(node.engine.context.graph.apply(node.wallMillis, List.of(commit)).outcomes())
        .hasExactlyElementsOfTypes(Committed.class);
    node.engine.onRevision();
  }

  private static Change put(String label, int id, String property, Object value) {
    return new Change.Put(new VertexId(label, id), Update.setting(Map.of(property, value)));
  }

  /** In a query, a backquote stands for a single quote, and in JSON that stands for a double. */
  private static String text(String query) {
    return "{'query':'%s'}".formatted(query.replace('\'', '`'));
  }

  private static String members(int count, String member) {
    return IntStream.range(0, count)
        .mapToObj(i -> "'m%d':%s".formatted(i, member))
        .collect(Collectors.joining(",", "'members':{", "}"));
  }

  private final class Client implements Outlet {
    final Console console = lane.open(this);
    final List<String> refusals = new ArrayList<>();
    boolean isWritable = true;
    boolean stallsAfterPush;
    int pushes;
    int answers;
    private long id;

    Client() {
      clients.add(this);
    }

    void watch(String query) {
      send("subscribe", members(1, text(query)));
    }

    void send(String op, String fields) {
      String request = "{'op':'%s','id':%d,%s}".formatted(op, ++id, fields);
      byte[] json = request.replace('\'', '"').replace('`', '\'').getBytes(UTF_8);
      console.handle(RequestJson.decode(json, 0, json.length, null));
    }

    void resume() {
      isWritable = true;
      console.onWritable();
    }

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
      switch (ResponseJson.decode(bytes, offset, length)) {
        case Response.Push _ -> {
          pushes++;
          isWritable &= !stallsAfterPush;
        }
        case Response.Refused refused -> refusals.add(refused.failure().code().wireName());
        case Response.Result _, Response.Explained _ -> answers++;
        case null, default -> {}
      }
    }

    @Override
    public void flush() {}
  }
}

package dev.abreast.server.warm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * The requests of a warm-up. They are as varied as users' are, since the compiler leaves out every
 * branch that it has not seen taken. One thread uses it.
 */
final class Script {
  private static final int ZONES = 100;
  private static final int KINDS = 6;
  private static final int MEMBERS = 6;
  private static final int VALUES = 1000;
  private static final int CHANGES_IN_LOAD = 200;

  private static final String GUARD =
      "MATCH (u:User {id: $user})-[:OWNS]->(i:Item) WHERE i.size < $size OR u.score >= 0 RETURN i";

  private static final List<String> STATEMENTS =
      List.of(
          "MATCH (u:User {id: $user}), (i:Item {id: $item}) SET u.score = u.score + 1, i.size = $size",
          "MATCH (:User {id: $user})-[:OWNS]->(i:Item)-[r:IN]->(), (b:Box {id: $box})"
              + " WITH i, r, b ORDER BY i.price, i.id LIMIT 1 DELETE r CREATE (i)-[:IN {at: $size}]->(b)"
              + " RETURN i.id AS item",
          "MATCH (u:User {id: $user}) MERGE (n:Note {id: $item}) SET n += {size: $size} MERGE (n)-[:BY]->(u)",
          "MATCH (n:Note {id: $item}) DETACH DELETE n",
          "MATCH (k:Kind {id: $size % 6}), (b:Box {id: $box})-[:AT]->(t:Team) WHERE t.open AND b.name <> t.name"
              + " CREATE (b)<-[:ABOUT]-(:Memo {name: b.name, at: timestamp()})"
              + " SET k.total = coalesce(k.total, 0.5) + b.x",
          "UNWIND [$size % 6, $size % 5] AS kind MATCH (k:Kind {id: kind}), (b:Box {id: $box})"
              + " OPTIONAL MATCH (b)<-[:ABOUT]-(m:Memo) DETACH DELETE m SET k.total = k.total - 2 * $size");

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> queries;
  private final int users;
  private final int items;
  private final int boxes;
  private final int teams;
  private long commits;
  private int groups;

  Script(int users) throws IOException {
    this.users = users;
    items = 12 * users;
    boxes = 3 * users;
    teams = 2 * users / 5;
    try (InputStream file = requireNonNull(Script.class.getResourceAsStream("queries.cypher"))) {
      queries = new String(file.readAllBytes(), UTF_8).lines().toList();
    }
  }

  /** The commits that make the graph. */
  List<String> load() {
    List<String> changes = new ArrayList<>();
    for (int kind = 0; kind < KINDS; kind++) {
      changes.add(put("Kind", kind, "'name':'kind " + kind + "'"));
    }
    for (int team = 0; team < teams; team++) {
      String rest = "','open':true,'limit':" + 15 * VALUES + ",'zone':" + team % ZONES;
      changes.add(put("Team", team, "'name':'team " + team + rest));
    }
    IntStream.range(0, users)
        .forEach(user -> changes.add(put("User", user, "'name':'User " + user + "','score':0")));
    for (int link = 0; link < 6 * teams; link++) {
      String far = link < teams ? vertex("Team", 0) : any("Team", teams);
      changes.add(link(vertex("Team", link % teams), "NEAR", far, "'cost':" + value()));
    }
    for (int box = 0; box < boxes; box++) {
      String vertex = vertex("Box", box);
      changes.add(put("Box", box, "'name':'box " + box + "'," + position()));
      changes.add(link(vertex, "AT", any("Team", teams), ""));
      changes.add(link(any("User", users), "KEEPS", vertex, ""));
      changes.add(link(any("User", users), "KNOWS", any("User", users), ""));
      changes.add(link(any("User", users), "JOINED", any("Team", teams), ""));
    }
    IntStream.range(0, items).forEach(item -> changes.add(newItem(item)));
    List<String> load = new ArrayList<>();
    for (int at = 0; at < changes.size(); at += CHANGES_IN_LOAD) {
      int end = Math.min(changes.size(), at + CHANGES_IN_LOAD);
      load.add(commit("", String.join(",", changes.subList(at, end))));
    }
    return load;
  }

  /** A group whose views are those of no other round, with some texts that no other group has. */
  String subscribe(int round, long after) {
    String resume = after == 0 ? "" : ",'after':" + after + ",'fingerprint':'0'";
    return json("{'op':'subscribe','id':1" + resume + ",'members':") + members(round) + "}";
  }

  String query(int round) {
    return json("{'op':'query','id':2,'members':") + members(round) + "}";
  }

  private String members(int round) {
    int me = groups++ % users;
    String params =
        json(
            "{'me':%s,'team':%d,'zone':%d,'kind':%d,'low':%d,'skip':%d}"
                .formatted(id("User", me), me % teams, me % ZONES, me % KINDS, value(), me % 3));
    var members = new StringJoiner(",", "{", "}");
    for (int member = 0; member < MEMBERS; member++) {
      String text =
          queries
              .get(random.nextInt(queries.size()))
              .replace("@", "round" + round)
              .replace("#", Integer.toString(value()))
              .replace("i.note", "i.note" + random.nextInt(users));
      members.add("\"m" + member + "\":{\"query\":\"" + text + "\",\"params\":" + params + "}");
    }
    return members.toString();
  }

  /** One small commit. */
  String nextCommit() {
    int number = random.nextInt(items);
    String item = vertex("Item", number);
    String exists = "{'exists':" + item + "}";
    return switch (random.nextInt(18)) {
      case 0, 1, 2 -> commit("", put("Box", random.nextInt(boxes), position()));
      case 3, 4, 5 -> commit("", "{'put':" + item + ",'if_exists':true,'set':{" + sizes() + "}}");
      case 6 -> commit("", "{'put':" + any("User", users) + ",'add':{'score':1}}");
      case 7 ->
          commit(
              exists + ",{'exists':" + any("Team", teams) + ",'with':{'open':true}}",
              unlink(item, "IN", "null") + "," + link(item, "IN", any("Box", boxes), "'at':1"));
      case 8 ->
          commit(
              "{'exists':[null,'OWNS'," + item + "]}",
              unlink("null", "OWNS", item) + "," + link(any("User", users), "OWNS", item, ""));
      case 9 -> commit(exists, "{'delete':" + item + "}");
      case 10, 11, 12, 13, 14, 15 -> {
        String params =
            "','params':{'item':%s,'user':%s,'box':%s,'size':%d}}"
                .formatted(
                    id("Item", number),
                    id("User", random.nextInt(users)),
                    id("Box", random.nextInt(boxes)),
                    value());
        yield commit(
            "{'some':'" + GUARD + params,
            "{'cypher':'" + STATEMENTS.get(random.nextInt(STATEMENTS.size())) + params);
      }
      default -> commit("{'absent':[" + item + ",'IN',null]}", newItem(number));
    };
  }

  /** A commit that changes many groups. */
  String hotCommit(boolean open) {
    return commit("", put("Team", 0, "'open':" + open));
  }

  private String newItem(int number) {
    String item = vertex("Item", number);
    return String.join(
        ",",
        put("Item", number, "'name':'item " + number + "','limit':" + value() + "," + sizes()),
        link(any("User", users), "OWNS", item, ""),
        link(item, "IN", any("Box", boxes), ""),
        link(item, "FOR", any("Team", teams), ""),
        link(item, "IS", any("Kind", KINDS), "'grade':" + number % 3));
  }

  private String commit(String guards, String changes) {
    long seq = ++commits;
    String guarded = guards.isEmpty() ? "" : ",'if':[" + guards + "]";
    return json(
        "{'op':'commit','id':"
            + seq
            + ",'writer':'w','seq':"
            + seq
            + guarded
            + ",'do':["
            + changes
            + "]}");
  }

  private String sizes() {
    return "'size':" + value() + ",'price':" + value() / 8.0 + ",'seen':" + (commits + (1L << 40));
  }

  private String position() {
    return "'x':" + value() * 1.001 + ",'y':" + value() * 1.001;
  }

  private int value() {
    return random.nextInt(VALUES);
  }

  private String any(String label, int count) {
    return vertex(label, random.nextInt(count));
  }

  private static String put(String label, int number, String properties) {
    return "{'put':" + vertex(label, number) + ",'set':{" + properties + "}}";
  }

  private static String link(String from, String type, String to, String properties) {
    String set = properties.isEmpty() ? "" : ",'set':{" + properties + "}";
    return "{'link':[" + from + ",'" + type + "'," + to + "]" + set + "}";
  }

  private static String unlink(String from, String type, String to) {
    return "{'unlink':[" + from + ",'" + type + "'," + to + "]}";
  }

  private static String vertex(String label, int number) {
    return "['" + label + "'," + id(label, number) + "]";
  }

  /** Some ids are strings, and some numbers. */
  private static String id(String label, int number) {
    boolean isText = label.equals("Box") || (label.equals("User") && number % 2 == 0);
    return isText ? "'id-" + number + "'" : Integer.toString(number);
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}

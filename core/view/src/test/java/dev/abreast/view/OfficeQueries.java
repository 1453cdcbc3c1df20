package dev.abreast.view;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Draws queries and policies of an {@link Office}. */
final class OfficeQueries {
  static final Map<String, Object> PARAMETERS =
      Map.of("me", Office.ME, "f", 0L, "auth.sub", Office.ME, "auth.teams", List.of(0L, 1L));

  private static final String ME = "(:User {id: $auth.sub})";
  private static final String FOLLOWED = "MATCH (me:User {id: $me})-[:FOLLOWS]->(f:Folder)";

  private final Random random;

  /** The number of the choice that goes another way than the seed says. */
  private final int varied;

  private int choices;

  OfficeQueries(long seed) {
    this(seed, -1);
  }

  private OfficeQueries(long seed, int varied) {
    random = new Random(new Random(seed).nextLong());
    this.varied = varied;
  }

  /** A text, and those that differ from it in one choice. Such queries share the most. */
  static List<String> withTwins(long seed, Function<OfficeQueries, String> kind) {
    var first = new OfficeQueries(seed);
    var _ = kind.apply(first);
    return IntStream.range(-1, first.choices)
        .mapToObj(choice -> kind.apply(new OfficeQueries(seed, choice)))
        .distinct()
        .toList();
  }

  private String pick(String... options) {
    int shift = choices++ == varied ? 1 : 0;
    return options[(random.nextInt(options.length) + shift) % options.length];
  }

  String rankingByText() {
    String isPublic =
        pick("d.public <> false", "NOT d.public = false", "d.public <> false", "d.public");
    String owned = "(:User {id: $me})-[:MEMBER_OF]->(:Team)-[:OWNS]->(d:Doc)";
    return pick(
            "MATCH (me:User {id: $me}) MATCH (d:Doc)"
                + " WHERE "
                + isPublic
                + " OR EXISTS { (me)-[:MEMBER_OF]->(:Team)-[:OWNS]->(d) }",
            "CALL { MATCH (d:Doc) WHERE "
                + isPublic
                + " RETURN d UNION MATCH "
                + owned
                + " RETURN d }",
            "MATCH (d:Doc)",
            "CALL { MATCH " + owned + " RETURN d UNION ALL MATCH (d:Doc {kind: 1}) RETURN d }",
            "MATCH " + owned)
        + " RETURN d.id, d.title ORDER BY d.title"
        + pick("", " DESC")
        + ", d.id"
        + pick(" LIMIT 5", " SKIP 4 LIMIT 8");
  }

  String totals() {
    String total = pick("sum", "avg", "sum", "avg", "max", "count") + "(d.plays)";
    return FOLLOWED
        + "<-[:IN]-(d:Doc) WITH f, d ORDER BY d.at DESC, d.id RETURN "
        + pick("d.kind", "d.kind", "f.id")
        + " AS k, "
        + pick("collect(d.id)[..3], ", "collect(d.id)[..2], ", "")
        + pick("round(%s / 1000)", "%s > 45000", "toInteger(%s) / 2000").formatted(total)
        + " AS n ORDER BY k";
  }

  String stagesWithTheClock() {
    return FOLLOWED
        + " WITH f, timestamp() + "
        + pick("1001", "307", "60000")
        + " * "
        + counted()
        + " AS due "
        + pick(
                "RETURN f.id, due > f.closes, %s AS n",
                "WITH f, due, %s AS n RETURN f.id, due > f.closes, n",
                "WITH f, due WHERE %s > 0 RETURN f.id, due > f.closes")
            .formatted(counted())
        + " ORDER BY f.id";
  }

  private String counted() {
    return "COUNT { (f)<-[:IN]-(:Doc {%s}) }"
        .formatted(pick("state: 'open'", "state: 'done'", "kind: 1"));
  }

  String underPolicies() {
    String rated = pick("-[:RATED*1]->", "-[:RATED]->", "-[:RATED]->{1}", "-[:RATED*1..2]->");
    String order = pick("d.at DESC", "d.title DESC", "d.title");
    String end = pick("RETURN d.id ORDER BY " + order + ", d.id LIMIT 6", "RETURN count(*)");
    return pick(
        "MATCH (:Folder {id: $f})<-[:IN]-(d:Doc) " + end,
        "MATCH (d:Doc) " + end,
        "MATCH " + ME + rated + "(d:Doc)<-[:RATED]-(:User) " + end,
        "MATCH (:Team {id: $f})-[:OWNS]->(d:Doc)-[:IN]->(:Folder) " + end);
  }

  Map<String, String> policiesOfLabels() {
    String steps =
        "<-[:MAY_SEE]-(:Team) ((t)<-[:MEMBER_OF]-() WHERE NOT (this)-[:DENIES]->(t)){1,%s} "
                .formatted(pick("8", "8", "3"))
            + ME;
    String teams = ME + "-[:MEMBER_OF]->(t:Team) | " + pick("t", "t.id", "t", "[t]");
    String visible =
        pick(
            "EXISTS { (this)-[:IN" + pick("", "*1..3") + "]->(:Folder)" + steps + " }",
            "$auth.sub IN this.readers OR this.team IN $auth.teams",
            "this.team IN [" + teams + "]",
            "this.kind = 1");
    return Map.of("Doc", visible, "Folder", "true", "Team", "true", "User", "true");
  }

  Map<String, String> policiesOfTypes() {
    return Map.of(
        "RATED",
        pick(ME + "-[this:RATED]->()", ME + "-[this:RATED]->()", ME + "-[this]->()"),
        "IN",
        pick("true", "true", "true", "()-[this]->(:Folder)<-[:FOLLOWS]-" + ME));
  }
}

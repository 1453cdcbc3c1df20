package dev.abreast.oracle;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.WriteRules;
import dev.abreast.model.Definition;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeded policies for the random graphs, and what they leave of one, found element by element. */
public final class RandomPolicies {
  public static final Set<String> LABELS = Set.copyOf(TinySchema.LABELS);

  private static final Map<String, Object> CLAIMS =
      Map.of("auth.n", 1L, "auth.ns", List.of(0L, 1L, 3L), "auth.id", TinySchema.IDS.getFirst());

  public final Policies policies;
  public final Policies.Use use;

  private final Dice dice;

  /** Policies and queries share these hops, so that some imply others. */
  private final String toUser;

  /** By label, the part of its condition that leads from a vertex on the way to the caller. */
  private final Map<String, Tail> tails = new HashMap<>();

  /** The vertex must have {@code needs} for rows to follow it. */
  private record Tail(String holds, String firstArrow, String needs) {}

  private final String middle;
  private final String toMiddle;

  public RandomPolicies(long seed) {
    dice = new Dice(seed);
    use = seed % 5 == 4 ? Policies.Use.OWN : Policies.Use.NAMED;
    toUser =
        arrow()
            + "(u"
            + dice.pick("", ":" + dice.pick(TinySchema.LABELS))
            + dice.pick(" {id: $auth.id})", " WHERE u.n >= $auth.n)", " WHERE u.n <> 2)");
    middle = dice.pick(TinySchema.LABELS);
    toMiddle = arrow() + "(m:" + middle + ")";
    Map<String, String> labels = new HashMap<>();
    Map<String, String> types = new HashMap<>();
    for (String label : TinySchema.LABELS) {
      if (labels.isEmpty() || dice.chance(80)) {
        labels.put(label, dice.chance(50) ? plain() : byEdges(label));
      }
    }
    for (String type : TinySchema.TYPES) {
      if (dice.chance(use == Policies.Use.OWN ? 85 : 40)) {
        types.put(type, dice.chance(80) ? plain() : "startNode(this).n >= $auth.n");
      } else if (use != Policies.Use.OWN && seed % 7 != 0) {
        types.put(type, Definition.Policy.PUBLIC);
      }
    }
    List<Definition> all = new ArrayList<>();
    labels.forEach(
        (label, visible) -> all.add(new Definition.Policy(false, label, visible).restated()));
    types.forEach(
        (type, visible) -> all.add(new Definition.Policy(true, type, visible).restated()));
    policies = Policies.among(all);
  }

  private String arrow() {
    return dice.pick("-[:%s]->", "<-[:%s]-", "-[:%s]-").formatted(dice.pick(TinySchema.TYPES));
  }

  private String plain() {
    return dice.pick(
        "true",
        "true",
        "this.n = $auth.n",
        "this.n = $auth.n",
        "this.n <> $auth.n",
        "this.n IN $auth.ns",
        "this.n >= $auth.n AND this.s IS NOT NULL",
        "6 / this.n > $auth.n",
        "this.n = $auth.n OR any(x IN this.l WHERE x IN $auth.ns)");
  }

  private String byEdges(String label) {
    String way = "EXISTS { (this)" + (label.equals(middle) ? "" : toMiddle) + toUser + " }";
    String chain = "EXISTS { (this)-[*0..2]->({id: $auth.id}) }";
    String condition = dice.pick(way, way, way, way + " OR this.n = 0", "NOT " + way, chain);
    if (condition.equals(chain)) {
      tails.put(label, new Tail(chain.replace("0..2", "0..1"), "-->", "EXISTS { (this)<--() }"));
    } else if (condition.startsWith(way) && !label.equals(middle) && toUser.contains("$auth")) {
      String first = toUser.substring(0, toUser.indexOf('('));
      tails.put(label, new Tail("EXISTS { (this)" + toUser + " }", first, "this:" + middle));
    }
    return condition;
  }

  /** A query that has some or all of a policy's pattern, or one that is nearly the same. */
  public Member nextLikeAPolicy() {
    String rows =
        "(a:" + dice.pick(TinySchema.LABELS) + ")" + (dice.chance(80) ? toMiddle : arrow() + "(m)");
    String user =
        dice.pick(toUser, toUser, toUser.replace("2", "3").replace(">=", "<="), arrow() + "(u)");
    String mine = "MATCH (m:" + middle + ")" + user;
    return new Member(
        dice.pick(
                "MATCH " + rows,
                "MATCH " + rows + user,
                mine + " WITH DISTINCT m MATCH " + rows,
                mine + " OPTIONAL MATCH " + rows,
                "MATCH (m) OPTIONAL " + mine + " MATCH " + rows)
            + dice.pick("", " WHERE 2 / a.n > 0")
            + " RETURN a, m, count(*)");
  }

  public static Member withClaims(Member query) {
    Map<String, @Nullable Object> params = new HashMap<>(query.params());
    params.putAll(CLAIMS);
    return query.withParams(params);
  }

  /** The graph without what the policies hide. */
  public NaiveGraph visiblePart(NaiveGraph graph) {
    var vertices = new LinkedHashMap<>(graph.vertices());
    var edges = new LinkedHashMap<>(graph.edges());
    for (String pattern : List.of("(this)", "()-[this]->()")) {
      var all = new Member("MATCH " + pattern + " RETURN this, elementId(this)");
      for (var row : ((Rows) NaiveEvaluator.evaluate(all, graph)).rows()) {
        var one = new Member("MATCH " + pattern, Map.of("it", String.valueOf(row.getLast())));
        if (row.getFirst() instanceof Vertex vertex && !allows(vertex, one, graph)) {
          vertices.remove(vertex.id());
        } else if (row.getFirst() instanceof Edge edge
            && !allows(policies.types().get(edge.id().type()), one, graph)) {
          edges.remove(edge.id());
        }
      }
    }
    return partOf(graph, vertices, edges);
  }

  private static NaiveGraph partOf(
      NaiveGraph graph,
      Map<VertexId, Map<String, Object>> vertices,
      Map<EdgeId, Map<String, Object>> edges) {
    edges
        .keySet()
        .removeIf(edge -> !vertices.containsKey(edge.from()) || !vertices.containsKey(edge.to()));
    var others = new HashMap<>(graph.otherLabels());
    others.keySet().retainAll(vertices.keySet());
    return new NaiveGraph(graph.revision(), graph.timeMillis(), vertices, edges, others);
  }

  /** What a statement sees once its commit has turned one graph into the other. */
  public NaiveGraph visiblePart(NaiveGraph before, NaiveGraph after) {
    NaiveGraph earlier = visiblePart(before);
    NaiveGraph later = visiblePart(after);
    var vertices = new LinkedHashMap<>(later.vertices());
    var edges = new LinkedHashMap<>(later.edges());
    vertices
        .keySet()
        .removeIf(id -> before.vertices().containsKey(id) && !earlier.vertices().containsKey(id));
    edges
        .keySet()
        .removeIf(id -> before.edges().containsKey(id) && !earlier.edges().containsKey(id));
    return partOf(later, vertices, edges);
  }

  /** The statement that ends a console's commit, or null if every condition is {@code true}. */
  public @Nullable Member writeCheck() {
    WriteRules rules = policies.writeRules();
    return rules == null ? null : rules.check(CLAIMS::get);
  }

  /**
   * Whether a console may turn one graph into the other. It takes an element to be written if it
   * differs, and knows nothing of a vertex that loses its last label with a policy.
   */
  public boolean allowsWrite(NaiveGraph before, NaiveGraph after) {
    return allowsWhatDiffers(before, after)
        && allowsWhatDiffers(after, before)
        && keepsEnds(before, after)
        && !handsOver(before, after);
  }

  /**
   * Whether the loss or change of an edge that anyone may write takes an end out of a condition,
   * and that end still has an edge which the condition follows.
   */
  private boolean handsOver(NaiveGraph before, NaiveGraph after) {
    var all = new Member("MATCH (this)-[e]-() RETURN e, this, elementId(this)");
    var later = ((Rows) NaiveEvaluator.evaluate(all, after)).rows();
    for (var row : ((Rows) NaiveEvaluator.evaluate(all, before)).rows()) {
      EdgeId lost = ((Edge) requireNonNull(row.getFirst())).id();
      if (Objects.equals(after.edges().get(lost), before.edges().get(lost))
          || !Definition.Policy.PUBLIC.equals(policies.types().get(lost.type()))
          || policies.labels().values().stream().noneMatch(each -> follows(each, lost))) {
        continue;
      }
      var one = new Member("MATCH (this)", Map.of("it", String.valueOf(row.getLast())));
      VertexId end = ((Vertex) requireNonNull(row.get(1))).id();
      if (tails.keySet().stream().anyMatch(it -> cutsTail(it, lost, end, one, before, after))) {
        return true;
      }
      for (var kept : later) {
        if (Objects.equals(kept.getLast(), row.getLast())
            && kept.getFirst() instanceof Edge edge
            && conditionsOf(kept.get(1))
                .filter(each -> follows(each, edge.id()))
                .anyMatch(each -> !allows(each, one, after) && allows(each, one, before))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same for the rows of a label that follow that end. */
  private boolean cutsTail(
      String label, EdgeId lost, VertexId end, Member one, NaiveGraph before, NaiveGraph after) {
    Tail tail = requireNonNull(tails.get(label));
    String arrow = tail.firstArrow;
    boolean isFirst =
        (!arrow.contains(":") || arrow.contains(":" + lost.type()))
            && ((lost.from().equals(end) && !arrow.startsWith("<"))
                || (lost.to().equals(end) && !arrow.endsWith(">")));
    return isFirst
        && allows(tail.needs + " AND EXISTS { (this)" + arrow + "() }", one, after)
        && !allows("this:" + label + " AND (" + policies.labels().get(label) + ")", one, after)
        && !allows(tail.holds, one, after)
        && allows(tail.holds, one, before);
  }

  private static boolean follows(String condition, EdgeId edge) {
    return condition.contains("[*") || condition.contains("[:" + edge.type() + "]");
  }

  /**
   * Whether a written vertex passes a condition only by the commit's other changes. The commit may
   * then be refused for granting itself a right.
   */
  public boolean restsOnItself(NaiveGraph before, NaiveGraph after) {
    var all = new Member("MATCH (this) RETURN this, elementId(this)");
    var rows = new ArrayList<>(((Rows) NaiveEvaluator.evaluate(all, after)).rows());
    rows.removeAll(((Rows) NaiveEvaluator.evaluate(all, before)).rows());
    for (var row : rows) {
      Vertex vertex = (Vertex) requireNonNull(row.getFirst());
      var vertices = new LinkedHashMap<>(before.vertices());
      vertices.put(vertex.id(), requireNonNull(after.vertices().get(vertex.id())));
      NaiveGraph alone = partOf(before, vertices, new LinkedHashMap<>(before.edges()));
      var one = new Member("MATCH (this)", Map.of("it", String.valueOf(row.getLast())));
      boolean isStored = before.vertices().containsKey(vertex.id());
      if ((isStored && liesOnShortCycle(vertex.id(), before))
          || (conditionsOf(vertex).anyMatch(each -> !allows(each, one, alone))
              && (isStored || leadsPastStoredToNew(vertex.id(), before, after)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a pattern of two hops can come back to it, and so read its own new values. */
  private static boolean liesOnShortCycle(VertexId vertex, NaiveGraph graph) {
    List<VertexId> neighbors = neighborsOf(vertex, graph).toList();
    return neighbors.contains(vertex) || Set.copyOf(neighbors).size() < neighbors.size();
  }

  /** A new vertex may rest on new edges, unless its two hops go to a stored one and a new one. */
  private static boolean leadsPastStoredToNew(VertexId start, NaiveGraph before, NaiveGraph after) {
    return neighborsOf(start, after)
        .filter(before.vertices()::containsKey)
        .anyMatch(stored ->
            neighborsOf(stored, after).filter(id -> !before.vertices().containsKey(id)).count()
                > 1);
  }

  /** The far end of each of its edges. */
  private static Stream<VertexId> neighborsOf(VertexId vertex, NaiveGraph graph) {
    return graph.edges().keySet().stream()
        .filter(edge -> edge.from().equals(vertex) || edge.to().equals(vertex))
        .map(edge -> edge.from().equals(vertex) ? edge.to() : edge.from());
  }

  /** Whether each end of a new or changed edge still passes the conditions that it passed. */
  private boolean keepsEnds(NaiveGraph before, NaiveGraph after) {
    var all = new Member("MATCH (this)-[e]-() RETURN e, this, elementId(this)");
    for (var row : ((Rows) NaiveEvaluator.evaluate(all, after)).rows()) {
      var one = new Member("MATCH (this)", Map.of("it", String.valueOf(row.getLast())));
      if (row.getFirst() instanceof Edge edge
          && !edge.properties().equals(before.edges().get(edge.id()))
          && conditionsOf(row.get(1))
              .anyMatch(each -> !allows(each, one, after) && allows(each, one, before))) {
        return false;
      }
    }
    return true;
  }

  private boolean allowsWhatDiffers(NaiveGraph graph, NaiveGraph other) {
    for (String pattern : List.of("(this)", "()-[this]->()")) {
      var all = new Member("MATCH " + pattern + " RETURN this, elementId(this)");
      var rows = new ArrayList<>(((Rows) NaiveEvaluator.evaluate(all, graph)).rows());
      rows.removeAll(((Rows) NaiveEvaluator.evaluate(all, other)).rows());
      for (var row : rows) {
        var one = new Member("MATCH " + pattern, Map.of("it", String.valueOf(row.getLast())));
        if (!conditionsOf(row.getFirst()).allMatch(each -> allows(each, one, graph))) {
          return false;
        }
      }
    }
    return true;
  }

  private Stream<String> conditionsOf(@Nullable Object element) {
    return element instanceof Vertex vertex
        ? labelsOf(vertex).flatMap(label -> Stream.ofNullable(policies.labels().get(label)))
        : Stream.ofNullable(policies.types().get(((Edge) requireNonNull(element)).id().type()));
  }

  private static Stream<String> labelsOf(Vertex vertex) {
    return Stream.concat(Stream.of(vertex.id().label()), vertex.otherLabels().stream());
  }

  /** A further label with no policy hides a vertex only from a console's own queries. */
  private boolean allows(Vertex vertex, Member element, NaiveGraph graph) {
    List<String> counted =
        labelsOf(vertex)
            .filter(label -> use == Policies.Use.OWN || policies.labels().containsKey(label))
            .toList();
    return !counted.isEmpty()
        && counted.stream().allMatch(label -> allows(policies.labels().get(label), element, graph));
  }

  private static boolean allows(@Nullable String policy, Member element, NaiveGraph graph) {
    if (policy == null) {
      return false;
    }
    var test =
        new Member(
            element.query() + " WHERE elementId(this) = $it RETURN " + policy, element.params());
    return NaiveEvaluator.evaluate(withClaims(test), graph) instanceof Rows rows
        && rows.rows().equals(List.of(List.of(true)));
  }

  @Override
  public String toString() {
    return use + " " + policies.labels() + " " + policies.types();
  }
}

package dev.abreast.follow;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.JobListing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads back from the graph what PostgreSQL does not send. It passes over edges with a key, which
 * the follower never writes.
 */
final class GraphReader {
  private static final int PAGE_ROWS = 50_000;

  /** So many of the longest ids fit a request. */
  static final int PAGE_IDS = 2000;

  /** Well below a query's limit on columns, which a table may pass. */
  private static final int PAGE_COLUMNS = 500;

  /** So many of the longest ids fit an answer. */
  private static final int PAGE_ENDS = 15_000;

  /**
   * A query, up to the end of its {@code WHERE}, for the edges between each vertex, known by {@code
   * id}, and an {@code other}.
   */
  private record EdgeMatch(String text, List<Object> ids, String ownLabel, String otherLabel) {
    Map<String, @Nullable Object> params() {
      return Map.of("ids", ids, "own", ownLabel, "label", otherLabel);
    }
  }

  private final Client client;
  private final Client patient;

  /**
   * @param patient for reads whose time grows with a table
   */
  GraphReader(Client client, Client patient) {
    this.client = client;
    this.patient = patient;
  }

  /** The followers' vertices, by name. */
  Map<String, StatusVertex> statusVertices() {
    Map<String, StatusVertex> found = new TreeMap<>();
    String query =
        "MATCH (b:%s) WHERE labels(b)[0] = '%<s' RETURN b.id, properties(b)"
            .formatted(StatusVertex.LABEL);
    for (var row : rows(query, Map.of())) {
      String name = String.valueOf(row.getFirst());
      found.put(name, new StatusVertex(name, (Map<?, ?>) requireNonNull(row.getLast())));
    }
    return found;
  }

  /** The bookmarks of all followers, by name. */
  Map<String, Bookmark> bookmarks() {
    Map<String, StatusVertex> vertices = statusVertices();
    Map<String, Bookmark> found = new TreeMap<>();
    List<Job> jobs = jobs();
    for (StatusVertex vertex : vertices.values()) {
      if (vertex.isBookmark()) {
        found.put(vertex.name(), vertex.bookmark());
      } else {
        jobs.stream()
            .filter(job -> job.name().equals(Bookmark.jobOf(vertex.name())))
            .forEach(job -> found.put(vertex.name(), Bookmark.of(job)));
      }
    }
    return found;
  }

  @Nullable Bookmark bookmark(String name) {
    return bookmarks().get(name);
  }

  /** The same for all followers but one. */
  Map<String, Bookmark> bookmarksBesides(String name) {
    Map<String, Bookmark> others = bookmarks();
    others.remove(name);
    return others;
  }

  /** A follower's job, even if its vertex is gone. */
  @Nullable Job job(String name) {
    return jobs().stream()
        .filter(job -> job.name().equals(Bookmark.jobOf(name)))
        .findAny()
        .orElse(null);
  }

  private List<Job> jobs() {
    try {
      return JobListing.jobsIn(rows(JobListing.OPEN.query(), Map.of()));
    } catch (RuntimeException e) {
      throw JobListing.explain(e);
    }
  }

  /** Whether anything but this follower's own copy closes the graph. */
  boolean isHalfLoaded(String name) {
    return jobs().stream()
            .anyMatch(job -> job.closesGraph() && !job.name().equals(Bookmark.jobOf(name)))
        || count(List.of(HalfLoaded.MARK)) > 0;
  }

  /**
   * Some properties of each {@link VertexId} or {@link EdgeId} of one table that the graph has. It
   * reads no others, since the user's own may be large.
   */
  Map<Object, Map<?, ?>> properties(List<Object> keys, List<String> names) {
    // Each is a column, since a list or a map of them may be more than a query can build.
    List<String> first = names.subList(0, Math.min(names.size(), PAGE_COLUMNS));
    String columns =
        IntStream.range(0, first.size())
            .mapToObj(i -> ", x." + quoted(first.get(i)) + " AS p" + i)
            .collect(joining());
    List<String> rest = names.subList(first.size(), names.size());
    Map<Object, Map<?, ?>> ofRest = rest.isEmpty() ? Map.of() : properties(keys, rest);
    Map<Object, Map<?, ?>> found = new HashMap<>();
    for (var row : rowsOf(keys, "key[0]" + columns)) {
      Object key = keys.get(((Long) requireNonNull(row.getFirst())).intValue());
      Map<Object, Object> properties = new HashMap<>(ofRest.getOrDefault(key, Map.of()));
      for (int i = 0; i < first.size(); i++) {
        Object value = row.get(i + 1);
        if (value != null) {
          properties.put(first.get(i), value);
        }
      }
      found.putIfAbsent(key, properties);
    }
    return found;
  }

  /** How many of these keys of one table the graph has. */
  long count(List<Object> keys) {
    return sum(rowsOf(keys, "count(*)"));
  }

  /** How many rows of a table the graph has. */
  long count(Table table) {
    String label = table.start.label();
    Table.Reference link = table.link;
    if (link == null) {
      return countVertices(label);
    }
    String query =
        "MATCH (a:%s)-[x:%s]->(b) WHERE labels(a)[0] = $own AND labels(b)[0] = $other AND %s RETURN count(*)"
            .formatted(quoted(label), quoted(link.type()), hasNoKey("b"));
    return sum(rows(patient, query, Map.of("own", label, "other", link.to().label())));
  }

  /** How many vertices have this label first. */
  long countVertices(String label) {
    String query =
        "MATCH (a:%s) WHERE labels(a)[0] = $own RETURN count(*)".formatted(quoted(label));
    return sum(rows(patient, query, Map.of("own", label)));
  }

  /**
   * Returns columns about the vertex or edge {@code x} of each key, whose place is {@code key[0]}.
   */
  private List<List<@Nullable Object>> rowsOf(List<Object> keys, String columns) {
    List<List<Object>> ids = new ArrayList<>();
    for (Object key : keys) {
      long place = ids.size();
      ids.add(
          key instanceof EdgeId edge
              ? List.of(place, edge.from().id(), edge.to().id())
              : List.of(place, ((VertexId) key).id()));
    }
    List<List<@Nullable Object>> found = new ArrayList<>();
    for (List<List<Object>> page : pages(ids)) {
      Object first = keys.getFirst();
      String own = (first instanceof EdgeId edge ? edge.from() : (VertexId) first).label();
      String other = first instanceof EdgeId edge ? edge.to().label() : own;
      String pattern =
          first instanceof EdgeId edge
              ? "(a:%s {id: key[1]})-[x:%s]->(b:%s {id: key[2]}) WHERE labels(a)[0] = $own AND labels(b)[0] = $other AND %s"
                  .formatted(quoted(own), quoted(edge.type()), quoted(other), hasNoKey("b"))
              : "(x:%s {id: key[1]}) WHERE labels(x)[0] = $own".formatted(quoted(own));
      String query = "UNWIND $keys AS key MATCH " + pattern + " RETURN " + columns;
      found.addAll(
          inParts(page, part -> rows(query, Map.of("keys", part, "own", own, "other", other))));
    }
    return found;
  }

  boolean hasVertices(String label) {
    return !rows(anyVertex(label), Map.of()).isEmpty();
  }

  /** A query that has a row if a vertex has this label. */
  static String anyVertex(String label) {
    return "MATCH (v:%s) RETURN v.id LIMIT 1".formatted(quoted(label));
  }

  /** One of these properties that a vertex with this first label has, if there is any. */
  @Nullable String anyPropertyOf(String label, List<String> names) {
    String query =
        "MATCH (v:%s) WHERE labels(v)[0] = $own UNWIND [name IN keys(v) WHERE name IN $names] AS name RETURN min(name)"
            .formatted(quoted(label));
    return (String)
        rows(patient, query, Map.of("own", label, "names", names)).getFirst().getFirst();
  }

  /** The names of the properties that the edges of a kind with no key have. */
  List<String> propertiesOf(Footprint.EdgeKind kind) {
    String query =
        "MATCH (a:%s)-[x:%s]->(b) WHERE labels(a)[0] = $own AND labels(b)[0] = $other AND %s UNWIND keys(x) AS name RETURN DISTINCT name ORDER BY name"
            .formatted(quoted(kind.from()), quoted(kind.type()), hasNoKey("b"));
    return rows(patient, query, Map.of("own", kind.from(), "other", kind.to())).stream()
        .map(row -> (String) requireNonNull(row.getFirst()))
        .toList();
  }

  /**
   * Whether a vertex with this first label has another label, another property than these, or an
   * edge with a key or of another kind.
   */
  boolean hasMoreThan(String label, List<String> names, List<Footprint.EdgeKind> kinds) {
    List<List<String>> triples =
        kinds.stream().map(kind -> List.of(kind.from(), kind.type(), kind.to())).toList();
    Map<String, @Nullable Object> params = Map.of("own", label, "names", names, "kinds", triples);
    return Stream.of(
            ") WHERE (size(labels(v)) > 1 OR any(name IN keys(v) WHERE name <> 'id' AND NOT name IN $names))",
            ")-[x]-() WHERE NOT ([labels(startNode(x))[0], type(x), labels(endNode(x))[0]] IN $kinds AND %s)"
                .formatted(hasNoKey("endNode(x)")))
        .map(
            rest -> "MATCH (v:" + quoted(label) + rest + " AND labels(v)[0] = $own RETURN count(*)")
        .anyMatch(query -> sum(rows(patient, query, params)) > 0);
  }

  void vertices(String label, Consumer<VertexId> out) {
    pagesOfVertices(label, page -> page.forEach(out));
  }

  /** Gives the vertices with this first label. */
  void pagesOfVertices(String label, Consumer<List<VertexId>> out) {
    if (!tryListing(label, out)) {
      throw new CannotFollow(
          "the graph can't list the vertices labelled %s, since too many of their ids begin alike. --recopy --in-steps gets past it"
              .formatted(label));
    }
  }

  /**
   * Gives each vertex of a label at least once, in pages, for some to be deleted.
   *
   * @param flush returns once those that were given and don't stay are gone, apart from a few
   */
  void drain(
      String label, Consumer<List<VertexId>> out, Predicate<VertexId> stays, Runnable flush) {
    String query =
        "MATCH (v:%s) WHERE labels(v)[0] = $own WITH v SKIP $kept LIMIT %d RETURN v.id"
            .formatted(quoted(label), PAGE_ROWS);
    long kept = 0;
    for (boolean isDone = tryListing(label, out); !isDone; ) {
      flush.run();
      List<VertexId> page =
          rows(patient, query, Map.of("own", label, "kept", kept)).stream()
              .map(row -> new VertexId(label, requireNonNull(row.getFirst())))
              .toList();
      out.accept(page);
      kept += page.stream().filter(stays).count();
      isDone = page.size() < PAGE_ROWS;
    }
  }

  /** To find where a page begins, a node must compare all the ids that its index can't order. */
  private boolean tryListing(String label, Consumer<List<VertexId>> out) {
    try {
      list(label, out);
      return true;
    } catch (RuntimeException e) {
      if (!Sender.hasCode(e, ErrorCode.TOO_EXPENSIVE)) {
        throw e;
      }
      return false;
    }
  }

  private void list(String label, Consumer<List<VertexId>> out) {
    if (!hasVertices(label)) {
      return; // The pages would make the node keep an index.
    }
    forEachPage(
        client,
        "MATCH (v:%s) WHERE labels(v)[0] = $own AND".formatted(quoted(label)),
        "v.id",
        Map.of("own", label),
        PAGE_ROWS,
        page -> out.accept(page.stream().map(id -> new VertexId(label, id)).toList()));
  }

  /**
   * Lists ids in pages: first the integers, and then the strings.
   *
   * @param start a query up to where a condition follows
   */
  private static void forEachPage(
      Client client,
      String start,
      String id,
      Map<String, @Nullable Object> params,
      int size,
      Consumer<List<Object>> out) {
    for (Object least : List.of(Long.MIN_VALUE, "")) {
      Object from = least;
      for (String comparison = ">="; ; comparison = ">") {
        String query =
            "%s %s %s $from RETURN %2$s ORDER BY %2$s LIMIT ".formatted(start, id, comparison)
                + size;
        Map<String, @Nullable Object> all = new HashMap<>(params);
        all.put("from", from);
        List<Object> page =
            rows(client, query, all).stream().map(row -> requireNonNull(row.getFirst())).toList();
        out.accept(page);
        if (page.size() < size) {
          break;
        }
        from = page.getLast();
      }
    }
  }

  /**
   * The edges of a type that lead from these vertices, all of one label, to a label, or else the
   * other way.
   */
  List<EdgeId> edgesAt(List<VertexId> vertices, boolean isOutward, String type, String label) {
    List<EdgeId> edges = new ArrayList<>();
    for (var row : rowsAt(vertices, isOutward, type, label, this::otherEnds)) {
      VertexId own = new VertexId(vertices.getFirst().label(), requireNonNull(row.getFirst()));
      for (Object id : (List<?>) requireNonNull(row.getLast())) {
        VertexId other = new VertexId(label, id);
        edges.add(isOutward ? new EdgeId(own, type, other) : new EdgeId(other, type, own));
      }
    }
    return edges;
  }

  /** Rows of an {@code id} and a list of its other ends. A vertex with many has several rows. */
  private List<List<@Nullable Object>> otherEnds(EdgeMatch match) {
    try {
      return rows(match.text() + " RETURN id, collect(other.id)", match.params());
    } catch (RuntimeException e) {
      if (match.ids().size() > 1 || !isTooMuch(e)) {
        throw e;
      }
    }
    List<List<@Nullable Object>> found = new ArrayList<>();
    forEachPage(
        patient,
        match.text() + " AND",
        "other.id",
        match.params(),
        PAGE_ENDS,
        page -> found.add(List.of(match.ids().getFirst(), page)));
    return found;
  }

  /** How many edges of a type lead from these vertices to a label, or else the other way. */
  long countEdges(List<VertexId> vertices, boolean isOutward, String type, String label) {
    return sum(
        rowsAt(
            vertices,
            isOutward,
            type,
            label,
            match -> rows(match.text() + " RETURN count(*)", match.params())));
  }

  private static long sum(List<List<@Nullable Object>> counts) {
    return counts.stream().mapToLong(row -> (Long) requireNonNull(row.getFirst())).sum();
  }

  /**
   * Returns what {@code read} finds about the edges at these vertices. A vertex that has one of the
   * labels only as a second one is the user's own.
   */
  private List<List<@Nullable Object>> rowsAt(
      List<VertexId> vertices,
      boolean isOutward,
      String type,
      String label,
      Function<EdgeMatch, List<List<@Nullable Object>>> read) {
    String own = vertices.getFirst().label();
    String query =
        "UNWIND $ids AS id MATCH (v:%s {id: id})%s[x:%s]%s(other) WHERE labels(v)[0] = $own AND labels(other)[0] = $label AND %s"
            .formatted(
                quoted(own),
                isOutward ? "-" : "<-",
                quoted(type),
                isOutward ? "->" : "-",
                hasNoKey(isOutward ? "other" : "v"));
    List<List<@Nullable Object>> found = new ArrayList<>();
    for (List<VertexId> page : pages(vertices)) {
      List<Object> ids = page.stream().map(VertexId::id).toList();
      found.addAll(inParts(ids, part -> read.apply(new EdgeMatch(query, part, own, label))));
    }
    return found;
  }

  /** A condition on the edge {@code x}, whose element id has any key after that of its end. */
  private static String hasNoKey(String end) {
    return "elementId(x) ENDS WITH ('->' + elementId(%s))".formatted(end);
  }

  /** Only the node knows how much memory a page takes, so one that it refuses is read in halves. */
  private static <T> List<List<@Nullable Object>> inParts(
      List<T> page, Function<List<T>, List<List<@Nullable Object>>> read) {
    try {
      return read.apply(page);
    } catch (RuntimeException e) {
      if (page.size() == 1 || !isTooMuch(e)) {
        throw e;
      }
      int half = page.size() / 2;
      List<List<@Nullable Object>> rows = new ArrayList<>(inParts(page.subList(0, half), read));
      rows.addAll(inParts(page.subList(half, page.size()), read));
      return rows;
    }
  }

  private static boolean isTooMuch(RuntimeException e) {
    return Sender.hasCode(e, ErrorCode.TOO_EXPENSIVE) || Sender.isTooLarge(e);
  }

  static <T> List<List<T>> pages(List<T> all) {
    return all.stream().gather(Gatherers.windowFixed(PAGE_IDS)).toList();
  }

  private List<List<@Nullable Object>> rows(String query, Map<String, @Nullable Object> params) {
    return rows(client, query, params);
  }

  private static List<List<@Nullable Object>> rows(
      Client client, String query, Map<String, @Nullable Object> params) {
    return client.query(Map.of("follow", new Member(query, params))).join().rows("follow");
  }

  private static String quoted(String name) {
    return '`' + name.replace("`", "``") + '`';
  }
}

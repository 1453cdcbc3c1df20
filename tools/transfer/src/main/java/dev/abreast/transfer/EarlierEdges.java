package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that have no key, and whose edges the graph already has. Such a row may correct
 * that edge or be a further one, and nothing shows which. So it must not change a value.
 *
 * <p>A query finds an edge only by going through all that are parallel to it. So it is asked about
 * the first few between two ends, and guards, which can name a key, about the rest.
 *
 * <p>Such an edge may also come after the check, as from another import. So each batch is guarded
 * on the absence of the edges that it takes for new.
 */
final class EarlierEdges {
  /** The key of a parallel edge whose row has none. A row's own key may look the same. */
  private static final Pattern NUMBER = Pattern.compile("#\\d{1,18}");

  private static final String LAST_QUERIED_KEY = "#9";

  /** What follows the end in the element id of the edge {@code e}. */
  private static final String AFTER_END = "last(split(elementId(e), '->' + elementId(b)))";

  private static final Pattern NUMBER_IN_ID = Pattern.compile("#'(" + NUMBER + ")'");

  private record Shape(String from, String type, String to) {
    static Shape of(EdgeId edge) {
      return new Shape(edge.from().label(), edge.type(), edge.to().label());
    }

    /** Begins a query of the edges between the two ids with which each {@code pair} begins. */
    String match() {
      return """
      UNWIND $pairs AS pair MATCH (a:%1$s {id: pair[0]}), (b:%3$s {id: pair[1]})
      WHERE labels(a)[0] = $from AND labels(b)[0] = $to
      MATCH (a)-[e:%2$s]->(b)
      """
          .formatted(Loader.quoted(from), Loader.quoted(type), Loader.quoted(to));
    }
  }

  private record Asked(Change.Link link, long line, LongFunction<String> origin) {
    long pair() {
      EdgeId edge = link.edge();
      return HashBag.hash(HashBag.hash(HashBag.hash(0, edge.type()), edge.from()), edge.to());
    }

    /** Only for a row that is parallel to an earlier one. */
    long number() {
      return Long.parseLong(link.edge().key().substring(1));
    }

    boolean isAmongFirst() {
      return link.edge().key().length() <= LAST_QUERIED_KEY.length();
    }
  }

  private final Client client;
  private final EdgeCensus census;
  private final NamedValues named = new NamedValues();
  private final NamedValues storedNaNs = new NamedValues();
  private final LongSet pairsReadForNaNs = new LongOpenHashSet();

  /** For each pair of ends with many edges, the number up to which its rows seem to have one. */
  private final Long2LongMap expected = new Long2LongOpenHashMap();

  private final List<CsvSource> sources;
  private final List<String> types;
  private final List<String> inUse;

  /** The hashes of the edges that have been found and compared. */
  private final LongSet present = new LongOpenHashSet();

  /**
   * By its hash, the batch of this run that creates an edge with several rows. A later batch
   * applies only after that one, so it finds the edge with this input's values.
   */
  private final Long2LongMap createdBy = new Long2LongOpenHashMap();

  private long repeats;
  private String firstRepeat = "";
  private boolean hasWarned;
  private boolean isLoading;
  private @Nullable Guard lastFailed;

  /** Whether each batch is compared as it is sent, since {@link #present} lacks some edges. */
  private boolean looksFirst;

  EarlierEdges(Client client, List<CsvSource> tables, List<Source> jsonLines, EdgeCensus census)
      throws IOException {
    this.client = client;
    this.census = census;
    sources = tables.stream().filter(CsvSource::hasUnnamedRows).toList();
    types = census.typesOfUnnamedRows();
    inUse = types.stream().filter(this::mayBeInUse).toList();
    if (types.stream().anyMatch(census::hasMergingRows)) {
      // Only a rerun can find the values of a row that is kept apart.
      List<Source> naming = new ArrayList<>();
      tables.stream()
          .filter(table -> !table.keepsRowsApart() || !inUse.isEmpty())
          .forEach(naming::add);
      // The only row of an edge can't differ from the values that it sets.
      addNamed(naming, census::hasSeveralRows);
      census.numberAnew();
    }
    if (!inUse.isEmpty()) {
      addNamed(jsonLines, _ -> true);
    }
  }

  private void addNamed(List<Source> naming, Predicate<EdgeId> isWanted) throws IOException {
    Source.forEachRepeatable(
        naming,
        change -> {
          if (change instanceof Change.Link link
              && hasNoKey(link.edge(), types)
              && isWanted.test(link.edge())) {
            named.add(link);
          }
        });
  }

  /** Throws if a row would change a value. Otherwise it returns a note, if any edge is there. */
  List<String> checkAll() throws IOException {
    for (CsvSource source : inUse.isEmpty() ? List.<CsvSource>of() : sources) {
      source.read(batch -> compare(batch, edge -> hasNoKey(edge, inUse)));
    }
    hasWarned = repeats > 0;
    return hasWarned ? List.of(warning("%,d".formatted(repeats))) : List.of();
  }

  /** Whether it watches over this source's batches. */
  boolean covers(Source source) {
    return source instanceof CsvSource table && sources.contains(table);
  }

  /** What must hold for a batch to overwrite nothing. It throws if that is known not to. */
  List<Guard> guardsFor(long number, Batch batch) {
    isLoading = true;
    Predicate<EdgeId> mayBeAnothers =
        edge ->
            hasNoKey(edge, types)
                && createdBy.getOrDefault(NamedValues.hash(edge), number) >= number;
    if (looksFirst) {
      compare(batch, mayBeAnothers);
    }
    List<Guard> guards = new ArrayList<>();
    for (Change change : batch.commit().changes()) {
      EdgeId edge = ((Change.Link) change).edge();
      long hash = NamedValues.hash(edge);
      if (mayBeAnothers.test(edge) && !present.contains(hash)) {
        guards.add(new Guard.Absent(patternOf(edge)));
        if (census.hasSeveralRows(edge)) {
          createdBy.put(hash, number);
        }
      }
    }
    return guards;
  }

  /** Must come before the batch with that guard is sent again. */
  void onFailed(Guard guard) {
    if (guard.equals(lastFailed)) {
      throw new AbreastException(
          ErrorCode.GUARD_FAILED,
          "the graph has an edge between the ends of a row with no key, and its values could not be read. Run the same command again");
    }
    lastFailed = guard;
    looksFirst = true;
  }

  /** Once all is loaded: a note, if edges were there that {@link #checkAll} has not told of. */
  List<String> laterNotes() {
    return hasWarned || repeats == 0 ? List.of() : List.of(warning("some"));
  }

  private String warning(String howMany) {
    return "Warning: %s rows have no key, and are taken for edges that the graph already has between their ends, since no value differs. To add edges instead, give the rows an id or a :KEY. The first is in %s"
        .formatted(howMany, firstRepeat);
  }

  private IllegalArgumentException overwrites(Asked row) {
    return new IllegalArgumentException(
        "%s: this row has no key, and would overwrite other values on an edge that the graph already has between its ends, so %s. To add edges, give the rows an id or a :KEY. To correct those that are there, pass --overwrite-edges"
            .formatted(
                row.origin().apply(row.line()),
                isLoading ? "only rows before it may be loaded" : "nothing is loaded"));
  }

  private static EdgePattern patternOf(EdgeId edge) {
    return new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key());
  }

  private boolean hasNoKey(EdgeId edge, List<String> ofTypes) {
    return ofTypes.contains(edge.type())
        && (edge.key().isEmpty() || (NUMBER.matcher(edge.key()).matches() && !census.has(edge)));
  }

  private boolean mayBeInUse(String type) {
    String query = "MATCH ()-[:%s]->() RETURN 1 LIMIT 1".formatted(Loader.quoted(type));
    try {
      return Loader.firstValue(client, query, Map.of()) != null;
    } catch (RuntimeException e) {
      if (!isTooMuch(e)) {
        throw e;
      }
      return true;
    }
  }

  private void compare(Batch batch, Predicate<EdgeId> isAsked) {
    if (present.size() > NamedValues.MOST_HASHES) {
      present.clear();
      looksFirst = true;
    }
    List<Asked> guarded = new ArrayList<>();
    Map<Shape, List<Asked>> byShape = new LinkedHashMap<>();
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      Change.Link link = (Change.Link) changes.get(i);
      EdgeId edge = link.edge();
      if (isAsked.test(edge)) {
        Shape shape = Shape.of(edge);
        Asked row = new Asked(link, batch.lineOf(i), batch.origin());
        boolean isForQuery = row.isAmongFirst() || named.hasAnyOf(edge) || hasUnseenNaN(row);
        (isForQuery ? byShape.computeIfAbsent(shape, _ -> new ArrayList<>()) : guarded).add(row);
      }
    }
    byShape.forEach(this::askInParts);
    askByGuards(guarded);
  }

  /**
   * An edge must have its row's values or be absent. This guesses which, and mends wrong guesses.
   */
  private void askByGuards(List<Asked> rows) {
    for (int next = 0, mended = -1; next < rows.size(); ) {
      int wrong = next + firstFailing(rows.subList(next, rows.size()));
      rows.subList(next, wrong).stream().filter(this::isExpected).forEach(this::countRepeat);
      if (wrong == mended) {
        throw overwrites(rows.get(wrong));
      }
      if (wrong < rows.size()) {
        Asked row = rows.get(wrong);
        expected.put(row.pair(), isExpected(row) ? 0 : Long.MAX_VALUE);
      }
      next = wrong;
      mended = wrong;
    }
  }

  /** The place of the first row whose guess is wrong, or else the number of rows. */
  private int firstFailing(List<Asked> rows) {
    List<Guard> guards =
        Stream.concat(rows.stream().map(this::guess), Stream.of(Bookmark.NEVER)).toList();
    try {
      var _ = client.commit(new Commit(guards, List.of())).join();
      return rows.size();
    } catch (RuntimeException e) {
      return AbreastException.find(e)
          .filter(f -> f.code() == ErrorCode.GUARD_FAILED)
          .orElseThrow(() -> e)
          .index();
    }
  }

  private boolean isExpected(Asked row) {
    return row.number() <= expected.get(row.pair());
  }

  private Guard guess(Asked row) {
    EdgePattern edge = patternOf(row.link().edge());
    Map<String, @Nullable Object> values = new HashMap<>(row.link().update().set());
    values.values().removeIf(EarlierEdges::hasNaN); // They have been seen on the edge.
    return isExpected(row) ? new Guard.Exists(edge, values) : new Guard.Absent(edge);
  }

  /**
   * A guard finds a NaN equal to nothing. So those between two ends are read once, if their rows
   * fill more than a batch.
   */
  private boolean hasUnseenNaN(Asked row) {
    EdgeId edge = row.link().edge();
    for (var property : row.link().update().set().entrySet()) {
      if (hasNaN(property.getValue())) {
        if (row.number() > Batch.MAX_CHANGES && pairsReadForNaNs.add(row.pair())) {
          readNaNs(edge);
        }
        if (!storedNaNs.has(edge, property.getKey(), property.getValue())) {
          return true;
        }
      }
    }
    return false;
  }

  private void readNaNs(EdgeId edge) {
    Shape shape = Shape.of(edge);
    String query =
        shape.match()
            + "UNWIND [name IN keys(e) WHERE e[name] <> e[name]] AS name RETURN %s, name, e[name]"
                .formatted(AFTER_END);
    try {
      for (var row : rows(shape, query, List.of(List.of(edge.from().id(), edge.to().id())))) {
        Matcher number = NUMBER_IN_ID.matcher((String) requireNonNull(row.getFirst()));
        if (number.matches()) {
          storedNaNs.add(
              new Change.Link(
                  new EdgeId(edge.from(), edge.type(), edge.to(), number.group(1)),
                  Update.setting(
                      Map.of((String) requireNonNull(row.get(1)), requireNonNull(row.getLast())))));
        }
      }
    } catch (RuntimeException e) {
      if (!isTooMuch(e)) {
        throw e;
      }
    }
  }

  private List<List<@Nullable Object>> rows(Shape shape, String query, List<Object> pairs) {
    return Loader.rows(
        client, query, Map.of("pairs", pairs, "from", shape.from(), "to", shape.to()));
  }

  private static boolean hasNaN(@Nullable Object value) {
    return value instanceof List<?> list
        ? list.stream().anyMatch(EarlierEdges::hasNaN)
        : value instanceof Double number && number.isNaN();
  }

  private void countRepeat(Asked row) {
    long hash = NamedValues.hash(row.link().edge());
    present.add(hash);
    createdBy.remove(hash);
    if (repeats++ == 0) {
      firstRepeat = row.origin().apply(row.line());
    }
  }

  /** Only the node knows what a read costs, so one that it refuses is made in halves. */
  private void askInParts(Shape shape, List<Asked> rows) {
    try {
      ask(shape, rows);
    } catch (RuntimeException e) {
      if (rows.size() == 1 || !isTooMuch(e)) {
        throw e;
      }
      askInParts(shape, rows.subList(0, rows.size() / 2));
      askInParts(shape, rows.subList(rows.size() / 2, rows.size()));
    }
  }

  private void ask(Shape shape, List<Asked> rows) {
    Map<List<Object>, Map<String, Object>> byEnds = new LinkedHashMap<>();
    Map<EdgeId, List<Object>> valuesByEdge = new HashMap<>();
    for (int place = 0; place < rows.size(); place++) {
      Asked row = rows.get(place);
      EdgeId edge = row.link().edge();
      // Rows that leave a declared key empty are one edge.
      List<Object> values = valuesByEdge.computeIfAbsent(edge, _ -> new ArrayList<>());
      row.link().update().set().forEach((name, value) -> values.add(Arrays.asList(name, value)));
      byEnds
          .computeIfAbsent(List.of(edge.from().id(), edge.to().id()), _ -> new HashMap<>())
          .put(
              edge.key().isEmpty() ? "key" : "key#'%s'".formatted(edge.key()),
              List.of((long) place, values));
    }
    List<Object> pairs = new ArrayList<>();
    byEnds.forEach((ends, byKey) -> pairs.add(List.of(ends.getFirst(), ends.getLast(), byKey)));
    // A pair has two ids, and its rows by what follows the end in their edges' element ids. A row
    // has its place, and its properties as names and values. Only Java finds two NaNs equal.
    String query =
        shape.match()
            + """
            WITH a, b, e, pair[2]['key' + %s] AS row
            WITH a, b, count(*) AS edges, collect(CASE WHEN row IS NOT NULL THEN [row[0],
              [p IN row[1] WHERE e[p[0]] <> p[1] | [p[0], p[1], e[p[0]]]]] END) AS answers
            UNWIND answers AS answer
            RETURN answer[1] AS differing, edges, answer[0] AS place ORDER BY place
            """
                .formatted(AFTER_END);
    for (var answer : rows(shape, query, pairs)) {
      Asked row = rows.get(((Long) requireNonNull(answer.getLast())).intValue());
      for (Object differing : (List<?>) requireNonNull(answer.getFirst())) {
        List<?> property = (List<?>) differing;
        Object stored = property.getLast();
        if (!stored.equals(property.get(1))
            && !named.has(row.link().edge(), (String) property.getFirst(), stored)) {
          throw overwrites(row);
        }
      }
      countRepeat(row);
      if (row.link().edge().key().equals(LAST_QUERIED_KEY)) {
        expected.put(row.pair(), ((Long) requireNonNull(answer.get(1))).longValue());
      }
    }
  }

  private static boolean isTooMuch(RuntimeException thrown) {
    return AbreastException.find(thrown)
        .filter(f -> f.code() == ErrorCode.TOO_EXPENSIVE || f.code() == ErrorCode.TOO_LARGE)
        .isPresent();
  }
}

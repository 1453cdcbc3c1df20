package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.cypher.BulkStatement;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Lists the vertices that may lead a bulk statement: label by label, and in each the integer ids
 * and then the texts, ascending. A <b>place</b> in that order is a list of a label and an id.
 */
final class UpdatePages {
  private static final long PAGE = 10_000;
  private static final List<Object> LEAST_IDS = List.of(Long.MIN_VALUE, "");

  /**
   * An id, which vertices with different first labels may share.
   *
   * @param vertices how many of those may lead under this label
   * @param matches how many of these the statement's first MATCH clauses found when its page was
   *     read
   */
  record Entry(String label, Object id, int vertices, int matches) {
    Entry plus(Entry twin) {
      return new Entry(label, id, vertices + twin.vertices, matches + twin.matches);
    }

    List<?> place() {
      return List.of(label, id);
    }
  }

  private final Client client;
  private final BulkStatement statement;
  private final Map<String, @Nullable Object> params;
  private final NavigableMap<String, Long> sizes = new TreeMap<>();

  UpdatePages(Client client, BulkStatement statement, Map<String, @Nullable Object> params) {
    this.client = client;
    this.statement = statement;
    this.params = params;
    String label = statement.label();
    String query =
        label == null
            ? "MATCH (v) RETURN labels(v)[0], count(v)"
            : "MATCH (v:"
                + Literals.backquote(label)
                + ") WITH count(v) AS size RETURN $label, size";
    for (var row : Loader.rows(client, query, label == null ? Map.of() : Map.of("label", label))) {
      sizes.put((String) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1)));
    }
    sizes.remove(UpdateBookmark.LABEL);
  }

  /** How many vertices there were at the start. */
  long size() {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Some entries that follow a place, all of one label. It is empty at the end. */
  List<Entry> after(List<?> place) {
    String label = place.isEmpty() ? "" : (String) place.getFirst();
    if (!place.isEmpty() && statement.label() != null && !label.equals(statement.label())) {
      throw new IllegalArgumentException(
          "the update with this name goes through the label "
              + TextFile.shown(label)
              + ", and this statement doesn't");
    }
    List<Entry> page = place.isEmpty() ? List.of() : read(label, ">", place.getLast());
    if (page.isEmpty() && !place.isEmpty() && place.getLast() instanceof Long) {
      page = read(label, ">=", "");
    }
    for (String later : sizes.tailMap(label, place.isEmpty()).keySet()) {
      for (Object least : LEAST_IDS) {
        page = page.isEmpty() ? read(later, ">=", least) : page;
      }
    }
    return page;
  }

  private List<Entry> read(String label, String comparison, Object bound) {
    try {
      return read(label, comparison, bound, "EXISTS { " + statement.match() + " }");
    } catch (CompletionException | AbreastException e) {
      ErrorCode code = BulkUpdate.failureOf(e).code();
      if (code != ErrorCode.TOO_EXPENSIVE && code != ErrorCode.QUERY_FAILED) {
        throw e;
      }
      // The batches test each vertex anyway, and can tell which is at fault.
      return read(label, comparison, bound, "true");
    }
  }

  private List<Entry> read(String label, String comparison, Object bound, String test) {
    String query =
        "MATCH (%1$s:%2$s) WHERE %1$s.id %3$s $`the bound` WITH %1$s ORDER BY %1$s.id LIMIT %4$s RETURN %1$s.id AS `the id`, %5$s AS `it matches`, labels(%1$s)[0] AS `its label`"
            .formatted(statement.variable(), Literals.backquote(label), comparison, PAGE, test);
    Map<Object, Entry> byId = new LinkedHashMap<>();
    List<List<@Nullable Object>> rows = Loader.rows(client, query, with("the bound", bound));
    for (var row : rows) {
      Object id = requireNonNull(row.get(0));
      // With no label in the statement, each vertex comes under its first.
      int vertices = statement.label() != null || label.equals(row.get(2)) ? 1 : 0;
      int matches = (Boolean) requireNonNull(row.get(1)) ? vertices : 0;
      byId.merge(id, new Entry(label, id, vertices, matches), Entry::plus);
    }
    List<Entry> entries = List.copyOf(byId.values());
    // The last vertex of a full page may have a twin on the next.
    return rows.size() == PAGE && entries.size() > 1
        ? entries.subList(0, entries.size() - 1)
        : entries;
  }

  /** The statement for these ids of a label. */
  List<Change> changesFor(String label, List<Object> ids) {
    String text =
        "UNWIND $`the ids` AS `the id` MATCH (%1$s:%2$s {id: `the id`})%3$s\n%4$s"
            .formatted(
                statement.variable(),
                Literals.backquote(label),
                statement.label() == null
                    ? " WHERE labels(" + statement.variable() + ")[0] = $`the label`"
                    : "",
                statement.text());
    int each = statement.isOneByOne() ? 1 : ids.size();
    List<Change> changes = new ArrayList<>();
    for (int from = 0; from < ids.size(); from += each) {
      Map<String, @Nullable Object> all =
          with("the ids", List.copyOf(ids.subList(from, from + each)));
      all.put("the label", label);
      changes.add(new Change.Cypher(new Member(text, all)));
    }
    return changes;
  }

  private Map<String, @Nullable Object> with(String name, Object value) {
    Map<String, @Nullable Object> all = new HashMap<>(params);
    all.put(name, value);
    return all;
  }
}

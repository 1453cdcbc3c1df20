package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the vertices that may lead a bulk statement: label by label, and in each the integer ids
 * and then the texts, ascending. A <b>place</b> in that order is a list of a label and an id.
 */
final class UpdatePages {
  static final long PAGE = 10_000;
  static final List<Object> LEAST_IDS = List.of(Long.MIN_VALUE, "");

  /** The ways in which a read may fail though the statement that it comes from would not. */
  private static final Set<ErrorCode> OF_THE_QUERY =
      Set.of(
          ErrorCode.TOO_EXPENSIVE,
          ErrorCode.TOO_LARGE,
          ErrorCode.QUERY_FAILED,
          ErrorCode.UNSUPPORTED);

  /**
   * An id, which vertices with different first labels may share.
   *
   * @param vertices how many of those may lead under this label
   * @param matches the first labels of those that the statement's first MATCH clauses found when
   *     its page was read
   */
  record Entry(String label, Object id, int vertices, List<String> matches) {
    Entry plus(Entry twin) {
      List<String> both = Stream.concat(matches.stream(), twin.matches.stream()).sorted().toList();
      return new Entry(label, id, vertices + twin.vertices, both);
    }

    /** Whether it comes no later than a place. */
    boolean isUpTo(List<?> place) {
      if (place.isEmpty() || !label.equals(place.getFirst())) {
        return !place.isEmpty() && label.compareTo((String) place.getFirst()) < 0;
      }
      if (id instanceof String text && place.getLast() instanceof String last) {
        return Arrays.compare(text.codePoints().toArray(), last.codePoints().toArray()) <= 0;
      }
      return id instanceof Long number && !(place.getLast() instanceof Long last && number > last);
    }

    List<?> place() {
      return List.of(label, id);
    }
  }

  private final Client client;
  private final BulkPlan plan;
  private final Map<String, @Nullable Object> params;
  private final NavigableMap<String, Long> sizes;

  UpdatePages(Client client, BulkPlan plan, Map<String, @Nullable Object> params) {
    this.client = client;
    this.plan = plan;
    this.params = params;
    sizes = sizesOf(client, plan.label());
  }

  /** How many vertices have a label, or else each first label. */
  static NavigableMap<String, Long> sizesOf(Client client, @Nullable String label) {
    NavigableMap<String, Long> sizes = new TreeMap<>();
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
    return sizes;
  }

  BulkPlan plan() {
    return plan;
  }

  /** How many vertices there were at the start. */
  long size() {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Some entries that follow a place, all of one label. It is empty at the end. */
  List<Entry> after(List<?> place) {
    String label = place.isEmpty() ? "" : (String) place.getFirst();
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
      return read(label, plan.page(label, comparison, bound, PAGE, true, params));
    } catch (CompletionException | AbreastException e) {
      requireFaultOfQuery(e);
      // The batches test each vertex anyway, and can tell which is at fault.
      return read(label, plan.page(label, comparison, bound, PAGE, false, params));
    }
  }

  static void requireFaultOfQuery(RuntimeException thrown) {
    if (!OF_THE_QUERY.contains(BulkUpdate.failureOf(thrown).code())) {
      throw thrown;
    }
  }

  private List<Entry> read(String label, Member page) {
    Map<Object, Entry> byId = new LinkedHashMap<>();
    List<List<@Nullable Object>> rows = Loader.rows(client, page.query(), page.params());
    for (var row : rows) {
      Object id = requireNonNull(row.get(0));
      String first = (String) requireNonNull(row.get(2));
      // With no label in the statement, each vertex comes under its first.
      boolean leads = plan.label() != null || label.equals(first);
      List<String> matches =
          leads && (Boolean) requireNonNull(row.get(1)) ? List.of(first) : List.of();
      byId.merge(id, new Entry(label, id, leads ? 1 : 0, matches), Entry::plus);
    }
    List<Entry> entries = List.copyOf(byId.values());
    // The last vertex of a full page may have a twin on the next.
    return rows.size() == PAGE && entries.size() > 1
        ? entries.subList(0, entries.size() - 1)
        : entries;
  }

  /** The statement for the vertices that have matched in these entries, but for some rows. */
  List<Change> changesFor(List<Entry> entries, List<List<?>> leftOut) {
    List<Member> statements = new ArrayList<>();
    Map<String, List<Object>> idsByLabel = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (plan.isOneByOne()) {
        entry.matches.forEach(first ->
            statements.add(plan.batch(entry.label, first, List.of(entry.id), leftOut, params)));
      } else {
        idsByLabel.computeIfAbsent(entry.label, _ -> new ArrayList<>()).add(entry.id);
      }
    }
    idsByLabel.forEach((label, ids) ->
        statements.add(
            plan.batch(label, plan.label() == null ? label : null, ids, leftOut, params)));
    return statements.stream().<Change>map(Change.Cypher::new).toList();
  }
}

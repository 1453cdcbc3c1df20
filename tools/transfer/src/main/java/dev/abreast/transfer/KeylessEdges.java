package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/**
 * The rows of edges that have no key. If the graph has an edge in such a row's place, the row may
 * repeat that edge, correct it or be a further one, and nothing shows which. So the user must say.
 */
final class KeylessEdges {
  /** The key of a parallel edge whose row has none. A row's own key may look the same. */
  private static final Pattern NUMBER = Pattern.compile("#\\d{1,18}");

  private final EdgeCensus census;
  private final List<CsvSource> sources;
  private final Set<String> types;

  /** The hashes of the edges with several rows, of which one has been passed. */
  private final LongSet begun = new LongOpenHashSet();

  KeylessEdges(List<CsvSource> tables, EdgeCensus census) {
    this.census = census;
    sources = tables.stream().filter(CsvSource::hasKeylessRows).toList();
    types = Set.copyOf(census.typesOfKeylessRows());
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  boolean areIn(Source source) {
    return source instanceof CsvSource table && sources.contains(table);
  }

  static IllegalArgumentException met(String row, boolean isLoading) {
    return new IllegalArgumentException(
        "%s: this row has no key, and the graph already has an edge with its ends and type, so %s. If the rows repeat or correct such edges, pass --overwrite-edges. If they are further edges, pass --add-edges"
            .formatted(row, isLoading ? "only rows before it may be loaded" : "nothing is loaded"));
  }

  /** Throws if the graph has one of the {@link AddedEdges} between the ends of any row. */
  void requireNoneAdded(Client client) throws IOException {
    if (types.stream().noneMatch(type -> AddedEdges.mayExist(client, type))) {
      return;
    }
    for (CsvSource source : sources) {
      source.read(batch -> AddedEdges.requireNone(client, firstRowsIn(batch), batch));
    }
    census.numberAnew();
  }

  /** The lines of the rows that are not numbered as parallel to an earlier one. */
  private Map<EdgeId, Long> firstRowsIn(Batch batch) {
    Map<EdgeId, Long> lines = new LinkedHashMap<>();
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      EdgeId edge = ((Change.Link) changes.get(i)).edge();
      if (edge.key().isEmpty() && hasNoKey(edge)) {
        lines.putIfAbsent(edge, batch.lineOf(i));
      }
    }
    return lines;
  }

  /**
   * Throws if the graph has the edge of any row. Only a guard can name one of many parallel edges.
   */
  void requireNew(Client client) throws IOException {
    if (types.stream().noneMatch(type -> mayBeInUse(client, type))) {
      return;
    }
    for (CsvSource source : sources) {
      source.read(batch -> requireNew(client, batch));
    }
    census.numberAnew();
    begun.clear();
  }

  private void requireNew(Client client, Batch batch) {
    SortedMap<Long, Guard> guards = guardsFor(batch);
    if (guards.isEmpty()) {
      return;
    }
    try {
      client.commit(new Commit(List.copyOf(guards.values()), List.of())).join();
    } catch (CompletionException e) {
      Failure failure =
          AbreastException.find(e)
              .filter(f -> f.code() == ErrorCode.GUARD_FAILED)
              .orElseThrow(() -> e);
      throw met(batch.origin().apply(List.copyOf(guards.keySet()).get(failure.index())), false);
    }
  }

  /**
   * By line, the guards on the absence of the edges that a batch is the first to name. It must get
   * every batch in order, also those that an earlier run has applied.
   */
  SortedMap<Long, Guard> guardsFor(Batch batch) {
    SortedMap<Long, Guard> guards = new TreeMap<>();
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      EdgeId edge = ((Change.Link) changes.get(i)).edge();
      if (hasNoKey(edge)
          && (!census.hasSeveralRows(edge)
              || begun.add(HashBag.hash(EdgeCensus.hash(edge), edge.type())))) {
        guards.put(
            batch.lineOf(i),
            new Guard.Absent(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key())));
      }
    }
    return guards;
  }

  /** The batch with a tag before the key of each such edge, which makes it a further one. */
  Batch tagged(Batch batch, String tag) {
    List<Change> changes = new ArrayList<>();
    for (Change change : batch.commit().changes()) {
      changes.add(
          change instanceof Change.Link(EdgeId edge, Update update) && hasNoKey(edge)
              ? new Change.Link(
                  new EdgeId(edge.from(), edge.type(), edge.to(), tag + numberOf(edge)), update)
              : change);
    }
    return new Batch(new Commit(List.of(), changes), batch.lines(), batch.origin());
  }

  private static String numberOf(EdgeId edge) {
    return edge.key().isEmpty() ? "1" : edge.key().substring(1);
  }

  private boolean hasNoKey(EdgeId edge) {
    return types.contains(edge.type())
        && (edge.key().isEmpty() || (NUMBER.matcher(edge.key()).matches() && !census.has(edge)));
  }

  private static boolean mayBeInUse(Client client, String type) {
    String query = "MATCH ()-[:%s]->() RETURN 1 LIMIT 1".formatted(Loader.quoted(type));
    try {
      return Loader.firstValue(client, query, Map.of()) != null;
    } catch (RuntimeException e) {
      if (AbreastException.find(e).orElseThrow(() -> e).code() != ErrorCode.TOO_EXPENSIVE) {
        throw e;
      }
      return true;
    }
  }
}

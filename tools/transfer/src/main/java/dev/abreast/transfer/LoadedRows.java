package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Looks whether the vertices and edges that an earlier run has loaded are still in the graph. It
 * must get that run's batches in order. What comes before a line that may delete proves nothing.
 */
final class LoadedRows {
  private record Wanted(Guard guard, long line) {}

  private final Client client;
  private @Nullable String firstMissing;

  LoadedRows(Client client) {
    this.client = client;
  }

  /** Where the first line is whose vertex or edge is gone, or null. */
  @Nullable String firstMissing() {
    return firstMissing;
  }

  /** Takes a batch that has applied. */
  void check(Batch batch) {
    if (passOver(batch) || firstMissing != null || EmptyNames.areIn(batch.commit())) {
      return;
    }
    List<Wanted> wanted = new ArrayList<>();
    List<Change> changes = batch.commit().changes();
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i) instanceof Change.Put put && !put.update().ifExists()) {
        wanted.add(new Wanted(new Guard.Exists(put.vertex(), Map.of()), batch.lineOf(i)));
      } else if (changes.get(i) instanceof Change.Link(EdgeId edge, var update)
          && !update.ifExists()) {
        var pattern = new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key());
        wanted.add(new Wanted(new Guard.Exists(pattern, Map.of()), batch.lineOf(i)));
      }
    }
    for (List<Wanted> some :
        wanted.stream().gather(Gatherers.windowFixed(Batch.MAX_CHANGES)).toList()) {
      try {
        // Only a guard can name one of many parallel edges.
        client.commit(new Commit(some.stream().map(Wanted::guard).toList(), List.of())).join();
      } catch (CompletionException e) {
        Failure failure = BulkUpdate.failureOf(e);
        if (failure.code() != ErrorCode.GUARD_FAILED) {
          throw Loader.interruption(failure);
        }
        firstMissing = batch.origin().apply(some.get(failure.index()).line());
        return;
      }
    }
  }

  /** Takes a batch that may have applied, and returns whether it may delete. */
  boolean passOver(Batch batch) {
    boolean mayDelete = batch.commit().changes().stream().anyMatch(LoadedRows::mayDelete);
    firstMissing = mayDelete ? null : firstMissing;
    return mayDelete;
  }

  private static boolean mayDelete(Change change) {
    return switch (change) {
      case Change.Put _, Change.Link _ -> false;
      case Change.Delete _, Change.Unlink _ -> true;
      case Change.Cypher(var statement) ->
          statement.query().toUpperCase(Locale.ROOT).contains("DELETE");
    };
  }
}

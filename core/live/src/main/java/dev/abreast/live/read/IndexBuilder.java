package dev.abreast.live.read;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.context.Context;
import dev.abreast.model.AbreastException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Builds the property indexes that queries want, one slice of one index at a time, on the slow
 * lane. Any thread may call it.
 */
public final class IndexBuilder {
  private final Context context;

  /** The indexes to build, in turn, each with what waits for it. */
  private final SequencedMap<IndexDefinition, List<Runnable>> wanted = new LinkedHashMap<>();

  public IndexBuilder(Context context) {
    this.context = context;
  }

  /** Runs {@code next}, here or on the slow lane, once the newest revision has these indexes. */
  public void ensure(List<IndexDefinition> indexes, Call call, Runnable next) {
    if (indexes.isEmpty()) {
      next.run();
      return;
    }
    IndexDefinition index = indexes.getFirst();
    Runnable rest = () -> call.step(() -> ensure(indexes.subList(1, indexes.size()), call, next));
    Snapshot newest = context.graph.pinNewest();
    if (newest.indexes().has(index)) {
      rest.run();
    } else {
      add(index, rest);
    }
  }

  /** Drops the indexes that nothing uses, and starts those that are missed or worn. */
  public void tidy(long nowMillis) {
    for (IndexDefinition due : context.graph.tidyIndexes(nowMillis)) {
      add(due, () -> {});
    }
  }

  private synchronized void add(IndexDefinition index, Runnable next) {
    boolean idle = wanted.isEmpty();
    wanted.computeIfAbsent(index, _ -> new ArrayList<>()).add(next);
    if (idle) {
      context.slowLane.grind(this::slice);
    }
  }

  private boolean slice() {
    IndexDefinition index;
    synchronized (this) {
      index = wanted.firstEntry().getKey();
    }
    boolean built = build(index);
    synchronized (this) {
      Map.Entry<IndexDefinition, List<Runnable>> first = wanted.pollFirstEntry();
      if (built) {
        first.getValue().forEach(context.slowLane::execute);
      } else {
        wanted.putLast(index, first.getValue());
      }
      return wanted.isEmpty();
    }
  }

  /** An index that the graph refuses counts as built: its views scan instead, and stay exact. */
  private boolean build(IndexDefinition index) {
    try {
      return context.graph.buildIndex(index);
    } catch (AbreastException refused) {
      return true;
    }
  }
}

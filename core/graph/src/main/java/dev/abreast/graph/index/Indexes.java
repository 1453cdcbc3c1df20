package dev.abreast.graph.index;

import dev.abreast.graph.Name;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A graph's property indexes. They change only when a commit is kept, so never need undoing. */
public final class Indexes {
  /** Each costs memory, and time on every commit that writes its property, until a restart. */
  public static final int MAX_COUNT = 256;

  // A move is three longs: the index's number over the vertex, and the marks of both values.
  private static final int FROM_AT = 8;
  private static final int TO_AT = 16;
  private static final int MOVE_BYTES = 24;

  private final Store store;
  private final Map<Name, List<PropertyIndex>> byLabel = new ConcurrentHashMap<>();
  private final List<PropertyIndex> byNumber = new ArrayList<>();
  private final PagedLog moves;
  private long stepStart;

  public Indexes(Store store) {
    this.store = store;
    moves = new PagedLog(store.memory);
  }

  public int count() {
    return byNumber.size();
  }

  public @Nullable PropertyIndex find(Name label, Name property, boolean isForRanges) {
    List<PropertyIndex> indexes = of(label);
    for (int i = 0; i < indexes.size(); i++) {
      if (indexes.get(i).property.equals(property) && indexes.get(i).isForRanges == isForRanges) {
        return indexes.get(i);
      }
    }
    return null;
  }

  public PropertyIndex findOrStart(Name label, Name property, boolean isForRanges) {
    PropertyIndex index = find(label, property, isForRanges);
    if (index == null) {

      index = new PropertyIndex(store, count(), label, property, isForRanges);
      byLabel.put(label, Stream.concat(of(label).stream(), Stream.of(index)).toList());
      byNumber.add(index);
    }
    return index;
  }

  /** Notes that the properties in {@code mask} of a vertex have changed. */
  public void changed(Name label, int vertex, long mask, Properties before, Properties after) {
    List<PropertyIndex> indexes = of(label);
    for (int i = 0; i < indexes.size(); i++) {
      PropertyIndex index = indexes.get(i);
      Names.Entry property = store.propertyNames.find(index.property);
      if (property != null && (mask & property.bit) != 0) {
        Object from = before.get(property.number);
        Object to = after.get(property.number);
        if (!Objects.equals(from, to)) {
          moves.append(Node.key(index.number, vertex));
          moves.append(index.mark(from));
          moves.append(index.mark(to));
        }
      }
    }
  }

  public void endStep(boolean kept) {
    if (stepStart == moves.head()) {
      return;
    }
    for (long at = stepStart; kept && at < moves.head(); at += MOVE_BYTES) {
      PropertyIndex index = byNumber.get(Node.high(moves.get(at)));
      int vertex = (int) moves.get(at);
      long from = moves.get(at + FROM_AT);
      long to = moves.get(at + TO_AT);
      index.move(vertex, from, to);
    }
    stepStart = moves.head();
    moves.dropBefore(stepStart);
  }

  private List<PropertyIndex> of(Name label) {
    return byLabel.getOrDefault(label, List.of());
  }
}

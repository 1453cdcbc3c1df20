package dev.abreast.graph.index;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.store.Store;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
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

  private record Move(
      PropertyIndex index, int vertex, @Nullable Object from, @Nullable Object to) {}

  private final Store store;
  private final Map<Name, List<PropertyIndex>> byLabel = new ConcurrentHashMap<>();
  private final List<Move> movesInStep = new ArrayList<>();
  private int count;

  public Indexes(Store store) {
    this.store = store;
  }

  public int count() {
    return count;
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
      if (count == MAX_COUNT) {
        throw new AbreastException(
            ErrorCode.TOO_EXPENSIVE, "a node keeps at most " + MAX_COUNT + " property indexes");
      }
      index = new PropertyIndex(store, label, property, isForRanges);
      byLabel.put(label, Stream.concat(of(label).stream(), Stream.of(index)).toList());
      count++;
    }
    return index;
  }

  /** Notes that the properties in {@code mask} of a vertex have changed. */
  public void changed(Name label, int vertex, long mask, Properties before, Properties after) {
    List<PropertyIndex> indexes = of(label);
    for (int i = 0; i < indexes.size(); i++) {
      PropertyIndex index = indexes.get(i);
      Names.Entry property = store.propertyNames.find(index.property);
      if (property != null && (mask & Keys.bit(property.number)) != 0) {
        Object from = before.get(property.number);
        Object to = after.get(property.number);
        if (!Objects.equals(from, to)) {
          movesInStep.add(new Move(index, vertex, from, to));
        }
      }
    }
  }

  public void endStep(boolean kept) {
    for (int i = 0; kept && i < movesInStep.size(); i++) {
      Move move = movesInStep.get(i);
      move.index().move(move.vertex(), move.from(), move.to());
      move.index().touch(move.vertex(), move.from(), move.to());
      move.index().touch(move.vertex(), move.to(), move.from());
    }
    movesInStep.clear();
  }

  private List<PropertyIndex> of(Name label) {
    return byLabel.getOrDefault(label, List.of());
  }
}

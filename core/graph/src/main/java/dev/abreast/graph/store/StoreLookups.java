package dev.abreast.graph.store;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Name;
import dev.abreast.graph.index.IndexWalk;
import dev.abreast.graph.index.PropertyIndex;
import dev.abreast.graph.layout.LongValue;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Walks the indexes of a store at one revision. */
record StoreLookups(StoreSnapshot at) implements IndexLookups {
  @Override
  public boolean has(IndexDefinition index) {
    return at.store.indexes.find(index, at.revision()) != null || hasNoValues(index);
  }

  @Override
  public void miss(IndexDefinition index, boolean willRecur) {
    at.store.indexes.miss(index, willRecur);
  }

  @Override
  public Cursor verticesWith(IndexDefinition index, Object value, Cursor cursor) {
    if (hasNoValues(index)) {
      return cursor.openNothing();
    }
    Object checked = index.isOfTuples() || value instanceof LongValue ? null : value;
    cursor.openIndex(at, index.fields().getFirst(), checked).openValue(required(index), value);
    return cursor;
  }

  @Override
  public Cursor verticesStarting(IndexDefinition index, String start, Cursor cursor) {
    return hasNoValues(index)
        ? cursor.openNothing()
        : verticesWithin(index, Interval.ofStart(start), false, cursor);
  }

  @Override
  public Cursor verticesWithin(
      IndexDefinition index,
      List<? extends @Nullable Object> group,
      Interval interval,
      boolean descends,
      Cursor cursor) {
    cursor.openIndex(at, null, null).openInterval(required(index), group, interval, descends);
    return cursor;
  }

  @Override
  public Cursor verticesIn(IndexDefinition index, List<Interval.Box> boxes, Cursor cursor) {
    cursor.openIndex(at, null, null).openBoxes(required(index), boxes);
    return cursor;
  }

  @Override
  public LongSupplier edgesWith(IndexDefinition index, Object value) {
    if (hasNoValues(index)) {
      return () -> NO_EDGE;
    }
    var walk = new IndexWalk();
    walk.openValue(required(index), value);
    return () -> walk.nextEdge(at);
  }

  /** It takes no index to find nothing under a name that the graph lacks. */
  private boolean hasNoValues(IndexDefinition index) {
    return index.isOfValues()
        && (isUnknown(index.fields().getFirst()) || isUnknown(index.fields().getLast()));
  }

  private boolean isUnknown(IndexDefinition.Field field) {
    Name property = field.property();
    return property != null && at.find(at.store.propertyNames, property) == null;
  }

  private PropertyIndex required(IndexDefinition definition) {
    PropertyIndex index = at.store.indexes.find(definition, at.revision());
    if (index == null) {
      throw new AbreastException(
          ErrorCode.COMPACTED, "revision " + at.revision() + " has no " + definition);
    }
    return index;
  }
}

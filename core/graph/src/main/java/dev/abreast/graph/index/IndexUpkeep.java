package dev.abreast.graph.index;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.PropertyChange;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the indexes up to date, for the writer. It notes {@link Moves} during a step, and makes
 * them if the step is kept, so they never need undoing. A vertex or an edge is filed once for each
 * index in a step, and only if something has changed that the index files it by.
 */
public final class IndexUpkeep {
  private static final int BYTES_PER_SUBJECT = 32;

  /** Past this many it forgets which subjects have a move. Moving one again does no harm. */
  private static final long MOST_REMEMBERED =
      Scale.ofHeap(64, 6 * BYTES_PER_SUBJECT) / BYTES_PER_SUBJECT;

  /** A step that would do more for readers' indexes drops them, and they are built again. */
  private static final int MOST_WORK_FOR_READERS = 16_000_000;

  private final Store store;
  private final Indexes indexes;
  private final StoreSnapshot newest;
  private final List<PropertyIndex> moving = new ArrayList<>();
  private final IndexEntry from = new IndexEntry();
  private final IndexEntry to = new IndexEntry();
  private long remembered;
  private long workForReaders;

  public IndexUpkeep(Store store, Indexes indexes) {
    this.store = store;
    this.indexes = indexes;
    newest = StoreSnapshot.ofWriter(store);
  }

  /** Notes a change to a vertex, before it is stored. */
  public void vertexChanges(
      Name label, int vertex, boolean comesOrGoes, Properties old, PropertyChange change) {
    List<PropertyIndex> some = indexes.of(label);
    boolean isNew = comesOrGoes && !some.isEmpty() && !newest.hasVertex(vertex);
    for (int i = 0; i < some.size(); i++) {
      IndexDefinition definition = some.get(i).definition;
      if (!definition.isOfEdges() && concerns(definition, comesOrGoes, change)) {
        note(some.get(i), vertex, isNew ? null : old, change);
      }
    }
  }

  /** The same for an edge. */
  public void edgeChanges(Name type, long edge, Properties old, PropertyChange change) {
    List<PropertyIndex> some = indexes.of(type);
    for (int i = 0; i < some.size(); i++) {
      IndexDefinition definition = some.get(i).definition;
      if (definition.isOfEdges() && concerns(definition, false, change)) {
        note(some.get(i), edge, old, change);
      }
    }
  }

  private boolean concerns(IndexDefinition index, boolean comesOrGoes, PropertyChange change) {
    for (int i = 0; i < index.fields().size(); i++) {
      Field field = index.fields().get(i);
      if (field.property() == null ? comesOrGoes : change.alters(numberOf(field))) {
        return true;
      }
    }
    return comesOrGoes && index.isOfOrder();
  }

  /** Only the first change of a step finds the entry that the index holds. */
  private void note(
      PropertyIndex index, long subject, @Nullable Properties old, PropertyChange change) {
    if (index.isDropped()) {
      return;
    }
    if (index.moves.bytes() == 0) {
      moving.add(index);
    }
    boolean isOfTerms = index.definition.isOfTerms();
    if (isOfTerms && old != null) {
      noteLostTerms(index, (int) subject, old, change.after());
    }
    if (remember(index, subject)) {
      boolean had =
          !isOfTerms
              && old != null
              && index.file(field -> oldValue(field, subject, old), subject, from);
      index.moves.add(subject, had ? from : null);
      count(index);
    }
    stayInBounds(index);
  }

  private void noteLostTerms(PropertyIndex index, int vertex, Properties old, Properties after) {
    List<List<@Nullable Object>> had = index.tuplesOf(field -> oldValue(field, vertex, old));
    if (had.isEmpty()) {
      return;
    }
    LongSet staying = new LongOpenHashSet();
    index
        .tuplesOf(field -> oldValue(field, vertex, after))
        .forEach(tuple -> staying.add(Keys.hashOfGroup(tuple)));
    for (List<@Nullable Object> tuple : had) {
      if (!staying.contains(Keys.hashOfGroup(tuple)) && index.fileTuple(tuple, vertex, from)) {
        index.moves.add(vertex, from);
        count(index);
      }
    }
  }

  private boolean remember(PropertyIndex index, long subject) {
    if (remembered >= MOST_REMEMBERED) {
      forgetSubjects();
    }
    boolean isFirst = index.moves.remember(subject);
    remembered += isFirst ? 1 : 0;
    return isFirst;
  }

  private void forgetSubjects() {
    moving.forEach(index -> index.moves.forgetSubjects());
    remembered = 0;
  }

  /** Call it once the data are as the step leaves them. */
  public void endStep(boolean kept) {
    if (moving.isEmpty()) {
      return;
    }
    forgetSubjects();
    for (PropertyIndex index : moving) {
      if (!kept) {
        index.moves.skipAll();
      } else if (index.definition.isOfTerms()) {
        removeLostTerms(index);
      }
      while (index.moves.bytes() > 0) {
        file(index, index.moves.firstSubject(), index.moves.removeFirst(from));
        stayInBounds(index);
      }
    }
    if (indexes.count() > Indexes.MAX_COUNT) {
      // Each queue would keep a page, and a trial may have any number of indexes.
      moving.forEach(index -> index.moves.discard());
    }
    moving.clear();
    workForReaders = 0;
  }

  /** A later change may have brought a term back, so the vertices to file go to the queue's end. */
  private void removeLostTerms(PropertyIndex index) {
    Moves moves = index.moves;
    for (long end = moves.end(); moves.hasAnyBefore(end); stayInBounds(index)) {
      long vertex = moves.firstSubject();
      IndexEntry lost = moves.removeFirst(from);
      if (lost == null) {
        moves.add(vertex, null);
      } else {
        move(index, vertex, lost, null);
      }
    }
  }

  /** Files a vertex or an edge as the step has left it, in place of an entry that it had. */
  private void file(PropertyIndex index, long subject, @Nullable IndexEntry had) {
    Function<Field, @Nullable Object> values = field -> index.read(field, newest, subject);
    if (index.definition.isOfTerms()) {
      index.fileAll(values, subject, to, () -> move(index, subject, null, to));
      return;
    }
    boolean exists =
        index.definition.isOfEdges() ? newest.hasEdge(subject) : newest.hasVertex((int) subject);
    boolean has = exists && index.file(values, subject, to);
    if (had == null ? has : !has || had.compareTo(to) != 0) {
      move(index, subject, had, has ? to : null);
    }
  }

  private void move(
      PropertyIndex index, long subject, @Nullable IndexEntry old, @Nullable IndexEntry next) {
    index.move(subject, old, next);
    count(index);
  }

  private void count(PropertyIndex index) {
    workForReaders += index.isKept ? 0 : 1;
  }

  private void stayInBounds(PropertyIndex index) {
    if (!index.isKept && workForReaders > MOST_WORK_FOR_READERS) {
      indexes.drop(index);
    }
    indexes.stayWithinMemory();
  }

  private @Nullable Object oldValue(Field field, long subject, Properties old) {
    if (field.property() == null) {
      return newest.id((int) subject);
    }
    int number = numberOf(field);
    if (number < 0) {
      return null;
    }
    return field.terms() == Terms.VALUE ? newest.brief(old, number) : old.get(number);
  }

  private int numberOf(Field field) {
    Names.Entry known =
        field.property() == null ? null : store.propertyNames.find(field.property());
    return known == null ? -1 : known.number;
  }
}

package dev.abreast.graph.constraint;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.store.StoreSnapshot;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the elements that have a unique rule's key, in a snapshot with the {@linkplain Rule#indexes
 * rule's indexes}. Those lack what an open step has filed anew. For one thread.
 */
public final class KeyHolders {
  private final Snapshot data;
  private final Predicate<IndexDefinition> isToAsk;
  private final StoredElement candidate;
  private final Cursor cursor = new Cursor();

  /** It passes over the homes whose index is not one to ask. */
  public KeyHolders(StoreSnapshot data, Predicate<IndexDefinition> isToAsk) {
    this.isToAsk = isToAsk;
    this.data = data;
    candidate = new StoredElement(data);
  }

  /** Names an element, which has this key, and how it breaks a rule. Null if it doesn't. */
  @Nullable String offenceOf(Rule rule, StoredElement element, @Nullable List<Object> key) {
    String fault =
        key != null && any(rule, key, other -> other != element.handle)
            ? rule.duplicate(key)
            : rule.faultOf(element);
    return fault == null ? null : element + " " + fault;
  }

  /** Whether the handle of any of them passes a test. */
  public boolean any(Rule rule, List<Object> key, LongPredicate test) {
    candidate.forget();
    for (Home home : rule.homes) {
      LongSupplier candidates = candidates(rule, home, key);
      for (long next; (next = candidates.getAsLong()) >= 0; ) {
        if (test.test(next)
            && candidate.moveTo(rule, home, next)
            && Values.equal(key, rule.keyOf(candidate))) {
          return true;
        }
        if (home.index() == null) {
          break;
        }
      }
    }
    return false;
  }

  /** With no index, the key has the id, and so there is one at most. */
  private LongSupplier candidates(Rule rule, Home home, List<Object> key) {
    IndexDefinition index = home.index();
    if (index == null) {
      return () -> data.findVertex(home.name(), key.get(rule.idAt));
    }
    if (!isToAsk.test(index)) {
      return () -> Snapshot.NONE;
    }
    if (index.isOfEdges()) {
      return data.indexes().edgesWith(index, key.getFirst());
    }
    List<Object> tuple =
        home.mark() == null ? key : Stream.concat(key.stream(), Stream.of(true)).toList();
    Cursor found =
        data.indexes().verticesWith(index, index.isOfTuples() ? tuple : key.getFirst(), cursor);
    return () -> found.next() ? found.vertex() : Snapshot.NONE;
  }
}

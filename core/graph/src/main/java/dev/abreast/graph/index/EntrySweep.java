package dev.abreast.graph.index;

import dev.abreast.graph.layout.LongValue;
import dev.abreast.graph.store.StoreSnapshot;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works out from the data which entries an index must have, a slice at a time. */
final class EntrySweep {
  private static final int CHARS_PER_STEP = 256;
  private static final int ELEMENTS_PER_STEP = 16;

  private final PropertyIndex index;
  private final ElementWalk elements;
  private final IndexEntry entry = new IndexEntry();
  private long visits;
  private long entries;
  private long stepsForValues;

  EntrySweep(PropertyIndex index) {
    this.index = index;
    elements = new ElementWalk(index.definition.label(), index.definition.isOfEdges());
  }

  /** Goes on while it may, which it asks at each vertex and edge, and says if it has ended. */
  boolean proceed(StoreSnapshot data, BooleanSupplier mayGoOn, Consumer<IndexEntry> taker) {
    visits = 0;
    entries = 0;
    stepsForValues = 0;
    Runnable take =
        () -> {
          entries++;
          taker.accept(entry);
        };
    return elements.proceed(
        data,
        () -> {
          visits++;
          return mayGoOn.getAsBoolean();
        },
        subject ->
            index.fileAll(field -> weigh(index.read(field, data, subject)), subject, entry, take));
  }

  /** How many vertices and edges this slice has come to. */
  long visits() {
    return visits;
  }

  /** How many entries it has made. */
  long entries() {
    return entries;
  }

  /** The work of this slice, where long values and their many entries count too. */
  long steps() {
    return Math.max(visits, entries) + stepsForValues;
  }

  private @Nullable Object weigh(@Nullable Object value) {
    if (value instanceof String text) {
      stepsForValues += text.length() / CHARS_PER_STEP;
    } else if (value instanceof LongValue known) {
      stepsForValues += known.length() / CHARS_PER_STEP;
    } else if (value instanceof List<?> list) {
      stepsForValues += list.size() / ELEMENTS_PER_STEP;
      list.forEach(this::weigh);
    }
    return value;
  }
}

package dev.abreast.graph.layout;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import dev.abreast.graph.layout.Names.Entry;
import dev.abreast.graph.store.LogicalSize;
import dev.abreast.graph.store.Store;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The names that have lost their numbers to others, but that revisions in this node's history still
 * use. They bear on no outcome. The writer changes them, and any thread may search.
 */
final class RetiredNames {
  /** Past this, history gives way, as it does at its own limit. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** A span, its key, and its places in the three collections. */
  private static final int SPAN_BYTES = 200;

  /** A name has had this number since a revision. */
  private record Key(String text, int number, long since) {}

  /** Nothing has had the name from revision {@code until} on. */
  private record Span(Key key, Entry entry, long until) {}

  private final Store store;
  private final NavigableMap<Key, Span> byNumber =
      new ConcurrentSkipListMap<>(comparingInt(Key::number).thenComparingLong(Key::since));
  private final NavigableMap<Key, Span> byText =
      new ConcurrentSkipListMap<>(comparing(Key::text).thenComparingLong(Key::since));
  private final NavigableSet<Span> byEnd =
      new TreeSet<>(comparingLong(Span::until).thenComparingInt(span -> span.key.number));
  private long bytes;

  RetiredNames(Store store) {
    this.store = store;
  }

  /** What a number stood for at a revision, or null. */
  @Nullable Entry get(int number, long revision) {
    Map.Entry<Key, Span> found = byNumber.floorEntry(new Key("", number, revision));
    return found != null && found.getKey().number == number ? found.getValue().entry : null;
  }

  /** The entry of a name, if anything may have had it at this revision. */
  @Nullable Entry find(String text, long revision) {
    Span span = latest(text, revision);
    return span != null && revision < span.until ? span.entry : null;
  }

  /** The last entry that a name had, or null. */
  @Nullable Entry last(String text) {
    Span span = latest(text, Long.MAX_VALUE);
    return span == null ? null : span.entry;
  }

  private @Nullable Span latest(String text, long revision) {
    Map.Entry<Key, Span> found =
        byText.isEmpty() ? null : byText.floorEntry(new Key(text, 0, revision));
    return found != null && found.getKey().text.equals(text) ? found.getValue() : null;
  }

  /** An entry may come again, since a refused commit gives it its number back. */
  void add(Entry entry, long until) {
    if (until > store.horizon.revision()) {
      Span span = new Span(new Key(entry.name.text(), entry.number, entry.since), entry, until);
      byText.put(span.key, span);
      Span earlier = byNumber.put(span.key, span);
      if (earlier == null) {
        bytes += bytesOf(entry);
      } else {
        byEnd.remove(earlier);
      }
      byEnd.add(span);
    }
  }

  /** Drops those that history no longer needs, or has no room for. */
  void trim(Consumer<Entry> dropped) {
    while (!byEnd.isEmpty()
        && (bytes > MOST_BYTES || byEnd.getFirst().until <= store.horizon.revision())) {
      Span span = byEnd.removeFirst();
      store.history.forgetBefore(span.until);
      byNumber.remove(span.key);
      byText.remove(span.key);
      bytes -= bytesOf(span.entry);
      dropped.accept(span.entry);
    }
  }

  private static int bytesOf(Entry entry) {
    return SPAN_BYTES + LogicalSize.ofName(entry.utf8.length);
  }
}

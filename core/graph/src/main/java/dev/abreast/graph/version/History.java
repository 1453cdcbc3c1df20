package dev.abreast.graph.version;

import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;

/**
 * The revisions that can be read: for each, its time, and where it ends in the {@link UndoLog} and
 * in {@link Touches}. Trimming only moves the {@link Horizon} and frees pages.
 */
public final class History {
  private static final int UNDO_AT = 0;
  private static final int TOUCHES_AT = 8;
  private static final int TIME_AT = 16;
  private static final int RECORD_BYTES = 24;

  /**
   * Refused commits add undo entries but no revision. Past this many bytes of them, snapshots of
   * the newest revision are cancelled, and must be pinned again.
   */
  private static final long MIN_BYTES_AFTER_NEWEST = 64 << 20;

  private record Newest(Head head, StoreSnapshot snapshot) {}

  private final Store store;
  private final GraphOptions options;
  private final PagedLog records;
  private final long firstRevision;
  private volatile Newest newest;
  private long bytes;

  public History(Store store, GraphOptions options, Head head) {
    this.store = store;
    this.options = options;
    records = new PagedLog(store.memory);
    firstRevision = head.revision();
    addRevision(head.timeMillis());
    store.horizon.moveTo(firstRevision, store.undo.head());
    newest = newest(head);
  }

  public Head head() {
    return newest.head();
  }

  public StoreSnapshot pinNewest() {
    return newest.snapshot();
  }

  public StoreSnapshot pin(long revision) {
    StoreSnapshot last = pinNewest();
    if (revision > last.revision()) {
      throw new IllegalArgumentException(
          "revision " + revision + " is past the newest, " + last.revision());
    }
    StoreSnapshot snapshot =
        revision == last.revision()
            ? last
            : new StoreSnapshot(store, revision, get(revision, TIME_AT), get(revision, UNDO_AT));
    store.horizon.checkRevision(revision);
    return snapshot;
  }

  /** Where the touches of a revision end. The caller checks the horizon. */
  long touchesEnd(long revision) {
    return get(revision, TOUCHES_AT);
  }

  /** Makes the present state the next revision, which nobody can read until it is published. */
  public void addRevision(long timeMillis) {
    records.append(store.undo.head());
    records.append(store.touches.head());
    records.append(timeMillis);
  }

  /** Publishes the revisions added so far, and forgets those that are past the bounds. */
  public void publish(Head head) {
    long oldest = store.horizon.revision();
    long position = store.horizon.position();
    long keepFromMillis = head.timeMillis() - options.historyMillis();
    while (oldest < head.revision()
        && (get(oldest + 1, TIME_AT) < keepFromMillis
            || bytesSince(oldest, position) > options.historyBytes())) {
      position = get(++oldest, UNDO_AT);
    }
    boolean shedsRefusals =
        bytesSince(oldest, position) > Math.max(options.historyBytes(), MIN_BYTES_AFTER_NEWEST);
    if (shedsRefusals) {
      position = store.undo.head();
    }
    if (shedsRefusals || head.revision() != head().revision()) {
      newest = newest(head);
    }
    if (oldest != store.horizon.revision() || shedsRefusals) {
      store.horizon.moveTo(oldest, position);
      store.undo.dropBefore(position);
      store.touches.dropBefore(touchesEnd(oldest));
      records.dropBefore(recordAt(oldest));
    }
    bytes = bytesSince(oldest, position);
  }

  public long bytes() {
    return bytes;
  }

  private Newest newest(Head head) {
    records.set(recordAt(head.revision()) + UNDO_AT, store.undo.head());
    return new Newest(
        head, new StoreSnapshot(store, head.revision(), head.timeMillis(), store.undo.head()));
  }

  private long bytesSince(long revision, long position) {
    return (store.undo.head() - position)
        + (store.touches.head() - touchesEnd(revision))
        + (records.head() - recordAt(revision + 1));
  }

  private long get(long revision, int field) {
    return records.get(recordAt(revision) + field);
  }

  private long recordAt(long revision) {
    return (revision - firstRevision) * RECORD_BYTES;
  }
}

package dev.abreast.live.push;

import static java.util.Objects.requireNonNull;

import dev.abreast.live.budget.WorkMemory;
import dev.abreast.view.eval.Sizes;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the JSON that results keep for later consoles, by making the oldest forget theirs. Any
 * thread may call it.
 */
public final class EncodedCache {
  /** The JSON of one change is kept uncounted if it is no longer than this. */
  public static final int SMALL_BYTES = 256;

  private static final int ENTRY_BYTES = 96;
  private static final long KEEP_MILLIS = 10_000;

  /** The room for JSON while it is made. */
  final WorkMemory work;

  private final long limitBytes;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private long nowMillis;

  /** JSON that is there until the cache needs its room. It keeps nothing else alive. */
  public static final class Entry {
    private volatile byte @Nullable [] json;
    private final long keptMillis;

    private Entry(byte[] json, long keptMillis) {
      this.json = json;
      this.keptMillis = keptMillis;
    }

    public byte @Nullable [] json() {
      return json;
    }
  }

  public EncodedCache(long limitBytes, WorkMemory work) {
    this.work = work;
    this.limitBytes = limitBytes;
  }

  /** An entry that no cache counts or empties. */
  public static Entry uncounted(byte[] json) {
    return new Entry(json, 0);
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** Keeps some JSON. The newest always stays. */
  public Entry keep(byte[] json) {
    return json.length <= SMALL_BYTES ? uncounted(json) : keepCounted(json);
  }

  private synchronized Entry keepCounted(byte[] json) {
    var entry = new Entry(json, nowMillis);
    entries.add(entry);
    bytes += ENTRY_BYTES + Sizes.ofBytes(json.length);
    while (bytes > limitBytes && entries.size() > 1) {
      dropOldest();
    }
    return entry;
  }

  /** Forgets what has been kept for long. */
  public synchronized void expire(long millis) {
    nowMillis = millis;
    while (!entries.isEmpty() && millis - entries.getFirst().keptMillis > KEEP_MILLIS) {
      dropOldest();
    }
  }

  public synchronized void clear() {
    while (!entries.isEmpty()) {
      dropOldest();
    }
  }

  private void dropOldest() {
    Entry oldest = entries.removeFirst();
    bytes -= ENTRY_BYTES + Sizes.ofBytes(requireNonNull(oldest.json).length);
    oldest.json = null;
  }
}

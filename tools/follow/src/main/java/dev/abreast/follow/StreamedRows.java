package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What the stream has done to the rows of one table, with a digest in place of each value. */
final class StreamedRows {
  private static final int UNSENT = 0;
  private static final int NULL = 1;
  private static final int ENTRY_BYTES = 100;
  private static final int ARRAY_HOLDER_BYTES = 40;

  /**
   * A row as the stream left it.
   *
   * @param origin the key that it had before, or null if the graph can't have it
   * @param hasMovedAgain whether an update after its first has changed a foreign key
   */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(int[] digests, @Nullable Object origin, boolean hasMovedAgain) {
    /** A large value is not, if each update left it alone. */
    boolean isSent(int place) {
      return digests[place] != UNSENT;
    }

    boolean differs(@Nullable Object[] values, int place) {
      return isSent(place) && digests[place] != digest(values[place]);
    }
  }

  /**
   * @param row null if it is deleted
   * @param isNew whether the stream began by inserting it
   */
  private record Entry(@Nullable Row row, boolean isNew) {}

  private final Table table;
  private final Map<Object, Entry> entries = new HashMap<>();
  private boolean isTruncated;
  private boolean hasInsertedTwice;
  private boolean isForgotten;
  private long heapBytes;

  StreamedRows(Table table) {
    this.table = table;
  }

  void insert(@Nullable Object[] values) {
    add(table.key(values), new Row(digests(values, null), null, false));
  }

  void update(@Nullable Object @Nullable [] old, @Nullable Object[] values) {
    Table.fill(values, old);
    Object key = table.key(values);
    Object oldKey = old == null ? key : table.key(old);
    Row earlier = get(oldKey);
    Object origin = earlier != null ? earlier.origin() : isTruncated || has(oldKey) ? null : oldKey;
    boolean hasMovedAgain = earlier != null && (earlier.hasMovedAgain() || moves(earlier, values));
    put(oldKey, null);
    add(key, new Row(digests(values, earlier), origin, hasMovedAgain));
  }

  private boolean moves(Row row, @Nullable Object[] values) {
    return table.references.stream()
        .flatMap(reference -> reference.to().parts().stream())
        .map(Table.KeyPart::place)
        .anyMatch(place -> !Table.isUnchanged(values[place]) && row.differs(values, place));
  }

  void delete(@Nullable Object[] old) {
    put(table.key(old), null);
  }

  void truncate() {
    forget();
    isForgotten = false;
    isTruncated = true;
    hasInsertedTwice = false;
  }

  /** About how much memory it takes. */
  long heapBytes() {
    return heapBytes;
  }

  /** Frees its memory. It then knows nothing of the rows, until a truncate has removed them all. */
  void forget() {
    entries.clear();
    heapBytes = 0;
    isForgotten = true;
  }

  boolean isForgotten() {
    return isForgotten;
  }

  boolean isTruncated() {
    return isTruncated;
  }

  /** Whether a key came again though the stream had not deleted it. */
  boolean hasInsertedTwice() {
    return hasInsertedTwice;
  }

  boolean has(Object key) {
    return entries.containsKey(key);
  }

  /** Null for a row that is deleted or untouched. */
  @Nullable Row get(Object key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.row();
  }

  /** How many rows it has written and not deleted. */
  long count() {
    return entries.values().stream().filter(entry -> entry.row() != null).count();
  }

  /** The keys that it began by inserting, or else the others. */
  List<Object> keys(boolean areNew) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().isNew() == areNew)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void add(Object key, Row row) {
    hasInsertedTwice |= get(key) != null;
    put(key, row);
  }

  private void put(Object key, @Nullable Row row) {
    if (isForgotten) {
      return;
    }
    Entry earlier = entries.get(key);
    entries.put(key, new Entry(row, earlier == null ? row != null : earlier.isNew()));
    heapBytes +=
        bytesOf(row) + (earlier == null ? ENTRY_BYTES + bytesOf(key) : -bytesOf(earlier.row()));
  }

  /** What a key or a row adds to the smallest entry. */
  private static long bytesOf(@Nullable Object part) {
    return switch (part) {
      case Row row -> ARRAY_HOLDER_BYTES + (long) Integer.BYTES * row.digests().length;
      case EdgeId edge -> 2 * ARRAY_HOLDER_BYTES + bytesOf(edge.from()) + bytesOf(edge.to());
      case VertexId vertex -> bytesOf(vertex.id());
      case String id -> ARRAY_HOLDER_BYTES + id.length();
      case null, default -> 0;
    };
  }

  private static int[] digests(@Nullable Object[] values, @Nullable Row earlier) {
    int[] digests = earlier == null ? new int[values.length] : earlier.digests();
    for (int i = 0; i < values.length; i++) {
      if (!Table.isUnchanged(values[i])) {
        digests[i] = digest(values[i]);
      }
    }
    return digests;
  }

  private static int digest(@Nullable Object value) {
    if (value == null) {
      return NULL;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(value.toString().getBytes(UTF_8));
    int hash = (int) checksum.getValue();
    return hash == UNSENT || hash == NULL ? ~hash : hash;
  }
}

package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The properties that an import overwrites on edges that it names in full, as a line of JSON does.
 * Their old values go in any case, so a row with no key can't be what loses them.
 */
final class NamedValues {
  /** Bounds its memory. A value that it misses can only be refused. */
  private static final long MOST_HASHES = Runtime.getRuntime().maxMemory() / 300;

  private final LongSet hashes = new LongOpenHashSet();

  void add(Change.Link link) {
    if (hashes.size() < MOST_HASHES) {
      long edge = hash(link.edge());
      if (link.update().replace()) {
        hashes.add(edge);
      } else {
        link.update().set().keySet().forEach(name -> hashes.add(HashBag.hash(edge, name)));
      }
    }
  }

  /** What a row sets apart from these. */
  Map<String, @Nullable Object> othersOf(Change.Link row) {
    long edge = hash(row.edge());
    Map<String, @Nullable Object> values = new HashMap<>(row.update().set());
    values
        .keySet()
        .removeIf(name -> hashes.contains(edge) || hashes.contains(HashBag.hash(edge, name)));
    return values;
  }

  private static long hash(EdgeId edge) {
    long kind = HashBag.hash(HashBag.hash(0, edge.type()), edge.key());
    return HashBag.hash(HashBag.hash(kind, edge.from()), edge.to());
  }
}

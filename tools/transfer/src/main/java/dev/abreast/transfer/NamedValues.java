package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.protocol.ValueJson;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Values on edges that are named in full, such as those that an import's lines of JSON set. A row
 * with no key may overwrite one of those, since the input itself holds it.
 */
final class NamedValues {
  /** Bounds its memory. A value that it misses can only be refused. */
  static final long MOST_HASHES = Runtime.getRuntime().maxMemory() / 300;

  private final LongSet hashes = new LongOpenHashSet();

  void add(Change.Link link) {
    if (hashes.size() < MOST_HASHES) {
      hashes.add(hash(link.edge()));
      link.update().set().forEach((name, value) -> hashes.add(hash(link.edge(), name, value)));
    }
  }

  boolean hasAnyOf(EdgeId edge) {
    return hashes.contains(hash(edge));
  }

  boolean has(EdgeId edge, String name, @Nullable Object value) {
    return hashes.contains(hash(edge, name, value));
  }

  private static long hash(EdgeId edge, String name, @Nullable Object value) {
    return HashBag.hash(HashBag.hash(hash(edge), name), new String(ValueJson.encode(value), UTF_8));
  }

  static long hash(EdgeId edge) {
    long kind = HashBag.hash(HashBag.hash(0, edge.type()), edge.key());
    return HashBag.hash(HashBag.hash(kind, edge.from()), edge.to());
  }
}

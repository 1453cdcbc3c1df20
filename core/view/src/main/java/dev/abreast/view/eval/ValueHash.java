package dev.abreast.view.eval;

import dev.abreast.cypher.value.PathValue;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Point;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a query's values by content, with the secret of {@link KeyedHash}. Anybody can make values
 * with one {@code hashCode()}, and a table of those takes time that no limit counts. No result may
 * depend on these hashes.
 */
public final class ValueHash {
  private static final long SECRET = HashCommon.murmurHash3(KeyedHash.KEY + 1) | 1;

  private static final Hash.Strategy<@Nullable Object> BY_CONTENT =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(@Nullable Object value) {
          return (int) fold(0, wordOf(value));
        }

        @Override
        public boolean equals(@Nullable Object a, @Nullable Object b) {
          return Objects.equals(a, b);
        }
      };

  private ValueHash() {}

  /** An empty set of values, which keeps the order in which they are added. */
  public static <T extends @Nullable Object> Set<T> newSet() {
    return new ObjectLinkedOpenCustomHashSet<>(2, BY_CONTENT);
  }

  /** The same for a map whose keys are values. */
  public static <K, V> Map<K, V> newMap() {
    return new Object2ObjectLinkedOpenCustomHashMap<>(2, BY_CONTENT);
  }

  /** Adds a word to a hash, all of whose bits are good. */
  public static long fold(long hash, long word) {
    return HashCommon.murmurHash3(hash + word + SECRET);
  }

  /** The word for a value in a register. It tells apart null, 0 and false, whose bits are alike. */
  public static long wordOf(byte tag, long bits) {
    return bits + tag * SECRET;
  }

  /** The word for any value. Equal values have the same. */
  public static long wordOf(@Nullable Object value) {
    return switch (value) {
      case null -> wordOf(Tag.NULL, 0);
      case Long integer -> wordOf(Tag.INTEGER, integer);
      case String text -> KeyedHash.of(text);
      case Double real -> wordOf(Tag.FLOAT, Double.doubleToLongBits(real));
      case Boolean truth -> wordOf(Tag.BOOLEAN, truth ? 1 : 0);
      case List<?> list -> ofList(list);
      case Map<?, ?> map -> ofMap(map);
      case PathValue path -> fold(ofList(path.vertices()), ofList(path.edges()));
      case Temporal _, DateTime _, IsoDuration _, Point _ ->
          wordOf(Tag.OBJECT, KeyedHash.of(value.toString()));
      default -> wordOf(Tag.HANDLE, value.hashCode());
    };
  }

  private static long ofList(List<?> list) {
    long hash = fold(0, list.size());
    for (Object element : list) {
      hash = fold(hash, wordOf(element));
    }
    return hash;
  }

  /** A sum, since equal maps may differ in their order. */
  private static long ofMap(Map<?, ?> map) {
    long hash = fold(0, ~map.size());
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      hash += fold(fold(0, wordOf(entry.getKey())), wordOf(entry.getValue()));
    }
    return hash;
  }
}

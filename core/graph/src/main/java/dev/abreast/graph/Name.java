package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.model.Limits;
import org.jspecify.annotations.Nullable;

/**
 * A label, an edge type or a property name, prepared for fast reads. It belongs to no graph, and no
 * graph needs to have seen it yet, so make it once, when a query is planned.
 */
public final class Name {
  /** Names made lately, so that thousands of plans read one object. A race costs only a copy. */
  private static final @Nullable Name[] RECENT = new Name[1 << 12];

  private static final String NO_NAME = "?".repeat(Limits.NAME_BYTES + 1);

  public final KnownNumber asLabel = new KnownNumber();
  public final KnownNumber asType = new KnownNumber();
  public final KnownNumber asProperty = new KnownNumber();

  private final String text;
  private final long hash;
  private final int keyedHash;
  private final boolean isStorable;

  private Name(String text) {
    // Interned, so that a dictionary compares names by reference.
    this.text = text.intern();
    byte[] utf8 = text.getBytes(UTF_8);
    this.hash = Hashes.of(utf8, 0, utf8.length);
    this.isStorable = isStorable(text);
    this.keyedHash = KeyedHash.of(utf8, 0, utf8.length);
  }

  public static Name of(String text) {
    int slot = slotOf(text);
    Name name = RECENT[slot];
    if (name == null || !name.text.equals(text)) {
      name = new Name(text);
      if (name.isShort()) {
        RECENT[slot] = name;
      }
    }
    return name;
  }

  /** For text from a query. If no stored name can have it, it gets one that none has. */
  public static Name ofAny(String text) {
    Name recent = RECENT[slotOf(text)];
    if (recent != null && recent.isStorable && recent.text.equals(text)) {
      return recent;
    }
    return of(isStorable(text) ? text : NO_NAME);
  }

  private static boolean isStorable(String text) {
    return text.length() <= Limits.NAME_BYTES && Values.isWellFormed(text);
  }

  private static int slotOf(String text) {
    return text.hashCode() & (RECENT.length - 1);
  }

  /** Whether a cache may keep it. A query can have names far longer than any that is stored. */
  public boolean isShort() {
    return text.length() <= 2 * Limits.NAME_BYTES;
  }

  public String text() {
    return text;
  }

  public long hash() {
    return hash;
  }

  /** The {@link KeyedHash} of its UTF-8. */
  public int keyedHash() {
    return keyedHash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Name name && hash == name.hash && text.equals(name.text));
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /** As messages show it. A property that stands for a label reads as {@code :Label}. */
  @Override
  public String toString() {
    String label = OtherLabels.labelIn(text);
    return label == null ? text : ":" + label;
  }
}

package dev.abreast.graph.memory;

/**
 * Lets tests make the rare paths the common ones. Under {@code -Dabreast.shrunk=true}, hashes have
 * a few bits and thresholds are a few entries. Such a process can share no data with a normal one.
 * So it is off, and only the property tests turn it on. How many more bugs it finds was not
 * measured. See journal/switches.md.
 */
public final class Scale {
  public static final boolean IS_SHRUNK = Boolean.getBoolean("abreast.shrunk");

  private Scale() {}

  public static int of(int normal, int shrunk) {
    return IS_SHRUNK ? shrunk : normal;
  }

  /** One in so many bytes of this process's heap, or when shrunk a few bytes. */
  public static long ofHeap(int share, int shrunkBytes) {
    return IS_SHRUNK ? shrunkBytes : Runtime.getRuntime().maxMemory() / share;
  }

  /** The hash itself, or when shrunk one of 2<sup>shrunkBits</sup> well-mixed values. */
  public static long hash(long hash, int shrunkBits) {
    return IS_SHRUNK ? Hashes.combine(0, hash >>> (Long.SIZE - shrunkBits)) : hash;
  }
}

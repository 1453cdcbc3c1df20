package dev.abreast.graph.memory;

/**
 * Lets tests make the rare paths the common ones. Under {@code -Dabreast.shrunk=true}, hashes have
 * a few bits and thresholds are a few entries. Such a process can share no data with a normal one.
 * So it is off, and only the property tests turn it on. How many more bugs it finds was not
 * measured. See journal/switches.md.
 */
public final class Scale {
  private static final boolean IS_SHRUNK = Boolean.getBoolean("abreast.shrunk");

  private Scale() {}

  public static int of(int normal, int shrunk) {
    return IS_SHRUNK ? shrunk : normal;
  }

  /** The hash itself, or when shrunk one of 2<sup>shrunkBits</sup> well-mixed values. */
  public static long hash(long hash, int shrunkBits) {
    return IS_SHRUNK ? Hashes.combine(0, hash >>> (Long.SIZE - shrunkBits)) : hash;
  }
}

package dev.abreast.graph.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The hash for tables whose keys clients choose. It has a secret key, so nobody can work out inputs
 * that collide. It is never stored, and no result may depend on it.
 */
public final class KeyedHash {
  /**
   * The system property from which the key is read, at the first use. A program that serves clients
   * sets it to a random long as it starts. Tests leave it out, and so run the same way each time.
   */
  public static final String KEY_PROPERTY = "abreast.hashKey";

  private static final int SHRUNK_BITS = 9;
  public static final long KEY = Long.getLong(KEY_PROPERTY, 0);
  private static final Hasher64 HASHER = Hashing.polymurHash2_0(0, KEY);

  private KeyedHash() {}

  public static int of(byte[] bytes, int from, int to) {
    return (int) Scale.hash(HASHER.hashBytesToLong(bytes, from, to - from), SHRUNK_BITS);
  }

  public static long of(String text) {
    return HASHER.hashCharsToLong(text);
  }

  public static int of(Bytes bytes) {
    return of(bytes.data, 0, bytes.length);
  }

  public static int of(long first, long second) {
    return (int) Scale.hash(Hashes.combine(Hashes.combine(KEY, first), second), SHRUNK_BITS);
  }
}

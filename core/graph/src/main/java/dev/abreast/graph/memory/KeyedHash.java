package dev.abreast.graph.memory;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;

/**
 * The hash for tables whose keys clients choose. Each process draws its own secret key, so nobody
 * can work out inputs that collide. It is never stored, and no result may depend on it.
 */
public final class KeyedHash {
  private static final int SHRUNK_BITS = 9;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Hasher64 HASHER =
      Hashing.polymurHash2_0(RANDOM.nextLong(), RANDOM.nextLong());
  private static final long KEY = RANDOM.nextLong();

  private KeyedHash() {}

  public static int of(byte[] bytes, int from, int to) {
    return (int) Scale.hash(HASHER.hashBytesToLong(bytes, from, to - from), SHRUNK_BITS);
  }

  public static int of(Bytes bytes) {
    return of(bytes.data, 0, bytes.length);
  }

  public static int of(long first, long second) {
    return (int) Scale.hash(Hashes.combine(Hashes.combine(KEY, first), second), SHRUNK_BITS);
  }
}

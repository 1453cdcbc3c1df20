package dev.abreast.graph.memory;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The 64-bit hash behind keys and the digest. Stored formats depend on it. Anybody can find inputs
 * that collide, so tables use {@link KeyedHash}.
 */
public final class Hashes {
  /** Two runs of one length, up to this, never share a hash: each step of it can be undone. */
  public static final int EXACT_BYTES = Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final long ODD = 0xD6E8FEB86659FD93L;

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Hashes::newSha256);

  private Hashes() {}

  /** Folds {@code value} into {@code hash}. Order matters. */
  public static long combine(long hash, long value) {
    return HashCommon.murmurHash3((hash + 1) * GOLDEN_RATIO + value);
  }

  /** The hash from which {@link #combine} makes this one with this value. */
  public static long uncombine(long combined, long value) {
    // These factors are the inverses of those in MurmurHash3's finalizer, and of the golden ratio.
    long hash = (combined ^ (combined >>> 33)) * 0x9CB4B2F8129337DBL;
    hash = (hash ^ (hash >>> 33)) * 0x4F74430C22A54005L;
    return ((hash ^ (hash >>> 33)) - value) * 0xF1DE83E19937733DL - 1;
  }

  public static long of(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ (long) LONGS.get(bytes, at)) * GOLDEN_RATIO, 29) * ODD;
    }
    return combine(hash, shortRun(bytes, at, to));
  }

  /** Up to seven bytes, as a little-endian number. */
  private static long shortRun(byte[] bytes, int from, int to) {
    if (from + Long.BYTES <= bytes.length) {
      return (long) LONGS.get(bytes, from) & ((1L << ((to - from) * Byte.SIZE)) - 1);
    }
    long run = 0;
    for (int at = to - 1; at >= from; at--) {
      run = (run << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return run;
  }

  /** For a hash that clients see. From two digests, they could work out the commit between. */
  public static long oneWay(long hash) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
    return ByteBuffer.wrap(SHA_256.get().digest(bytes)).getLong();
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}

package dev.abreast.live.terms;

import dev.abreast.cypher.value.Lists;
import dev.abreast.protocol.ValueJson;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The first 128 bits of a SHA-256 hash. The digests of different things add up to one of their set,
 * so one can be replaced without a look at the others.
 */
record Digest(long high, long low) {
  static final Digest NONE = new Digest(0, 0);

  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Digest::newSha);

  private static MessageDigest newSha() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /** That of this digest and some values. The order of a map's entries doesn't count. */
  Digest followedBy(List<? extends @Nullable Object> values) {
    byte[] json = ValueJson.encode(sorted(values));
    MessageDigest sha = SHA.get();
    sha.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    ByteBuffer bits = ByteBuffer.wrap(sha.digest(json));
    return new Digest(bits.getLong(), bits.getLong());
  }

  private static @Nullable Object sorted(@Nullable Object value) {
    if (value instanceof Map<?, ?> map) {
      var sorted = new TreeMap<String, @Nullable Object>();
      map.forEach((name, each) -> sorted.put(name.toString(), sorted(each)));
      return sorted;
    }
    return value instanceof List<?> list ? Lists.map(list, Digest::sorted) : value;
  }

  Digest plus(Digest other) {
    return new Digest(high + other.high, low + other.low);
  }

  Digest minus(Digest other) {
    return new Digest(high - other.high, low - other.low);
  }

  String toHex() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}

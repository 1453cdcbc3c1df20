package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.protocol.StoredJson;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Claims as the log compares them: a count, and a hash of the name and of the value of each. */
public final class ClaimHashes {
  public static final ClaimHashes NONE = new ClaimHashes(Map.of());

  /** As many as a remembered outcome has room for. */
  public static final int MOST_USED = 1000;

  /** Stands for null, which is what a query reads for a claim that a token lacks. */
  private static final long MISSING = 0;

  private final Map<Long, Long> byName;

  private ClaimHashes(Map<Long, Long> byName) {
    this.byName = byName;
  }

  public static ClaimHashes of(Map<String, @Nullable Object> claims) {
    Map<Long, Long> byName = new TreeMap<>();
    claims.forEach((name, value) ->
        byName.put(
            hash(name.getBytes(UTF_8)),
            value == null ? MISSING : hash(StoredJson.encodeParameters(Map.of("", value)))));
    return new ClaimHashes(byName);
  }

  private static long hash(byte[] bytes) {
    return new Bytes(0).wrap(bytes).hash();
  }

  public static ClaimHashes read(Bytes in) {
    Map<Long, Long> byName = new TreeMap<>();
    for (int left = in.readVarint(); left > 0; left--) {
      byName.put(in.readLong(), in.readLong());
    }
    return new ClaimHashes(byName);
  }

  public void write(Bytes out) {
    out.writeVarint(byName.size());
    byName.forEach((name, value) -> out.writeLong(name).writeLong(value));
  }

  /** Whether a token with the claims {@code held} gives each of these the same value. */
  public boolean agreeWith(ClaimHashes held) {
    return byName.entrySet().stream()
        .allMatch(
            claim -> claim.getValue().equals(held.byName.getOrDefault(claim.getKey(), MISSING)));
  }
}

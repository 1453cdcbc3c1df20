package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The entries that this package puts in the log for itself. They start with a zero byte, which the
 * state machine's never do. A <b>barrier</b> has nothing more, and only proves that its leader
 * could still commit. The first leader also logs the cluster's id.
 */
final class ControlEntry {
  static final int BARRIER_BYTES = 1;

  private ControlEntry() {}

  static ByteBuffer barrier() {
    return ByteBuffer.allocate(BARRIER_BYTES);
  }

  static ByteBuffer naming(String clusterId) {
    return ByteBuffer.wrap(("\0" + clusterId).getBytes(UTF_8));
  }

  static String newClusterId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  static boolean is(ByteBuffer entry) {
    return entry.get(0) == 0;
  }

  /** The id in one of these entries, or null in a barrier. */
  static @Nullable String clusterId(ByteBuffer entry) {
    return entry.limit() == 1 ? null : UTF_8.decode(entry.slice(1, entry.limit() - 1)).toString();
  }
}

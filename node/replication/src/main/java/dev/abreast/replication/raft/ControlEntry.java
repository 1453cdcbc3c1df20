package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.replication.peer.Address;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The entries that this package puts in the log for itself. They start with a zero byte, which the
 * state machine's never do. A <b>barrier</b> only proves that its leader could still commit. It has
 * nothing more, or a second zero and the voter that asked for it. The first leader also logs the
 * cluster's id.
 */
final class ControlEntry {

  private static final String NAMED_BARRIER = "\0\0";

  private ControlEntry() {}

  static ByteBuffer barrier() {
    return ByteBuffer.allocate(1);
  }

  static ByteBuffer barrierFor(Address asker) {
    return ByteBuffer.wrap((NAMED_BARRIER + asker).getBytes(UTF_8));
  }

  /** Whether an entry is a barrier by which this voter may be admitted. */
  static boolean mayAdmit(ByteBuffer entry, Address voter) {
    return entry.equals(barrier()) || entry.equals(barrierFor(voter));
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
    return entry.limit() == 1 || entry.get(1) == 0
        ? null
        : UTF_8.decode(entry.slice(1, entry.limit() - 1)).toString();
  }
}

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
 * a second zero, and then the voter that asked for it, if one did. Earlier releases also logged the
 * first zero alone, whoever had asked. The first leader logs the cluster's id. The <b>removal</b>
 * of one of the {@link ReplacedVoters} has the form of a barrier, which earlier releases pass over.
 */
final class ControlEntry {

  private static final String NAMED_BARRIER = "\0\0";
  private static final String REMOVAL = NAMED_BARRIER + "removed ";

  private ControlEntry() {}

  /** One of the leader's own, which admits nobody and so spends no stop token. */
  static ByteBuffer barrier() {
    return ByteBuffer.wrap(NAMED_BARRIER.getBytes(UTF_8));
  }

  static ByteBuffer barrierFor(Address asker) {
    return ByteBuffer.wrap((NAMED_BARRIER + asker).getBytes(UTF_8));
  }

  /** Whether an entry is a barrier by which this voter may be admitted. */
  static boolean mayAdmit(ByteBuffer entry, Address voter) {
    return entry.remaining() == 1 || entry.equals(barrierFor(voter));
  }

  static ByteBuffer removing(Address replaced) {
    return ByteBuffer.wrap((REMOVAL + replaced).getBytes(UTF_8));
  }

  /** The replaced voter that one of these entries removes, or null. */
  static @Nullable Address removed(ByteBuffer entry) {
    String text = UTF_8.decode(entry.slice()).toString();
    return text.startsWith(REMOVAL) ? Address.parse(text.substring(REMOVAL.length())) : null;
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

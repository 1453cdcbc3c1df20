package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A log entry as it is stored.
 *
 * <pre>
 * CRC32C of the rest (4), payload length (4), index (8), term (8), unflushed (4), kind (1), payload
 * </pre>
 *
 * <p>{@code unflushed} counts the entries before this one that were written along with it. So every
 * record proves how much of the log had been flushed earlier, which tells a write torn by a power
 * loss from damage to entries that were acknowledged. A <b>seal</b> is a record with no entry, put
 * after the last one once that is flushed, to prove the same of it.
 */
final class LogRecord {
  static final int HEADER_BYTES = 29;

  private static final int LENGTH_AT = 4;
  private static final int INDEX_AT = 8;
  private static final int TERM_AT = 16;
  private static final int UNFLUSHED_AT = 24;
  private static final int KIND_AT = 28;
  private static final byte DATA = 1;
  private static final byte CONFIGURATION = 2;
  private static final byte SEAL = 3;

  private final ByteBuffer bytes;

  private LogRecord(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** The record at {@code offset}, or null unless a whole one that passes its checksum is there. */
  static @Nullable LogRecord at(ByteBuffer file, int offset) {
    int room = file.limit() - offset - HEADER_BYTES;
    if (room < 0) {
      return null;
    }
    byte kind = file.get(offset + KIND_AT);
    int length = file.getInt(offset + LENGTH_AT);
    // Real indexes and terms are short, which spares a search through garbage most checksums.
    long highBytes = (file.getLong(offset + INDEX_AT) | file.getLong(offset + TERM_AT)) >>> 48;
    if (kind < DATA || kind > SEAL || length < 0 || length > room || highBytes != 0) {
      return null;
    }
    ByteBuffer bytes = file.slice(offset, HEADER_BYTES + length);
    return bytes.getInt(0) == checksum(bytes) ? new LogRecord(bytes) : null;
  }

  /** The next offset at which a record could start. Zeros, which have no kind, go by quickly. */
  static int nextCandidate(ByteBuffer file, int offset) {
    int next = offset + 1;
    while (next <= file.limit() - KIND_AT - Long.BYTES && file.getLong(next + KIND_AT) == 0) {
      next += Long.BYTES;
    }
    return next;
  }

  /** What follows the header in the entry's record. */
  static ByteBuffer payload(LogEntry entry) {
    if (!isConfiguration(entry)) {
      return entry.getData().slice();
    }
    Membership members = Membership.of(entry);
    return EntryMeta.newBuilder()
        .setTerm(entry.getId().getTerm())
        .setType(entry.getType())
        .addAllPeers(Peers.texts(members.voters()))
        .addAllOldPeers(Peers.texts(members.outgoing()))
        .build()
        .toByteString()
        .asReadOnlyByteBuffer();
  }

  static boolean isConfiguration(LogEntry entry) {
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
  }

  static ByteBuffer header(LogEntry entry, ByteBuffer payload, int unflushed) {
    return header(
        LogPosition.of(entry), unflushed, isConfiguration(entry) ? CONFIGURATION : DATA, payload);
  }

  static ByteBuffer seal(long nextIndex) {
    return header(new LogPosition(0, nextIndex), 0, SEAL, ByteBuffer.allocate(0));
  }

  int length() {
    return bytes.limit();
  }

  long index() {
    return bytes.getLong(INDEX_AT);
  }

  /** Every entry below this index had been flushed before this record was written. */
  long flushedBelow() {
    return index() - bytes.getInt(UNFLUSHED_AT);
  }

  boolean isSeal() {
    return bytes.get(KIND_AT) == SEAL;
  }

  boolean holdsConfiguration() {
    return bytes.get(KIND_AT) == CONFIGURATION;
  }

  LogEntry entry() throws IOException {
    ByteBuffer payload = bytes.slice(HEADER_BYTES, length() - HEADER_BYTES);
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index(), bytes.getLong(TERM_AT)));
    if (holdsConfiguration()) {
      EntryMeta members = EntryMeta.parseFrom(payload);
      entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
      entry.setPeers(Peers.ids(Peers.parse(members.getPeersList())));
      if (members.getOldPeersCount() > 0) {
        entry.setOldPeers(Peers.ids(Peers.parse(members.getOldPeersList())));
      }
    } else {
      entry.setData(payload);
    }
    return entry;
  }

  private static ByteBuffer header(
      LogPosition position, int unflushed, byte kind, ByteBuffer payload) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(0).putInt(payload.remaining()).putLong(position.index()).putLong(position.term());
    header.putInt(unflushed).put(kind);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), LENGTH_AT, HEADER_BYTES - LENGTH_AT);
    checksum.update(payload.duplicate());
    return header.putInt(0, (int) checksum.getValue()).flip();
  }

  private static int checksum(ByteBuffer record) {
    return Disk.checksum(record.slice(LENGTH_AT, record.limit() - LENGTH_AT));
  }
}

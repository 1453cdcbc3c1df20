package dev.abreast.replication.voter;

import dev.abreast.graph.Head;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What an operator compares folders by. A recovery folds the log into one checkpoint, where commits
 * that never committed look like any others. So it saves this, for a second recovery to go by.
 *
 * @param confirmed the last revision that is known to have committed
 * @param term that of the last log entry, or 0 if the history ends in a replica's files
 * @param digests the digest at the end of each block, from the first that is known to the last
 */
record Lineage(Milestone confirmed, long term, Long2LongSortedMap digests) {
  private static final FileFormat FORMAT = new FileFormat(0x41424c4e, 1);
  private static final int FIELD_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  /** The lineage that a recovery saved for this head, or null. */
  static @Nullable Lineage read(DataFolder folder, Head head) throws IOException {
    Path file = folder.lineageFile();
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer fields = FORMAT.readHeader(file, channel, 0);
      ByteBuffer pairs = ByteBuffer.allocate(fields.getInt());
      Disk.read(file, channel, pairs, FileFormat.headerBytes(FIELD_BYTES));
      if (Disk.checksum(pairs) != fields.getInt()) {
        return null;
      }
      Long2LongSortedMap digests = new Long2LongAVLTreeMap();
      while (pairs.hasRemaining()) {
        digests.put(pairs.getLong(), pairs.getLong());
      }
      long first = digests.firstLongKey();
      Milestone confirmed = new Milestone(first, fields.getLong(), fields.getInt(), folder.epoch());
      long last = digests.lastLongKey();
      return last == head.revision() && digests.get(last) == head.digest()
          ? new Lineage(confirmed, fields.getLong(), digests)
          : null;
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  /** Saves all but the digests before the confirmed revision. The folder keeps its epoch. */
  void write(DataFolder folder) throws IOException {
    Long2LongSortedMap tail = digests.tailMap(confirmed.revision());
    ByteBuffer pairs = ByteBuffer.allocate(tail.size() * 2 * Long.BYTES);
    tail.long2LongEntrySet()
        .forEach(pair -> pairs.putLong(pair.getLongKey()).putLong(pair.getLongValue()));
    ByteBuffer fields = ByteBuffer.allocate(FIELD_BYTES);
    fields.putInt(pairs.flip().limit()).putInt(Disk.checksum(pairs));
    fields.putLong(confirmed.digest()).putInt(confirmed.cluster()).putLong(term);
    ByteBuffer header = FORMAT.header(fields.array());
    Disk.replace(
        folder.lineageFile(),
        ByteBuffer.allocate(header.limit() + pairs.limit()).put(header).put(pairs).flip());
  }

  /** The end of this history, which may never have committed. */
  Milestone last() {
    long revision = digests.lastLongKey();
    return new Milestone(revision, digests.get(revision), confirmed.cluster(), confirmed.epoch());
  }

  /** Whether this history is known to hold a commit of another folder. */
  boolean holds(Milestone committed) {
    long revision = committed.revision();
    // All that comes before the first digest has committed, and a cluster commits one history,
    // unless a voter that it has outgrown goes on alone.
    return revision < digests.firstLongKey()
        ? confirmed.mayShareClusterWith(committed) && !confirmed.isOutgrownBy(committed)
        : digests.containsKey(revision) && digests.get(revision) == committed.digest();
  }
}

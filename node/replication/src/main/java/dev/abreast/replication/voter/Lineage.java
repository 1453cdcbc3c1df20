package dev.abreast.replication.voter;

import dev.abreast.graph.Head;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link History} that outlasts a recovery. That folds the log into one checkpoint,
 * where commits that never committed look like any others. So it saves this, for a second recovery
 * to go by.
 *
 * @param digests from the confirmed revision to the last
 */
record Lineage(int cluster, long term, SortedMap<Long, Long> digests) {
  private static final FileFormat FORMAT = new FileFormat(0x41424c4e, 1);
  private static final int FIELD_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  /** The folder's epoch will be read with it, so a history that has none names no cluster. */
  static Lineage of(History history) {
    return new Lineage(
        history.epoch() == 0 ? 0 : history.cluster(),
        history.term(),
        history.digests().subMap(history.confirmed(), history.last() + 1));
  }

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
      SortedMap<Long, Long> digests = new TreeMap<>();
      while (pairs.hasRemaining()) {
        digests.put(pairs.getLong(), pairs.getLong());
      }
      // The confirmed revision's digest comes first.
      fields.position(fields.position() + Long.BYTES);
      return digests.lastEntry().equals(Map.entry(head.revision(), head.digest()))
          ? new Lineage(fields.getInt(), fields.getLong(), digests)
          : null;
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  void write(DataFolder folder) throws IOException {
    ByteBuffer pairs = ByteBuffer.allocate(digests.size() * 2 * Long.BYTES);
    digests.forEach((revision, digest) -> pairs.putLong(revision).putLong(digest));
    ByteBuffer fields = ByteBuffer.allocate(FIELD_BYTES);
    fields.putInt(pairs.flip().limit()).putInt(Disk.checksum(pairs));
    fields.putLong(digests.firstEntry().getValue()).putInt(cluster).putLong(term);
    ByteBuffer header = FORMAT.header(fields.array());
    Disk.replace(
        folder.lineageFile(),
        ByteBuffer.allocate(header.limit() + pairs.limit()).put(header).put(pairs).flip());
  }
}

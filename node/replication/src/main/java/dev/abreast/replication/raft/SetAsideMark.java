package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stopped voter's word that an entry, and all that follow it, may go.
 *
 * @param applied its {@link AppliedMark} at the time
 * @param voters all who may have applied those entries. It is empty if this log doesn't hold them
 */
record SetAsideMark(long index, long applied, List<Address> voters) {
  private static final FileFormat FORMAT = new FileFormat(0x41425341, 1);

  /** The folder's mark, or null if it has none that still holds. */
  static @Nullable SetAsideMark read(DataFolder folder) throws IOException {
    return read(folder.path());
  }

  static @Nullable SetAsideMark read(Path data) throws IOException {
    Path file = fileOf(data);
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer fields = FORMAT.readHeader(file, channel, 0);
      long index = fields.getLong();
      long appliedThen = fields.getLong();
      List<Address> voters = Peers.parseList(UTF_8.decode(fields).toString());
      // A release that knows no marks may have applied more since.
      long applied = new AppliedMark(RaftDisk.filesOf(data)).index();
      return applied == appliedThen || applied == AppliedMark.UNKNOWN
          ? new SetAsideMark(index, appliedThen, voters)
          : null;
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  static void delete(DataFolder folder) throws IOException {
    if (Files.deleteIfExists(fileOf(folder.path()))) {
      Disk.syncFolder(RaftDisk.filesOf(folder));
    }
  }

  void write(DataFolder folder) throws IOException {
    byte[] list = Peers.list(voters).getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + list.length);
    Disk.replace(
        fileOf(folder.path()),
        FORMAT.header(fields.putLong(index).putLong(applied).put(list).array()));
  }

  private static Path fileOf(Path data) {
    return RaftDisk.filesOf(data).resolve("set-aside");
  }
}

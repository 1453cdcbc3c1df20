package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A replica's note that the leader of several voters has confirmed its history. For as long as that
 * cluster keeps its epoch, a majority holds each of these commits, and no one disk that is put back
 * can lose any. The note goes wherever the replica's files go.
 */
public final class Voucher {
  static final String FILE = "vouched";

  private static final FileFormat FORMAT = new FileFormat(0x41425643, 1);

  private Voucher() {}

  public static void write(DataFolder data, long epoch) throws IOException {
    Disk.replace(data.path().resolve(FILE), FORMAT.header(fields(data, epoch)));
  }

  /** Whether the folder's own history has a note that is good for its cluster and epoch. */
  public static boolean covers(DataFolder data) {
    return covers(data.path(), data);
  }

  /** For a folder whose history as a replica has ended. */
  public static void delete(DataFolder data) throws IOException {
    Files.deleteIfExists(data.path().resolve(FILE));
  }

  /** Whether a kept folder has a note that is good for the node's present cluster and epoch. */
  static boolean covers(Path kept, DataFolder data) {
    Path file = kept.resolve(FILE);
    try (FileChannel channel = FileChannel.open(file)) {
      return FORMAT
          .readHeader(file, channel, 0)
          .equals(ByteBuffer.wrap(fields(data, data.epoch())));
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] fields(DataFolder data, long epoch) {
    return (epoch + " " + data.clusterId()).getBytes(UTF_8);
  }
}

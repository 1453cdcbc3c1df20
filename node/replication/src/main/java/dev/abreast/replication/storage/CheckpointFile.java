package dev.abreast.replication.storage;

import static dev.abreast.replication.storage.Checkpoint.CHUNK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * One open file of a checkpoint: a whole state, or an increment to the file numbered one lower. Any
 * thread may read it.
 *
 * <p>After the header come chunks: a length, a checksum mixed with the chunk's number, and that
 * many bytes of the body. All but the last are full, so a file cut short anywhere is found out.
 */
final class CheckpointFile implements Closeable {
  static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

  private static final FileFormat WHOLE = new FileFormat(0x41424350, 1);

  /** Its own version stops a node that knows no increments from taking it for a whole state. */
  private static final FileFormat INCREMENT = new FileFormat(WHOLE.magic(), 2);

  final boolean isIncrement;
  final String clusterId;
  final byte[] label;
  final long bytes;
  private final Path file;
  private final FileChannel channel;
  private final long bodyStart;

  private CheckpointFile(Path file, FileChannel channel) throws IOException {
    this.file = file;
    this.channel = channel;
    isIncrement = FileFormat.uncheckedVersion(file, channel) == INCREMENT.version();
    ByteBuffer fields = (isIncrement ? INCREMENT : WHOLE).readHeader(file, channel, 0);
    bodyStart = FileFormat.headerBytes(fields.remaining());
    bytes = channel.size();
    byte[] id = new byte[fields.getInt()];
    label = new byte[fields.get(id).remaining()];
    fields.get(label);
    clusterId = new String(id, UTF_8);
  }

  static CheckpointFile open(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    try {
      return new CheckpointFile(file, channel);
    } catch (IOException e) {
      channel.close();
      throw e instanceof UnreadableFileException unreadable ? unreadable.asDamage() : e;
    }
  }

  static ByteBuffer header(boolean isIncrement, String clusterId, byte[] label) {
    byte[] id = clusterId.getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(Integer.BYTES + id.length + label.length);
    return (isIncrement ? INCREMENT : WHOLE)
        .header(fields.putInt(id.length).put(id).put(label).array());
  }

  static int checksum(long chunk, ByteBuffer bytes) {
    return Disk.checksum(bytes) ^ Long.hashCode(chunk + 1);
  }

  /** How many chunks the file's length allows for. */
  long chunks() {
    return (bytes - bodyStart) / (CHUNK_HEADER_BYTES + CHUNK_BYTES) + 1;
  }

  /** Reads and checks a chunk, and returns {@code into} flipped. */
  ByteBuffer readChunk(long number, ByteBuffer into) throws IOException {
    return readChunk(file, channel, bodyStart, number, into);
  }

  /** The same in a file that need have no header yet. */
  static ByteBuffer readChunk(
      Path file, FileChannel channel, long bodyStart, long number, ByteBuffer into)
      throws IOException {
    long position = bodyStart + number * (CHUNK_HEADER_BYTES + CHUNK_BYTES);
    try {
      ByteBuffer header =
          Disk.read(file, channel, ByteBuffer.allocate(CHUNK_HEADER_BYTES), position);
      int length = header.getInt();
      if (length >= 0 && length <= CHUNK_BYTES) {
        Disk.read(file, channel, into.limit(length), position + CHUNK_HEADER_BYTES);
        if (header.getInt() == checksum(number, into)) {
          return into;
        }
      }
    } catch (UnreadableFileException e) {
      throw e.asDamage();
    }
    throw new DamagedFileException(file, "the chunk at byte " + position + " fails its checksum");
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;

/**
 * An open checkpoint file. As a channel it gives the body once, from the start, to one thread.
 *
 * <p>After the header come chunks: a length, a checksum mixed with the chunk's number, and that
 * many bytes of the body. All but the last are full, so a file cut short anywhere is found out.
 */
public final class Checkpoint implements ReadableByteChannel {
  /** The bytes of the body in every chunk but the last, which has fewer. */
  public static final int CHUNK_BYTES = 256 << 10;

  static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;
  private static final FileFormat FORMAT = new FileFormat(0x41424350, 1);

  private final Path file;
  private final FileChannel channel;
  private final String clusterId;
  private final byte[] label;
  private final long bodyStart;
  private final long fileBytes;
  private ByteBuffer unread = ByteBuffer.allocate(0);
  private long nextChunk;

  private Checkpoint(Path file, FileChannel channel) throws IOException {
    this.file = file;
    this.channel = channel;
    ByteBuffer fields = FORMAT.readHeader(file, channel, 0);
    bodyStart = FileFormat.headerBytes(fields.remaining());
    fileBytes = channel.size();
    byte[] id = new byte[fields.getInt()];
    label = new byte[fields.get(id).remaining()];
    fields.get(label);
    clusterId = new String(id, UTF_8);
  }

  static Checkpoint open(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    try {
      return new Checkpoint(file, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static ByteBuffer header(String clusterId, byte[] label) {
    byte[] id = clusterId.getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(Integer.BYTES + id.length + label.length);
    return FORMAT.header(fields.putInt(id.length).put(id).put(label).array());
  }

  static int checksum(long chunk, ByteBuffer bytes) {
    return Disk.checksum(bytes) ^ Long.hashCode(chunk + 1);
  }

  public String clusterId() {
    return clusterId;
  }

  /** The label that its writer gave it. */
  public byte[] label() {
    return label.clone();
  }

  /** The length of the file, which is a little more than the body's. */
  public long fileBytes() {
    return fileBytes;
  }

  /** How many chunks the file's length allows for. */
  public long chunks() {
    return (fileBytes - bodyStart) / (CHUNK_HEADER_BYTES + CHUNK_BYTES) + 1;
  }

  /** Reads and checks one chunk of the body. Any thread may call it. */
  public ByteBuffer chunk(long number) throws IOException {
    return readChunk(number, ByteBuffer.allocate(CHUNK_BYTES));
  }

  /**
   * Gives only bytes that have passed their checksum.
   *
   * @throws DamagedFileException at the first chunk that doesn't
   */
  @Override
  public int read(ByteBuffer into) throws IOException {
    if (nextChunk == 0) {
      unread = readChunk(nextChunk++, ByteBuffer.allocateDirect(CHUNK_BYTES));
    } else if (!unread.hasRemaining() && unread.limit() == CHUNK_BYTES) {
      unread = readChunk(nextChunk++, unread.clear());
    }
    if (!unread.hasRemaining()) {
      return -1;
    }
    return transfer(unread, into);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Moves as many bytes as both buffers allow. */
  static int transfer(ByteBuffer from, ByteBuffer to) {
    int count = Math.min(from.remaining(), to.remaining());
    to.put(from.slice(from.position(), count));
    from.position(from.position() + count);
    return count;
  }

  private ByteBuffer readChunk(long number, ByteBuffer into) throws IOException {
    long position = bodyStart + number * (CHUNK_HEADER_BYTES + CHUNK_BYTES);
    ByteBuffer header = Disk.read(file, channel, ByteBuffer.allocate(CHUNK_HEADER_BYTES), position);
    int length = header.getInt();
    if (length >= 0 && length <= CHUNK_BYTES) {
      Disk.read(file, channel, into.limit(length), position + CHUNK_HEADER_BYTES);
      if (header.getInt() == checksum(number, into)) {
        return into;
      }
    }
    throw new DamagedFileException(file, "the chunk at byte " + position + " fails its checksum");
  }
}

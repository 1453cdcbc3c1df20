package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A kind of file, and the checked header that it starts with: magic, version, the length of the
 * fields, the fields, and a CRC32C of all these. That layout is the same in every version, so a
 * newer file is told from a damaged one.
 */
public record FileFormat(int magic, int version) {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int BODY_FIELD_BYTES = 2 * Integer.BYTES;
  private static final int MAX_FIELD_BYTES = 1 << 16;

  /** The length of a header that has this many bytes of fields. */
  public static int headerBytes(int fieldBytes) {
    return PREFIX_BYTES + fieldBytes + Integer.BYTES;
  }

  /** The version that a file claims, by which to pick the format that then checks its header. */
  static int uncheckedVersion(Path file, FileChannel channel) throws IOException {
    return Disk.read(file, channel, ByteBuffer.allocate(Integer.BYTES), Integer.BYTES).getInt();
  }

  /** A header with these fields, ready to be written. */
  public ByteBuffer header(byte[] fields) {
    ByteBuffer header = ByteBuffer.allocate(headerBytes(fields.length));
    header.putInt(magic).putInt(version).putInt(fields.length).put(fields);
    return header.putInt(Disk.checksum(header.slice(0, header.position()))).flip();
  }

  /** A whole file: a header with the length and checksum of the body, and then the body. */
  ByteBuffer withBody(ByteBuffer body) {
    ByteBuffer fields = ByteBuffer.allocate(BODY_FIELD_BYTES);
    ByteBuffer header = header(fields.putInt(body.remaining()).putInt(Disk.checksum(body)).array());
    return ByteBuffer.allocate(header.limit() + body.remaining()).put(header).put(body).flip();
  }

  /** The checked body of a file that {@link #withBody} made. */
  ByteBuffer readBody(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer fields = readHeader(file, channel, 0);
      ByteBuffer body = ByteBuffer.allocate(fields.getInt());
      Disk.read(file, channel, body, headerBytes(BODY_FIELD_BYTES));
      if (Disk.checksum(body) != fields.getInt()) {
        throw new DamagedFileException(file, "it fails its checksum");
      }
      return body;
    }
  }

  /** Returns the fields of the header at {@code position}, once it has passed every check. */
  public ByteBuffer readHeader(Path file, FileChannel channel, long position) throws IOException {
    ByteBuffer prefix = Disk.read(file, channel, ByteBuffer.allocate(PREFIX_BYTES), position);
    int length = prefix.getInt(2 * Integer.BYTES);
    if (prefix.getInt(0) != magic || length < 0 || length > MAX_FIELD_BYTES) {
      throw new DamagedFileException(file, "its header is unreadable");
    }
    ByteBuffer header =
        Disk.read(file, channel, ByteBuffer.allocate(headerBytes(length)), position);
    int end = PREFIX_BYTES + length;
    if (header.getInt(end) != Disk.checksum(header.slice(0, end))) {
      throw new DamagedFileException(file, "its header fails its checksum");
    }
    int found = header.getInt(Integer.BYTES);
    if (found != version) {
      throw new IOException(
          "%s has format %d, and this version of Abreast reads format %d: run the one that wrote it"
              .formatted(file, found, version));
    }
    return header.slice(PREFIX_BYTES, length);
  }
}

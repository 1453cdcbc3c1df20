package dev.abreast.graph.checkpoint;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.version.Cells;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.zip.CRC32C;

/**
 * The envelope of a checkpoint: a mark and a version, and then frames of a length, a checksum, a
 * kind and content. The checksum runs on from frame to frame, so none can go missing or move.
 *
 * <p>An increment has a version of its own, and the envelope of its parent follows its last frame.
 */
public final class Frames {
  /** The heads, the clocks, the sizes of the tables, and in an increment its parent's checksum. */
  public static final int HEADER = 1;

  /** The next bytes of the {@link Dictionaries}. */
  public static final int NAMES = 2;

  /** Cells, each with its table and number, in any order. One may come twice. */
  public static final int CELLS = 3;

  /** The next bytes of the retry table's log. */
  public static final int OUTCOMES = 4;

  public static final int END = 5;

  /** The next bytes of the registers, from feature level 2 on. */
  public static final int REGISTERS = 6;

  /** A frame is closed once it has this many bytes. */
  public static final int TARGET_BYTES = 1 << 20;

  private static final int MAX_BYTES = TARGET_BYTES + Cells.MAX_LENGTH + 64;

  /** "Abreast", and a byte that no text has. */
  private static final long MARK = 0x00_74_73_61_65_72_62_41L;

  /**
   * Each feature level has two versions: an odd one for a whole checkpoint, and the next for an
   * increment. They cover the layout of records too, since cells are copied as they are.
   */
  private static final int NEWEST_VERSION = 2 * FeatureLevel.NEWEST.number();

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private final CRC32C checksum = new CRC32C();
  private final Bytes frame = new Bytes();

  /** The end of the frame that is being written, if that is too long to copy. */
  private ByteBuffer tail = ByteBuffer.allocate(0);

  private FeatureLevel level = FeatureLevel.ONE;

  public void writeStart(WritableByteChannel channel, FeatureLevel level, boolean isIncrement)
      throws IOException {
    frame.clear().writeLong(MARK).writeInt(2 * level.number() - (isIncrement ? 0 : 1));
    send(channel);
  }

  /** Starts a frame, to which the caller appends content. */
  public Bytes start(int kind) {
    frame.clear().extend(PREFIX_BYTES);
    return frame.writeByte(kind);
  }

  /** Adds to a frame. If it is then full, these bytes must stay as they are until it is written. */
  public void append(Bytes content) {
    if (content.length < TARGET_BYTES) {
      frame.write(content);
    } else {
      tail = ByteBuffer.wrap(content.data, 0, content.length);
    }
  }

  public boolean isFull() {
    return frame.length + tail.remaining() >= TARGET_BYTES;
  }

  public void write(WritableByteChannel channel) throws IOException {
    checksum.update(frame.data, PREFIX_BYTES, frame.length - PREFIX_BYTES);
    checksum.update(tail.duplicate());
    frame.setInt(0, frame.length - PREFIX_BYTES + tail.remaining());
    frame.setInt(Integer.BYTES, checksum());
    send(channel);
    while (tail.hasRemaining()) {
      channel.write(tail);
    }
  }

  /** Starts on the next envelope, and returns whether it is an increment's. */
  public boolean readStart(ReadableByteChannel channel) throws IOException {
    int version = readVersion(channel);
    if (version > NEWEST_VERSION) {
      throw new IOException(
          "the checkpoint has format %d, and this version reads up to %d: upgrade it"
              .formatted(version, NEWEST_VERSION));
    }
    level = FeatureLevel.of((version + 1) / 2);
    return version % 2 == 0;
  }

  /**
   * The same, for whoever only stores it. Every level has the same frames and checksums, and starts
   * its header with the head.
   */
  public boolean readStartOfAnyLevel(ReadableByteChannel channel) throws IOException {
    return readVersion(channel) % 2 == 0;
  }

  private int readVersion(ReadableByteChannel channel) throws IOException {
    checksum.reset();
    Bytes start = receive(channel, Long.BYTES + Integer.BYTES, frame);
    int version = start.readLong() == MARK ? start.readInt() : 0;
    if (version < 1) {
      throw new IOException("this is not an Abreast checkpoint or backup");
    }
    return version;
  }

  /** The level of the envelope being read. */
  public FeatureLevel level() {
    return level;
  }

  /** Covers all the envelope's frames so far. */
  public int checksum() {
    return (int) checksum.getValue();
  }

  /** The next frame, checked, and about to read its kind. */
  public Bytes read(ReadableByteChannel channel) throws IOException {
    return read(channel, frame);
  }

  /** The same, in bytes that the caller may keep. */
  Bytes read(ReadableByteChannel channel, Bytes into) throws IOException {
    int length = receive(channel, PREFIX_BYTES, frame).readInt();
    int expected = frame.readInt();
    if (length > 0 && length <= MAX_BYTES) {
      checksum.update(receive(channel, length, into).data, 0, length);
      if (checksum() == expected) {
        return into;
      }
    }
    throw new IOException("the checkpoint is damaged: a checksum does not match");
  }

  private void send(WritableByteChannel channel) throws IOException {
    for (ByteBuffer out = ByteBuffer.wrap(frame.data, 0, frame.length); out.hasRemaining(); ) {
      channel.write(out);
    }
  }

  private static Bytes receive(ReadableByteChannel channel, int length, Bytes into)
      throws IOException {
    into.clear().extend(length);
    for (ByteBuffer in = ByteBuffer.wrap(into.data, 0, length); in.hasRemaining(); ) {
      if (channel.read(in) < 0) {
        throw new EOFException("the checkpoint is cut short");
      }
    }
    return into;
  }
}

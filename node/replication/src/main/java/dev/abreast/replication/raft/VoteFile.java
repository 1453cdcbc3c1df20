package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A voter's term and vote, and whether its data is whole. Writes take turns between two slots, so
 * each costs one flush, and a torn one leaves the one before. Any thread may call it.
 */
final class VoteFile implements Closeable {
  private static final FileFormat FORMAT = new FileFormat(0x41425654, 1);
  private static final int SLOT_BYTES = 4096;

  private final Path file;
  private final FileChannel channel;
  private volatile Slot current = new Slot(0, 0, false, "");

  private record Slot(long writes, long term, boolean whole, String votedFor) {}

  /** A missing or unreadable file reads as term 0, and as not whole. */
  VoteFile(Path file) throws IOException {
    this.file = file;
    if (!Files.exists(file)) {
      Disk.replace(file, ByteBuffer.allocate(2 * SLOT_BYTES));
    }
    channel = FileChannel.open(file, READ, WRITE);
    for (int i = 0; i < 2; i++) {
      Slot slot = readSlot(i);
      if (slot != null && slot.writes() > current.writes()) {
        current = slot;
      }
    }
    channel.force(false);
  }

  long term() {
    return current.term();
  }

  /** The candidate's address, or empty. */
  String votedFor() {
    return current.votedFor();
  }

  /** False from an empty or damaged start until the voter has caught up. */
  boolean isWhole() {
    return current.whole();
  }

  synchronized void vote(long term, String candidate) throws IOException {
    write(term, isWhole(), candidate);
  }

  synchronized void setWhole(boolean whole) throws IOException {
    if (whole != isWhole()) {
      // Both slots say so, or damage to one would bring back the other's word.
      write(term(), whole, votedFor());
      write(term(), whole, votedFor());
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void write(long term, boolean whole, String votedFor) throws IOException {
    Slot next = new Slot(current.writes() + 1, term, whole, votedFor);
    byte[] candidate = votedFor.getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + 1 + candidate.length);
    fields.putLong(next.writes()).putLong(term).put((byte) (whole ? 1 : 0)).put(candidate);
    Disk.write(channel, FORMAT.header(fields.array()), next.writes() % 2 * SLOT_BYTES);
    channel.force(false);
    current = next;
  }

  private @Nullable Slot readSlot(long number) throws IOException {
    try {
      ByteBuffer fields = FORMAT.readHeader(file, channel, number * SLOT_BYTES);
      return new Slot(
          fields.getLong(), fields.getLong(), fields.get() != 0, UTF_8.decode(fields).toString());
    } catch (DamagedFileException e) {
      return null;
    }
  }
}

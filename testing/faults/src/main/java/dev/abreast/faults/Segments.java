package dev.abreast.faults;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.abreast.kit.history.Event;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;

/**
 * A record on disk: a folder of numbered, checksummed LZ4 files. Each appears whole, so a reader
 * can follow a record that is still growing.
 */
final class Segments {
  private static final int VERSION = 1;
  private static final Event.Kind[] KINDS = Event.Kind.values();

  private Segments() {}

  @SuppressWarnings("EnumOrdinal") // Kind documents its order as part of the format.
  static void write(Path folder, int number, List<Event> events) throws IOException {
    Path draft = folder.resolve("draft");
    var packed =
        new LZ4FrameOutputStream(
            Files.newOutputStream(draft),
            BLOCKSIZE.SIZE_1MB,
            FLG.Bits.BLOCK_INDEPENDENCE,
            FLG.Bits.BLOCK_CHECKSUM);
    try (var out = new DataOutputStream(new BufferedOutputStream(packed))) {
      out.writeInt(VERSION);
      out.writeInt(events.size());
      for (Event event : events) {
        out.writeByte(event.kind().ordinal());
        out.writeInt(event.client());
        out.writeLong(event.millis());
        out.writeInt(event.body().length);
        out.write(event.body());
      }
    }
    Files.move(draft, file(folder, number), ATOMIC_MOVE);
  }

  /** Hands on every event in order, and waits for more for as long as {@code growing} holds. */
  static void read(Path folder, BooleanSupplier growing, Consumer<Event> events)
      throws IOException, InterruptedException {
    for (int number = 0; ; ) {
      boolean mayGrow = growing.getAsBoolean();
      if (Files.exists(file(folder, number))) {
        read(file(folder, number++), events);
      } else if (mayGrow) {
        Thread.sleep(100);
      } else if (number == 0) {
        throw new IOException(folder + " holds no record");
      } else {
        return;
      }
    }
  }

  private static void read(Path file, Consumer<Event> events) throws IOException {
    try (var raw = Files.newInputStream(file);
        var in = new DataInputStream(new BufferedInputStream(new LZ4FrameInputStream(raw)))) {
      if (in.readInt() != VERSION) {
        throw new IOException(file + " was written by another version of the fault suite");
      }
      for (int left = in.readInt(); left > 0; left--) {
        events.accept(
            new Event(
                KINDS[in.readByte()], in.readInt(), in.readLong(), in.readNBytes(in.readInt())));
      }
    }
  }

  private static Path file(Path folder, int number) {
    return folder.resolve("%06d.lz4".formatted(number));
  }
}

package dev.abreast.replication.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** File calls that do their whole job: all the bytes, and names that survive a power loss. */
public final class Disk {
  private static final int PAGE_BYTES = 4096;
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  /**
   * The JDK copies between the heap and a file through native memory, which the thread then keeps.
   */
  private static final int COPY_BYTES = 1 << 20;

  /** Every flush on the disk waits while space is freed, so that is done in small steps. */
  private static final int FREED_AT_ONCE_BYTES = 1 << 20;

  private static final long REST_AFTER_FREEING_NANOS = 2_000_000;

  private Disk() {}

  /** The CRC32C of the remaining bytes, which stay unconsumed. */
  public static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /**
   * Fills {@code into} from {@code position}, and returns it flipped.
   *
   * @throws DamagedFileException if the file is too short
   * @throws UnreadableFileException if the disk can't read that part
   */
  public static ByteBuffer read(Path file, FileChannel channel, ByteBuffer into, long position)
      throws IOException {
    for (long at = position; into.hasRemaining(); ) {
      int count;
      try {
        count = channel.read(into.slice(into.position(), lengthAtOnce(into)), at);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw new UnreadableFileException(file, e);
      }
      if (count < 0) {
        throw new DamagedFileException(file, "it ends early, at byte " + at);
      }
      into.position(into.position() + count);
      at += count;
    }
    return into.flip();
  }

  /**
   * All of a file whose records have checksums, with zeros for each page that can't be read.
   *
   * @param onUnreadable hears where each such page ends, in order
   */
  public static ByteBuffer salvage(Path file, FileChannel channel, IntConsumer onUnreadable)
      throws IOException {
    ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(channel.size()));
    for (int at = 0; at < all.limit(); at += PAGE_BYTES) {
      try {
        read(file, channel, all.slice(at, Math.min(PAGE_BYTES, all.limit() - at)), at);
      } catch (UnreadableFileException _) {
        onUnreadable.accept(at + PAGE_BYTES);
      }
    }
    return all;
  }

  /** Writes all the remaining bytes at {@code position}. */
  public static void write(FileChannel channel, ByteBuffer bytes, long position)
      throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {

      int count = channel.write(bytes.slice(bytes.position(), lengthAtOnce(bytes)), at);
      bytes.position(bytes.position() + count);
      at += count;
    }
  }

  private static int lengthAtOnce(ByteBuffer bytes) {
    return Math.min(bytes.remaining(), bytes.isDirect() ? Integer.MAX_VALUE : COPY_BYTES);
  }

  /** Gives {@code file} this content, durably, and all or nothing. */
  public static void replace(Path file, ByteBuffer content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    FileChannel channel = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE);
    try (channel) {
      write(channel, content, 0);
      channel.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    rename(draft, file);
  }

  /** Renames a file within its file system, durably. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    syncFolder(parent(to));
  }

  /** Creates the folder and its parents where they are missing, durably, for this user alone. */
  public static Path createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = createFolder(parent(folder));
      Files.createDirectories(folder, OWNER_ONLY);
      syncFolder(parent);
    }
    return folder;
  }

  /** Makes the folder's list of names durable. */
  public static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  /** The folder's files whose names match a regular expression, in the order of their names. */
  public static List<Path> list(Path folder, String names) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().matches(names)).sorted().toList();
    }
  }

  /**
   * Deletes a file that nobody reads, if it is there. Its name goes at once, so a crash leaves no
   * part of it, and its space follows bit by bit.
   */
  public static void deleteGently(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      // A file with a second name has been kept for a recovery.
      boolean isLastName = Files.getAttribute(file, "unix:nlink").equals(1);
      Files.delete(file);
      syncFolder(parent(file));
      while (isLastName && channel.size() > FREED_AT_ONCE_BYTES) {
        channel.truncate(channel.size() - FREED_AT_ONCE_BYTES);
        LockSupport.parkNanos(REST_AFTER_FREEING_NANOS);
      }
    } catch (NoSuchFileException _) {
      // It is gone already.
    }
  }

  /** Deletes a file, or a folder with all that it holds, if it is there. */
  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path file : tree(root).reversed()) {
        Files.delete(file);
      }
    }
  }

  /** Renames a file into another folder, which is created if it is missing, durably. */
  static void move(Path from, Path to) throws IOException {
    createFolder(parent(to));
    rename(from, to);
    syncFolder(parent(from));
  }

  /**
   * Copies a file, or each finished one in a folder, if it is there.
   *
   * @param mayLink whether a hard link will do, where the file system has them
   */
  static void duplicateTree(Path from, Path to, boolean mayLink) throws IOException {
    if (Files.isDirectory(from)) {
      createFolder(to);
      for (Path file : list(from, ".*(?<!\\.draft)")) {
        duplicateTree(file, to.resolve(file.getFileName()), mayLink);
      }
      syncFolder(to);
    } else if (Files.exists(from) && !(mayLink && link(from, to))) {
      try (FileChannel copy = FileChannel.open(Files.copy(from, to), WRITE)) {
        copy.force(true);
      }
    }
  }

  private static boolean link(Path from, Path to) throws IOException {
    try {
      Files.createLink(to, from);
      return true;
    } catch (FileSystemException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** A folder and all that it holds, each folder before its content. Links are not followed. */
  static List<Path> tree(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.toList();
    }
  }

  private static Path parent(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }
}

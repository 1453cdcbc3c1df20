package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.archivers.zip.ZipMethod;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Unpacks a file whose name ends in {@code .gz} or {@code .zip}. One that is damaged fails. */
final class Compression {
  /** The library needs further ones for XZ and Zstandard. */
  private static final Set<ZipMethod> METHODS =
      EnumSet.of(
          ZipMethod.STORED,
          ZipMethod.DEFLATED,
          ZipMethod.ENHANCED_DEFLATED,
          ZipMethod.BZIP2,
          ZipMethod.IMPLODING,
          ZipMethod.UNSHRINKING);

  private static final String ENTRY_START = "PK\3\4";

  /** The most that the checksum and the sizes take, where they follow an entry's data. */
  private static final int DESCRIPTOR_BYTES = 24;

  private Compression() {}

  static InputStream open(Path path, FileBytes bytes) throws IOException {
    String name = path.toString().toLowerCase(Locale.ROOT);
    if (name.endsWith(".zip")) {
      return openOnlyEntry(path, bytes);
    }
    return name.endsWith(".gz") ? openMembers(bytes.open()) : bytes.open();
  }

  private static InputStream openMembers(InputStream packed) throws IOException {
    try {
      return new Members(packed);
    } catch (IOException e) {
      packed.close();
      throw damage(e);
    }
  }

  private static IOException damage(IOException cause) {
    return cause.getCause() instanceof FileBytes.Changed changed
        ? changed
        : cause instanceof FileBytes.Changed || cause instanceof FileSystemException
            ? cause
            : new IOException("the file is damaged or cut short", cause);
  }

  /** All the members of a gzip file, after which nothing may come. */
  private static final class Members extends FilterInputStream {
    Members(InputStream packed) throws IOException {
      super(
          GzipCompressorInputStream.builder()
              .setDecompressConcatenated(true)
              .setInputStream(packed)
              .get());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        return super.read(buffer, offset, length);
      } catch (IOException e) {
        throw damage(e);
      }
    }
  }

  /** Passes over folders and hidden files, such as those that macOS adds. */
  private static InputStream openOnlyEntry(Path path, FileBytes bytes) throws IOException {
    // Windows writes names in a code page of its own. They are only matched, so any bytes will do.
    ZipFile archive;
    try {
      archive =
          ZipFile.builder()
              .setSeekableByteChannel(bytes.openChannel())
              .setCharset(ISO_8859_1)
              .get();
    } catch (IOException e) {
      throw damage(e);
    }
    try {
      requireAllListed(Collections.list(archive.getEntriesInPhysicalOrder()), bytes);
      List<ZipArchiveEntry> files =
          Collections.list(archive.getEntries()).stream()
              .filter(entry -> entry.getName().matches("(?s)(.*/)?[^./][^/]*"))
              .toList();
      if (files.size() != 1) {
        throw new IllegalArgumentException(
            "%s holds %d files, not one: unpack it, and name them".formatted(path, files.size()));
      }
      ZipArchiveEntry entry = files.getFirst();
      if (!METHODS.contains(ZipMethod.getMethodByCode(entry.getMethod()))
          || !archive.canReadEntryData(entry)) {
        throw new ZipException(
            "its file is encrypted, or compressed by a rare method: unpack it first");
      }
      return new Entry(archive, entry);
    } catch (IOException | RuntimeException e) {
      archive.close();
      throw e;
    }
  }

  /**
   * The library takes the last directory that it finds, as far as that is whole. So entries may lie
   * before or after those that it lists, if the file is damaged, cut short or two files joined.
   */
  private static void requireAllListed(List<ZipArchiveEntry> entries, FileBytes bytes)
      throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    long end = entries.getLast().getDataOffset() + entries.getLast().getCompressedSize();
    if ((entries.getFirst().getLocalHeaderOffset() > 0 && startsEntry(bytes, 0, 0))
        || (end > 0 && startsEntry(bytes, end, DESCRIPTOR_BYTES))) {
      throw new ZipException("the file is damaged or cut short");
    }
  }

  private static boolean startsEntry(FileBytes bytes, long from, int leeway) throws IOException {
    try (var channel = bytes.openChannel()) {
      byte[] found =
          Channels.newInputStream(channel.position(from)).readNBytes(leeway + ENTRY_START.length());
      return new String(found, ISO_8859_1).contains(ENTRY_START);
    }
  }

  /** The library leaves an entry's checksum to its caller. */
  private static final class Entry extends CheckedInputStream {
    private final ZipFile archive;
    private final long expectedSum;

    Entry(ZipFile archive, ZipArchiveEntry entry) throws IOException {
      super(archive.getInputStream(entry), new CRC32());
      this.archive = archive;
      expectedSum = entry.getCrc();
    }

    @Override
    public int read() throws IOException {
      return checked(super.read());
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        return checked(super.read(buffer, offset, length));
      } catch (IOException e) {
        throw damage(e);
      }
    }

    private int checked(int result) throws ZipException {
      if (result < 0 && getChecksum().getValue() != expectedSum) {
        throw new ZipException("the archive is damaged");
      }
      return result;
    }

    @Override
    public void close() throws IOException {
      try (archive) {
        super.close();
      }
    }
  }
}

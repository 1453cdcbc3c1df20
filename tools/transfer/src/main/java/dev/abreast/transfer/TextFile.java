package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;

/** A file of UTF-8 text, which is compressed if its name ends in {@code .gz} or {@code .zip}. */
record TextFile(Path path, FileBytes bytes) {
  private static final int BUFFER_BYTES = 1 << 16;
  static final char BYTE_ORDER_MARK = '\uFEFF';
  static final char REPLACEMENT = '\uFFFD';
  private static final int SHOWN_CHARS = 60;

  /**
   * Windows writes them in a code page of its own. They are only compared, so any bytes will do.
   */
  private static final Charset ENTRY_NAMES = ISO_8859_1;

  interface Reading {
    void read(BufferedReader text) throws IOException;
  }

  interface ByteReading {
    void read(InputStream bytes) throws IOException;
  }

  /** Reads from after any byte-order mark. */
  void read(Reading reading) throws IOException {
    readBytes(in -> {
      var text = new BufferedReader(new InputStreamReader(in, UTF_8.newDecoder()));
      text.mark(1);
      if (text.read() != BYTE_ORDER_MARK) {
        text.reset();
      }
      reading.read(text);
    });
  }

  /** Reads the uncompressed bytes, for a caller that decodes them itself. */
  void readBytes(ByteReading reading) throws IOException {
    try (InputStream in = open()) {
      reading.read(in);
    } catch (UncheckedIOException e) {
      throw explain(Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw explain(e);
    }
  }

  /** Stands for the text of the lines before this one. */
  String fingerprintBefore(long line) throws IOException {
    CRC32C sum = new CRC32C();
    read(text ->
        text.lines().limit(line - 1).forEach(each -> sum.update((each + "\n").getBytes(UTF_8))));
    return line + ":" + sum.getValue();
  }

  String name() {
    return String.valueOf(path.getFileName());
  }

  String at(long line) {
    return path + ", line " + line;
  }

  IllegalArgumentException fault(long line, String problem) {
    return new IllegalArgumentException(at(line) + ": " + problem);
  }

  /** Quotes a piece of a file for a message, short and harmless to a terminal. */
  static String shown(String text) {
    String start = text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text;
    return '"' + plain(start) + '"';
  }

  static String plain(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private InputStream open() throws IOException {
    String name = name().toLowerCase(Locale.ROOT);
    if (name.endsWith(".zip")) {
      return openOnlyEntry();
    }
    return name.endsWith(".gz") ? new WholeGzip(bytes.open(), BUFFER_BYTES) : bytes.open();
  }

  /** Passes over folders and hidden files, such as those that macOS adds. */
  private InputStream openOnlyEntry() throws IOException {
    List<String> names;
    try (ZipFile archive = new ZipFile(path.toFile(), ENTRY_NAMES)) {
      names =
          archive.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.matches("(.*/)?[^./][^/]*"))
              .toList();
    }
    if (names.size() != 1) {
      throw new IllegalArgumentException(
          "%s holds %d files, not one: unpack it, and name them".formatted(path, names.size()));
    }
    // Unlike a ZipFile's streams, this one checks the entry's checksum.
    var in = new ZipInputStream(bytes.open(), ENTRY_NAMES);
    for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
      if (entry.getName().equals(names.getFirst())) {
        return in;
      }
    }
    in.close();
    throw new ZipException("the archive is damaged");
  }

  private IOException explain(IOException problem) throws IOException {
    if (problem instanceof CharacterCodingException) {
      try (var text = new BufferedReader(new InputStreamReader(open(), UTF_8))) {
        long goodLines = text.lines().takeWhile(line -> line.indexOf(REPLACEMENT) < 0).count();
        throw fault(goodLines + 1, "this is not UTF-8 text; save the file as UTF-8");
      }
    }
    return new IOException(path + ": " + problem.getMessage(), problem);
  }
}

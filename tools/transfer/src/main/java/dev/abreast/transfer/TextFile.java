package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;

/** A file of UTF-8 text, which is compressed if its name ends in {@code .gz} or {@code .zip}. */
record TextFile(Path path, FileBytes bytes) {
  static final char BYTE_ORDER_MARK = '\uFEFF';
  static final char REPLACEMENT = '\uFFFD';
  private static final int SHOWN_CHARS = 60;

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
    return Compression.open(path, bytes);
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

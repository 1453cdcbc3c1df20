package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a file of JSON Lines in chunks. Only one thread can inflate it, so one does nothing else.
 * The caller's does nothing for each character or line, and others decode and split the text.
 */
final class LineChunks {
  private static final int CHUNK_BYTES = 256 << 10;

  /**
   * Consecutive lines, of which none is one of the {@link ExportMarks}.
   *
   * @param chars at least their length together
   */
  record Chunk(long firstNumber, List<String> lines, int chars) {}

  interface OnMark {
    void take(long number, String mark);
  }

  /** Lines, and the indexes of the marks among them. */
  private record Split(List<String> lines, int chars, List<Integer> marks) {}

  private final OnMark onMark;
  private final Consumer<Chunk> out;
  private long nextNumber = 1;

  private LineChunks(OnMark onMark, Consumer<Chunk> out) {
    this.onMark = onMark;
    this.out = out;
  }

  /** Gives the marks and the chunks between them in order, on the caller's thread. */
  static void read(TextFile file, InOrder.Pool pool, OnMark onMark, Consumer<Chunk> out)
      throws IOException {
    var splitting = new InOrder<>(pool, new LineChunks(onMark, out)::number);
    file.readBytes(in -> {
      try (var inflated = new ReadAhead(in)) {
        cut(inflated, splitting);
      }
      splitting.finish();
    });
  }

  private static void cut(InputStream in, InOrder<Split> splitting) throws IOException {
    byte[] buffer = new byte[CHUNK_BYTES];
    boolean isFirst = true;
    for (int length = 0; ; ) {
      length += in.readNBytes(buffer, length, buffer.length - length);
      boolean isLast = length < buffer.length;
      int end = isLast ? length : endOfLastLine(buffer);
      byte[] bytes = buffer;
      if (end > 0) {
        boolean startsFile = isFirst;
        splitting.submit(end, () -> split(decode(bytes, end), startsFile));
        isFirst = false;
      }
      if (isLast) {
        return;
      }
      length -= end;
      buffer = Arrays.copyOfRange(bytes, end, end + length + Math.max(CHUNK_BYTES, length / 2));
    }
  }

  /** A carriage return at the very end may be the first half of a line's end. */
  private static int endOfLastLine(byte[] bytes) {
    int end = bytes[bytes.length - 1] == '\r' ? bytes.length - 1 : bytes.length;
    while (end > 0 && bytes[end - 1] != '\n' && bytes[end - 1] != '\r') {
      end--;
    }
    return end;
  }

  private static String decode(byte[] bytes, int length) {
    var text = new String(bytes, 0, length, UTF_8);
    try {
      return text.indexOf(TextFile.REPLACEMENT) < 0
          ? text
          : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (CharacterCodingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Split split(String text, boolean startsFile) {
    List<String> lines =
        linesOf(
            startsFile && text.charAt(0) == TextFile.BYTE_ORDER_MARK ? text.substring(1) : text);
    return new Split(
        lines,
        text.length(),
        IntStream.range(0, lines.size())
            .filter(index -> ExportMarks.isMark(lines.get(index)))
            .boxed()
            .toList());
  }

  /** As {@link String#lines}, which is many times slower than a search for one character. */
  private static List<String> linesOf(String text) {
    if (text.indexOf('\r') >= 0) {
      return text.lines().toList();
    }
    List<String> lines = new ArrayList<>();
    for (int from = 0, end; from < text.length(); from = end + 1) {
      end = text.indexOf('\n', from);
      end = end < 0 ? text.length() : end;
      lines.add(text.substring(from, end));
    }
    return lines;
  }

  private void number(Split split) {
    List<String> lines = split.lines();
    int from = 0;
    for (int mark : split.marks()) {
      out.accept(new Chunk(nextNumber + from, lines.subList(from, mark), split.chars()));
      onMark.take(nextNumber + mark, lines.get(mark));
      from = mark + 1;
    }
    out.accept(new Chunk(nextNumber + from, lines.subList(from, lines.size()), split.chars()));
    nextNumber += lines.size();
  }
}

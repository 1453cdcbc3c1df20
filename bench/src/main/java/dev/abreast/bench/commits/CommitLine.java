package dev.abreast.bench.commits;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.abreast.bench.workload.Lines;
import dev.abreast.bench.workload.TaggedLine;
import java.util.Arrays;

/**
 * A commit as its file has it, less its tag. Most lines are sent without ever being parsed.
 *
 * @param number the line's number in the file
 * @param hasRetryKey whether it names its own writer
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy for each commit costs.
record CommitLine(long number, byte[] body, boolean hot, boolean hasRetryKey) {
  static CommitLine of(byte[] line, Lines lines) {
    String text = new String(line, ISO_8859_1);
    if (!text.contains("\"tag\"") && !text.contains("\"writer\"") && text.contains(":")) {
      return new CommitLine(lines.number(), line, false, false);
    }
    TaggedLine parsed = TaggedLine.parse(line, lines);
    if (parsed.body().isEmpty()) {
      parsed.body().putArray("do");
    }
    return new CommitLine(
        lines.number(), parsed.json(), parsed.tag().equals("hot"), parsed.body().has("writer"));
  }

  /** The request, whose id is {@code seq}. */
  byte[] request(String writer, long seq) {
    String start = "{\"op\":\"commit\",\"id\":" + seq;
    byte[] head =
        (hasRetryKey ? start + "," : start + ",\"writer\":\"" + writer + "\",\"seq\":" + seq + ",")
            .getBytes(US_ASCII);
    byte[] request = Arrays.copyOf(head, head.length + body.length - 1);
    System.arraycopy(body, 1, request, head.length, body.length - 1);
    return request;
  }
}

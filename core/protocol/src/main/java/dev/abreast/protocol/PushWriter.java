package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * Builds pushes from bytes that many groups share, with no allocation. One thread owns a writer and
 * reuses it:
 *
 * <pre>{@code
 * writer.beginDelta(id, revision, base, time, mark, first, NONE, null);
 * writer.member(ValueJson.encode("late"), MemberJson.encode(update));
 * int length = writer.end();
 * outlet.send(writer.bytes(), 0, length);
 * }</pre>
 */
public final class PushWriter {
  private static final int KEPT_BYTES = 1 << 20;
  private static final int LONG_BYTES = 20;
  private static final byte[] SNAPSHOT = ascii("{\"op\":\"snapshot\",\"id\":");
  private static final byte[] DELTA = ascii("{\"op\":\"delta\",\"id\":");
  private static final byte[] REVISION = ascii(",\"revision\":");
  private static final byte[] BASE = ascii(",\"base\":");
  private static final byte[] FIRST = ascii(",\"first\":");
  private static final byte[] TIME = ascii(",\"time\":");
  private static final byte[] MARK = ascii(",\"mark\":");
  private static final byte[] VERSION = ascii(",\"version\":");
  private static final byte[] FINGERPRINT = ascii(",\"fingerprint\":");
  private static final byte[] MEMBERS = ascii(",\"members\":{");
  private static final byte[] END = ascii("}}");

  private byte[] bytes = new byte[256];
  private int length;

  /**
   * Starts a snapshot. {@code mark}, {@code first} and {@code version} may be {@link
   * Protocol#NONE}.
   */
  public void beginSnapshot(
      long id,
      long revision,
      long timeMillis,
      long mark,
      long first,
      long version,
      String fingerprint) {
    begin(SNAPSHOT, id, revision);
    finishHeader(timeMillis, mark, first, version, fingerprint);
  }

  /**
   * Starts a delta. {@code mark}, {@code first} and {@code version} may be {@link Protocol#NONE}.
   */
  public void beginDelta(
      long id,
      long revision,
      long base,
      long timeMillis,
      long mark,
      long first,
      long version,
      @Nullable String fingerprint) {
    begin(DELTA, id, revision);
    number(BASE, base);
    finishHeader(timeMillis, mark, first, version, fingerprint);
  }

  /**
   * Adds a member.
   *
   * @param name from {@link ValueJson#encode}
   * @param body from {@link MemberJson}
   */
  public void member(byte[] name, byte[] body) {
    reserve(name.length + body.length + 2);
    if (bytes[length - 1] != '{') {
      bytes[length++] = ',';
    }
    append(name);
    bytes[length++] = ':';
    append(body);
  }

  /** Ends the push, and returns its length. */
  public int end() {
    append(END);
    return length;
  }

  /** The buffer that holds the push from offset 0, until the next one begins. */
  public byte[] bytes() {
    return bytes;
  }

  /** Gives up the room of a long push, once that has been sent. */
  public void release() {
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[KEPT_BYTES];
    }
  }

  /** Makes room for members whose names and bodies are so long, and little more. */
  public void expect(int members, int textBytes) {
    reserve(textBytes + 2 * members + END.length);
  }

  private void begin(byte[] op, long id, long revision) {
    release();
    length = 0;
    number(op, id);
    number(REVISION, revision);
  }

  private void finishHeader(
      long timeMillis, long mark, long first, long version, @Nullable String fingerprint) {
    if (first != Protocol.NONE) {
      number(FIRST, first);
    }
    number(TIME, timeMillis);
    if (mark != Protocol.NONE) {
      number(MARK, mark);
    }
    if (version != Protocol.NONE) {
      number(VERSION, version);
    }
    if (fingerprint != null) {
      append(FINGERPRINT);
      append(ValueJson.encode(fingerprint));
    }
    append(MEMBERS);
  }

  private void number(byte[] prefix, long value) {
    append(prefix);
    if (value >= -ValueJson.PLAIN_LIMIT && value <= ValueJson.PLAIN_LIMIT) {
      reserve(LONG_BYTES);
      length = NumberOutput.outputLong(value, bytes, length);
    } else {
      append(ValueJson.encode(value));
    }
  }

  private void append(byte[] part) {
    reserve(part.length);
    System.arraycopy(part, 0, bytes, length, part.length);
    length += part.length;
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + more, 2 * bytes.length));
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}

package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Author;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import dev.abreast.protocol.JobJson;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What comes before a commit in its {@link Envelope} and before its body in a {@link Block}, from
 * feature level 11. It enters the digest, and not the hash that a retry must repeat.
 *
 * <pre>
 * prefix = [1 subject write] [2 steps]
 * </pre>
 *
 * <p>The subject and the write are its {@link Author}'s, and the steps are {@link JobJson}. Each
 * comes after its length. No body's size is one or two. From level 12, the write's name may be
 * followed, within its length, by a byte that no UTF-8 has and by the author's user.
 */
public final class Prefix {
  private static final int AUTHOR = 1;
  private static final int JOB_STEPS = 2;

  private static final byte BEFORE_USER = (byte) 0xff;

  private Prefix() {}

  /** Throws {@code too_large} if the steps are. */
  static byte[] of(Author author, List<JobStep> steps) {
    Bytes out = new Bytes();
    if (!author.equals(Author.NONE)) {
      out.writeByte(AUTHOR)
          .writeSized(author.subject().getBytes(UTF_8))
          .writeSized(writeAndUser(author));
    }
    if (!steps.isEmpty()) {
      byte[] json = JobJson.encode(steps);
      if (json.length > Limits.JOB_BYTES) {
        throw new AbreastException(
            ErrorCode.TOO_LARGE,
            "a commit's steps for jobs have at most " + (Limits.JOB_BYTES >> 20) + " MiB");
      }
      // The log must not meet a step that it can't read.
      var _ = JobJson.decode(json, 0, json.length);
      out.writeByte(JOB_STEPS).writeSized(json);
    }
    return out.toArray();
  }

  private static byte[] writeAndUser(Author author) {
    byte[] write = author.write().getBytes(UTF_8);
    if (author.user().isEmpty()) {
      return write;
    }
    byte[] user = author.user().getBytes(UTF_8);
    return ByteBuffer.allocate(write.length + 1 + user.length)
        .put(write)
        .put(BEFORE_USER)
        .put(user)
        .array();
  }

  /** Reads the author with which a prefix begins. */
  public static Author readAuthor(Bytes in) {
    in.readByte();
    String subject = in.readString();
    int start = in.skipSized();
    int end = start;
    while (end < in.at && in.data[end] != BEFORE_USER) {
      end++;
    }
    return new Author(
        subject,
        new String(in.data, start, end - start, UTF_8),
        end == in.at ? "" : new String(in.data, end + 1, in.at - end - 1, UTF_8));
  }

  /** Where the author of the prefix in {@code [from, to)} ends, which is {@code from} for none. */
  public static int authorEnd(byte[] bytes, int from, int to) {
    if (from == to || bytes[from] != AUTHOR) {
      return from;
    }
    Bytes in = new Bytes(0).wrap(bytes).seek(from + 1);
    in.skipSized();
    in.skipSized();
    return in.at;
  }

  /** The steps of the prefix in {@code [from, to)}. */
  public static List<JobStep> jobSteps(byte[] bytes, int from, int to) {
    int at = authorEnd(bytes, from, to);
    return at == to
        ? List.of()
        : JobJson.decode(bytes, new Bytes(0).wrap(bytes).seek(at + 1).skipSized(), to);
  }

  /** Where the prefix at an offset of a block ends, which is that offset if none starts there. */
  public static int endIn(byte[] block, int offset) {
    int at = authorEnd(block, offset, block.length);
    if (block[at] != JOB_STEPS) {
      return at;
    }
    Bytes in = new Bytes(0).wrap(block).seek(at + 1);
    in.skipSized();
    return in.at;
  }
}

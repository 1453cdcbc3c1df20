package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.apply.QueryGuards;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader's views say of a commit's guards by query, when those are too long to run in the
 * log. The leader adds them to the commit, and they count only if the graph is still at their
 * revision. So the outcome is still a function of the log.
 *
 * @param objections for each guard by query, why it refuses the commit, or null if it holds
 * @param readClock whether a guard reads the clock. The views took that to be their revision's
 *     time, so from feature level 3 the verdicts count only if the commit has that time too
 */
public record Verdicts(long revision, List<@Nullable Failure> objections, boolean readClock) {
  /** The revision of a refusal that doesn't depend on the data. */
  public static final long ANY_REVISION = -1;

  /** The answer to a commit that lacks them. It is not remembered, so the commit can come again. */
  public static final Failure NEEDED =
      new Failure(
              ErrorCode.OVERLOADED,
              "the leader is evaluating this commit's guards; nothing was applied")
          .retryAfter(10);

  /** Verdicts that hold at any time. */
  public Verdicts(long revision, List<@Nullable Failure> objections) {
    this(revision, objections, false);
  }

  /** Refuses a commit at its first guard by query. */
  public static Verdicts refusing(Failure failure) {
    return new Verdicts(ANY_REVISION, List.of(failure));
  }

  /** Why a guard whose query has this result refuses a commit, or null if it holds. */
  public static @Nullable Failure objection(Guard.ByQuery guard, MemberResult result) {
    String reason;
    if (result instanceof Failure failure
        && (failure.code() != ErrorCode.TOO_MANY_ROWS || guard instanceof Guard.Unchanged)) {
      reason = Transaction.objection(guard, failure);
      if (reason == null) {
        return failure;
      }
    } else {
      boolean hasRows = !(result instanceof Rows rows && rows.rows().isEmpty());
      reason = Transaction.objection(guard, hasRows, () -> (Rows) result);
    }
    return reason == null ? null : new Failure(ErrorCode.GUARD_FAILED, reason);
  }

  /** The guards by query of an encoded commit. */
  public static List<Guard.ByQuery> guardsOf(byte[] commit) {
    return QueryGuards.all(commit);
  }

  /** The part of an encoded commit that is the same in each attempt. */
  public static ByteBuffer contentOf(byte[] commit) {
    return QueryGuards.content(commit);
  }

  /** A copy of an encoded commit that has them. */
  public byte[] addTo(byte[] commit) {
    Bytes out =
        new Bytes()
            .write(commit, 0, commit.length)
            .writeLong(revision)
            .writeVarint(objections.size());
    out.data[Envelope.commitStart(commit) + 1] |= (byte) CommitFormat.HAS_VERDICTS;
    for (Failure objection : objections) {
      out.writeSized(
          (objection == null ? "" : remembered(objection.code()).name()).getBytes(UTF_8));
      out.writeSized((objection == null ? "" : objection.message()).getBytes(UTF_8));
    }
    if (readClock) {
      out.writeByte(1);
    }
    return out.writeLong(commit.length).toArray();
  }

  /** Whether an encoded commit has any. */
  public static boolean areIn(byte[] commit) {
    return (commit[Envelope.commitStart(commit) + 1] & CommitFormat.HAS_VERDICTS) != 0;
  }

  /** Whether an encoded commit has verdicts that {@link #readClock}. */
  public static boolean readClockIn(byte[] commit) {
    if (!areIn(commit)) {
      return false;
    }
    Bytes in = new Bytes(0).wrap(commit);
    return read(in.seek((int) in.longAt(commit.length - Long.BYTES))).readClock();
  }

  /** Only some codes can be stored as an outcome. */
  private static ErrorCode remembered(ErrorCode code) {
    return switch (code) {
      case BAD_QUERY, GUARD_FAILED, QUERY_FAILED, TOO_MANY_ROWS, TOO_LARGE, INTERNAL -> code;
      default -> ErrorCode.TOO_EXPENSIVE;
    };
  }

  /** Reads what {@link #addTo} added. */
  public static Verdicts read(Bytes in) {
    long revision = in.readLong();
    List<@Nullable Failure> objections = new ArrayList<>();
    for (int count = in.readVarint(); count > 0; count--) {
      String code = in.readString();
      String message = in.readString();
      objections.add(code.isEmpty() ? null : new Failure(ErrorCode.valueOf(code), message));
    }
    return new Verdicts(revision, objections, in.at + Long.BYTES < in.length);
  }
}

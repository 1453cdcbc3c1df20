package dev.abreast.graph.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.transaction.Data.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What the leader's queries made of a commit, besides its plain changes. The log holds this in the
 * place of the queries, so it does not depend on what Cypher means. It is a stored format, of
 * {@link CommitFormat#DECIDED_VERSION}:
 *
 * <pre>
 * decision = flags [trail] [time] [code index wait message] [results] [indexes] count (change count)...
 * </pre>
 *
 * @param trail the {@linkplain Turn#extendTrail trail} that the graph must have, if the queries saw
 *     commits that had yet to apply
 * @param timeMillis the time that the commit must have, if the queries read the clock
 * @param refusal the outcome, unless a plain guard before it fails
 * @param results the JSON of what the statements returned, or nothing
 * @param indexes those that the queries wait for. They have not run then
 * @param statements for each, its index among the request's changes, and how many it came to
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record Decision(
    OptionalLong trail,
    OptionalLong timeMillis,
    @Nullable Failure refusal,
    byte[] results,
    List<Index> indexes,
    int[] statements) {
  private static final int HAS_TRAIL = 1;
  private static final int HAS_TIME = 2;
  private static final int IS_REFUSED = 4;
  private static final int HAS_RESULTS = 8;
  private static final int HAS_INDEXES = 16;
  private static final int HAS_ORDERS = 32;

  public static final byte[] NO_RESULTS = {};

  static Decision read(Bytes in) {
    int flags = in.readByte();
    var trail = (flags & HAS_TRAIL) != 0 ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
    var time = (flags & HAS_TIME) != 0 ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
    Failure refusal = null;
    if ((flags & IS_REFUSED) != 0) {
      ErrorCode code = ErrorCode.valueOf(in.readString());
      int index = in.readInt();
      long waitMillis = in.readLong();
      refusal = new Failure(code, in.readString(), index, Failure.NONE, waitMillis);
    }
    byte[] results =
        (flags & HAS_RESULTS) != 0
            ? Arrays.copyOfRange(in.data, in.skipSized(), in.at)
            : NO_RESULTS;
    List<Index> indexes = new ArrayList<>();
    for (int count = (flags & HAS_INDEXES) != 0 ? in.readVarint() : 0; count > 0; count--) {
      Index index = new Index(in.readString(), in.readString());
      indexes.add((flags & HAS_ORDERS) != 0 ? QueryIndexes.readOrder(index, in) : index);
    }
    int[] statements = new int[2 * in.readVarint()];
    Arrays.setAll(statements, _ -> in.readVarint());
    return new Decision(trail, time, refusal, results, indexes, statements);
  }

  void write(Bytes out) {
    boolean hasOrders = !indexes.isEmpty() && indexes.stream().anyMatch(Index::isOrdered);
    out.writeByte(
        (trail.isPresent() ? HAS_TRAIL : 0)
            | (timeMillis.isPresent() ? HAS_TIME : 0)
            | (refusal != null ? IS_REFUSED : 0)
            | (results.length > 0 ? HAS_RESULTS : 0)
            | (hasOrders ? HAS_ORDERS : 0)
            | (indexes.isEmpty() ? 0 : HAS_INDEXES));
    trail.ifPresent(out::writeLong);
    timeMillis.ifPresent(out::writeLong);
    if (refusal != null) {
      out.writeSized(refusal.code().name().getBytes(UTF_8)).writeInt(refusal.index());
      out.writeLong(refusal.retryAfterMillis()).writeSized(refusal.message().getBytes(UTF_8));
    }
    if (results.length > 0) {
      out.writeSized(results);
    }
    if (!indexes.isEmpty()) {
      out.writeVarint(indexes.size());
      for (Index index : indexes) {
        out.writeSized(index.label().getBytes(UTF_8)).writeSized(index.property().getBytes(UTF_8));
        if (hasOrders) {
          QueryIndexes.writeOrder(index, out);
        }
      }
    }
    out.writeVarint(statements.length / 2);
    for (int number : statements) {
      out.writeVarint(number);
    }
  }

  /** A decided commit with another trail, or with its first. That starts at {@code trailAt}. */
  public static byte[] withTrail(byte[] decided, int trailAt, long trail) {
    int restAt = (decided[trailAt - 1] & HAS_TRAIL) != 0 ? trailAt + Long.BYTES : trailAt;
    Bytes out = new Bytes(decided.length + Long.BYTES).write(decided, 0, trailAt);
    out.data[trailAt - 1] |= (byte) HAS_TRAIL;
    return out.writeLong(trail).write(decided, restAt, decided.length).toArray();
  }

  Decision refusing(Failure failure) {
    return new Decision(trail, timeMillis, failure, results, indexes, statements);
  }

  /** Whether what the queries took for granted is so. */
  boolean holds(long actualTrail, long clockMillis) {
    return trail.orElse(actualTrail) == actualTrail
        && timeMillis.orElse(clockMillis) == clockMillis;
  }

  /** The refusal, as the data of this revision give it. */
  @Nullable Failure refusalAt(long revision) {
    return refusal == null || refusal.code().isTransient()
        ? refusal
        : new Failure(refusal.code(), refusal.message(), refusal.index(), revision, Failure.NONE);
  }

  /** The commit's outcome, given that of its plain changes. */
  Outcome outcomeAfter(Outcome applied) {
    return switch (applied) {
      case Committed done when results.length > 0 ->
          new Committed(done.revision(), done.timeMillis(), OutcomeCodec.decodeResults(results));
      case Failure(var code, var message, var index, var revision, var waitMillis)
          when index != Failure.NONE ->
          new Failure(code, message, sourceOf(index), revision, waitMillis);
      default -> applied;
    };
  }

  /** The index in the request of the change that made this plain one. */
  private int sourceOf(int change) {
    int source = change;
    for (int i = 0; i < statements.length && source >= statements[i]; i += 2) {
      if (source < statements[i] + statements[i + 1]) {
        return statements[i];
      }
      source -= statements[i + 1] - 1;
    }
    return source;
  }
}

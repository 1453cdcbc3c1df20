package dev.abreast.live.push;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.MemoryCharge;
import dev.abreast.protocol.MemberJson;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.view.Diff;
import dev.abreast.view.Result;
import java.util.ArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of one result, whole and as an update, which is made once for all consoles. Any thread
 * may use it: two that race to encode produce the same bytes.
 *
 * <p>Instances know each other only by tokens, so that a console which holds an old one keeps no
 * other alive.
 */
public final class Encodings {
  public static final byte[] UNCHANGED = {};

  /** A member with fewer rows is always edited. A longer one goes whole if that is shorter. */
  private static final int MANY_ROWS = 64;

  private final Result result;
  private final Token token = new Token();
  private final @Nullable Token previousToken;
  private final @Nullable EncodedCache cache;
  private volatile EncodedCache.@Nullable Entry whole;
  private volatile EncodedCache.@Nullable Entry stepFromPrevious;
  private volatile @Nullable Leap lastLeap;

  /** Set once the rows are known to hold a value that no push can carry. */
  private volatile @Nullable Failure refusal;

  private static final class Token {}

  /** The update from a result other than the previous one. */
  private record Leap(Token baseToken, EncodedCache.Entry kept) {}

  /** Those of a view's first result. One that serves only as a base needs no cache. */
  public Encodings(Result result, @Nullable EncodedCache cache) {
    this(result, null, cache);
  }

  private Encodings(Result result, @Nullable Token previousToken, @Nullable EncodedCache cache) {
    this.result = result;
    this.previousToken = previousToken;
    this.cache = cache;
  }

  /** Those of the view's next result. */
  public Encodings next(Result newer) {
    return new Encodings(newer, token, cache);
  }

  /**
   * Does the work of {@link #from} ahead. A value that can't be sent is kept as the refusal of
   * those who ask for the rows, since others may ask only whether there are any.
   */
  public void prepareFrom(@Nullable Encodings base) {
    try {
      var _ = from(base);
    } catch (AbreastException refused) {
      if (refused.code() != ErrorCode.UNSUPPORTED) {
        throw refused;
      }
      refusal = refused.failure();
    }
  }

  /**
   * What a console that holds {@code base}, or nothing, needs. It is empty if the rows are equal.
   */
  public byte[] from(@Nullable Encodings base) {
    Failure refused = refusal;
    if (refused != null) {
      throw new AbreastException(refused);
    }
    if (base == null) {
      byte[] known = jsonOf(whole);
      return known != null ? known : charged(this::whole);
    }
    if (base == this) {
      return UNCHANGED;
    }
    byte[] known = keptUpdate(base);
    return known != null ? known : charged(charge -> update(base, charge));
  }

  /** The job looks again for what is kept, which another may have made while it waited. */
  private byte[] charged(Function<MemoryCharge, byte[]> job) {
    return cache == null ? job.apply(MemoryCharge.NONE) : cache.work.inTurn(result.bytes(), job);
  }

  private byte @Nullable [] keptUpdate(Encodings base) {
    if (base.token == previousToken) {
      return jsonOf(stepFromPrevious);
    }
    Leap leap = lastLeap;
    return leap != null && leap.baseToken == base.token ? leap.kept.json() : null;
  }

  private byte[] update(Encodings base, MemoryCharge charge) {
    byte[] json = keptUpdate(base);
    if (json == null) {
      json = encodeUpdate(base, charge);
      if (base.token == previousToken) {
        stepFromPrevious = keep(json);
      } else {
        lastLeap = new Leap(base.token, keep(json));
      }
    }
    return json;
  }

  /** At most how many rows {@link #from} would have to look at, or 0 if it is known to be few. */
  public long rowsToEncode(@Nullable Encodings base) {
    if (base == null) {
      return jsonOf(whole) == null ? result.rowCount() : 0;
    }
    if (base == this) {
      return 0;
    }
    Leap leap = lastLeap;
    EncodedCache.Entry step = stepFromPrevious;
    // A step that took much work was encoded ahead, though the cache may have dropped it since.
    boolean isQuick =
        base.token == previousToken
            ? step == null || step.json() != null
            : leap != null && leap.baseToken == base.token && leap.kept.json() != null;
    return isQuick ? 0 : (long) result.rowCount() + base.result.rowCount();
  }

  private byte[] whole(MemoryCharge charge) {
    byte[] json = jsonOf(whole);
    if (json == null) {
      json = MemberJson.encode(result.toMemberResult(), charge);
      whole = keep(json);
    }
    return json;
  }

  private byte[] encodeUpdate(Encodings base, MemoryCharge charge) {
    Failure failure = result.failure();
    if (failure != null) {
      return failure.equals(base.result.failure()) ? UNCHANGED : whole(charge);
    }
    if (base.result.failure() != null) {
      return whole(charge);
    }
    Diff diff = result.diffFrom(base.result);
    if (diff.isEmpty()) {
      return UNCHANGED;
    }
    if (diff.added().size() == result.rowCount() && result.rowCount() >= MANY_ROWS) {
      return whole(charge);
    }
    var inserts = new ArrayList<MemberUpdate.Insert>(diff.added().size());
    for (int i = 0; i < diff.added().size(); i++) {
      inserts.add(new MemberUpdate.Insert(diff.addedAt().getInt(i), diff.added().get(i)));
    }
    byte[] edit =
        MemberJson.encode(
            new MemberUpdate.Edit(diff.removed(), inserts, result.rowCount()), charge);
    int edited = diff.removed().size() + inserts.size();
    boolean isLong = Math.max(result.rowCount(), base.result.rowCount()) >= MANY_ROWS;
    return isLong && edited >= result.rowCount() / 2 ? shorter(edit, charge) : edit;
  }

  private byte[] shorter(byte[] edit, MemoryCharge charge) {
    try {
      byte[] all = whole(charge);
      return all.length < edit.length ? all : edit;
    } catch (AbreastException noRoomForWhole) {
      return edit;
    }
  }

  private EncodedCache.Entry keep(byte[] json) {
    return cache == null ? EncodedCache.uncounted(json) : cache.keep(json);
  }

  private static byte @Nullable [] jsonOf(EncodedCache.@Nullable Entry kept) {
    return kept == null ? null : kept.json();
  }
}

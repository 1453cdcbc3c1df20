package dev.abreast.live.cut;

import dev.abreast.live.budget.EncodedCache;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.protocol.MemberJson;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.view.Diff;
import dev.abreast.view.Result;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One result of a view, with its JSON, which is made once for all consoles. Any thread may use it:
 * two that race to encode produce the same bytes.
 *
 * <p>Versions know each other only by tokens, so that a console which holds an old one keeps no
 * other alive.
 */
public final class Version {
  public static final byte[] UNCHANGED = {};

  /** A member with fewer rows is always edited. A longer one goes whole if that is shorter. */
  private static final int MANY_ROWS = 64;

  public final Result result;
  private final Token token = new Token();
  private final @Nullable Token previousToken;

  /** Shared by a run of versions that differ only because time passed. */
  private final Token dataToken;

  private final @Nullable EncodedCache cache;
  private volatile EncodedCache.@Nullable Entry whole;
  private volatile EncodedCache.@Nullable Entry stepFromPrevious;
  private volatile @Nullable Leap lastLeap;

  private static final class Token {}

  /** The update from a version other than the previous one. */
  private record Leap(Token baseToken, EncodedCache.Entry kept) {}

  /** A version that serves only as a base. */
  public Version(Result result) {
    this(result, null);
  }

  public Version(Result result, @Nullable EncodedCache cache) {
    this.result = result;
    this.cache = cache;
    previousToken = null;
    dataToken = token;
  }

  private Version(Result result, Version previous, boolean byTimeAlone) {
    this.result = result;
    cache = previous.cache;
    previousToken = previous.token;
    dataToken = byTimeAlone ? previous.dataToken : token;
  }

  /** The version that holds {@code newResult}: this one, if that is its result. */
  @SuppressWarnings("ReferenceEquality")
  public // A view keeps its result object while the rows stay.
  Version next(Result newResult, boolean byTimeAlone) {
    return newResult == result ? this : new Version(newResult, this, byTimeAlone);
  }

  /** Whether anything but the passing of time lies between the two. */
  public boolean differsInDataFrom(Version other) {
    return dataToken != other.dataToken;
  }

  /**
   * What a console that holds {@code base}, or nothing, needs. It is empty if the rows are equal.
   */
  public byte[] jsonFrom(@Nullable Version base) {
    if (base == null) {
      return whole();
    }
    if (base == this) {
      return UNCHANGED;
    }
    if (base.token == previousToken) {
      byte[] step = jsonOf(stepFromPrevious);
      if (step == null) {
        step = encodeUpdate(base);
        stepFromPrevious = keep(step);
      }
      return step;
    }
    Leap leap = lastLeap;
    byte[] json = leap != null && leap.baseToken == base.token ? leap.kept.json() : null;
    if (json == null) {
      json = encodeUpdate(base);
      lastLeap = new Leap(base.token, keep(json));
    }
    return json;
  }

  /**
   * At most how many rows {@link #jsonFrom} would have to look at, or 0 if it is known to be few.
   */
  public long rowsToEncode(@Nullable Version base) {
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

  private byte[] whole() {
    byte[] json = jsonOf(whole);
    if (json == null) {
      json = MemberJson.encode(result.toMemberResult());
      whole = keep(json);
    }
    return json;
  }

  private byte[] encodeUpdate(Version base) {
    Failure failure = result.failure();
    if (failure != null) {
      return failure.equals(base.result.failure()) ? UNCHANGED : whole();
    }
    if (base.result.failure() != null) {
      return whole();
    }
    Diff diff = result.diffFrom(base.result);
    if (diff.isEmpty()) {
      return UNCHANGED;
    }
    if (diff.added().size() == result.rowCount() && result.rowCount() >= MANY_ROWS) {
      return whole();
    }
    var inserts = new ArrayList<MemberUpdate.Insert>(diff.added().size());
    for (int i = 0; i < diff.added().size(); i++) {
      inserts.add(new MemberUpdate.Insert(diff.addedAt().getInt(i), diff.added().get(i)));
    }
    byte[] edit =
        MemberJson.encode(new MemberUpdate.Edit(diff.removed(), inserts, result.rowCount()));
    int edited = diff.removed().size() + inserts.size();
    boolean isLong = Math.max(result.rowCount(), base.result.rowCount()) >= MANY_ROWS;
    return isLong && edited >= result.rowCount() / 2 ? shorter(edit) : edit;
  }

  private byte[] shorter(byte[] edit) {
    try {
      byte[] all = whole();
      return all.length < edit.length ? all : edit;
    } catch (AbreastException tooLargeWhole) {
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

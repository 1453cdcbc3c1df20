package dev.abreast.live.cut;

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

  public final Result result;
  private final Token token = new Token();
  private final @Nullable Token previousToken;

  /** Shared by a run of versions that differ only because time passed. */
  private final Token dataToken;

  private volatile byte @Nullable [] whole;
  private volatile byte @Nullable [] stepFromPrevious;
  private volatile @Nullable Leap lastLeap;

  private static final class Token {}

  /** The update from a version other than the previous one. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and copying would defeat sharing.
  private record Leap(Token baseToken, byte[] json) {}

  public Version(Result result) {
    this.result = result;
    previousToken = null;
    dataToken = token;
  }

  private Version(Result result, Version previous, boolean byTimeAlone) {
    this.result = result;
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
      byte[] step = stepFromPrevious;
      if (step == null) {
        step = encodeUpdate(base);
        stepFromPrevious = step;
      }
      return step;
    }
    Leap leap = lastLeap;
    if (leap == null || leap.baseToken != base.token) {
      leap = new Leap(base.token, encodeUpdate(base));
      lastLeap = leap;
    }
    return leap.json;
  }

  /** How many rows {@code jsonFrom(null)} has yet to encode. */
  public int rowsToEncode() {
    return whole == null ? result.rowCount() : 0;
  }

  private byte[] whole() {
    byte[] json = whole;
    if (json == null) {
      json = MemberJson.encode(result.toMemberResult());
      whole = json;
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
    var inserts = new ArrayList<MemberUpdate.Insert>(diff.added().size());
    for (int i = 0; i < diff.added().size(); i++) {
      inserts.add(new MemberUpdate.Insert(diff.addedAt().getInt(i), diff.added().get(i)));
    }
    return MemberJson.encode(new MemberUpdate.Edit(diff.removed(), inserts, result.rowCount()));
  }
}

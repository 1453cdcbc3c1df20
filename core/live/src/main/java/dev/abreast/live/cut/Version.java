package dev.abreast.live.cut;

import dev.abreast.live.push.EncodedCache;
import dev.abreast.live.push.Encodings;
import dev.abreast.view.Result;
import org.jspecify.annotations.Nullable;

/** One result of a view, among those that it has had. Any thread may use it. */
public final class Version {
  public final Result result;
  public final Encodings encodings;

  /** Shared by a run of versions that differ only because time passed. */
  private final Token dataToken;

  private static final class Token {}

  /** A version that serves only as a base. */
  public Version(Result result) {
    this(result, null);
  }

  public Version(Result result, @Nullable EncodedCache cache) {
    this(result, new Encodings(result, cache), new Token());
  }

  private Version(Result result, Encodings encodings, Token dataToken) {
    this.result = result;
    this.encodings = encodings;
    this.dataToken = dataToken;
  }

  /** The version that holds {@code newResult}: this one, if that is its result. */
  @SuppressWarnings("ReferenceEquality") // A view keeps its result object while the rows stay.
  public Version next(Result newResult, boolean byTimeAlone) {
    return newResult == result
        ? this
        : new Version(newResult, encodings.next(newResult), byTimeAlone ? dataToken : new Token());
  }

  /** Whether anything but the passing of time lies between the two. */
  public boolean differsInDataFrom(Version other) {
    return dataToken != other.dataToken;
  }

  /** Those of a version, if there is one. */
  public static @Nullable Encodings encodingsOf(@Nullable Version version) {
    return version == null ? null : version.encodings;
  }
}

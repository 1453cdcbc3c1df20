package dev.abreast.view.eval;

/** What one of the {@link Registers} holds. Equal values always have the same tag. */
public final class Tag {
  /** Its bits are 0. */
  public static final byte NULL = 0;

  /** Its bits are 1 or 0. */
  public static final byte BOOLEAN = 1;

  /** An integer or the handle of an edge, which is boxed as a {@code Long}. */
  public static final byte INTEGER = 2;

  /** Its bits are those of {@link Double#doubleToLongBits}. */
  public static final byte FLOAT = 3;

  /** The handle of a vertex or the number of a scope, which is boxed as an {@code Integer}. */
  public static final byte HANDLE = 4;

  /** A string that is a {@link ShortText}. */
  public static final byte TEXT = 5;

  /** Any other value, or an error, as a reference. Its bits are 0. */
  public static final byte OBJECT = 6;

  private Tag() {}
}

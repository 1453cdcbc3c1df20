package dev.abreast.view.watch;

import dev.abreast.view.eval.Frame;
import dev.abreast.view.terms.ViewLimits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells the changes that would alter what one lookup gives from those that would not. It is
 * immutable, and equal sieves give equal verdicts.
 */
public final class Sieve {
  /** The bound of a view that drops nothing. */
  public static final long NO_BOUND = Long.MAX_VALUE;

  /** A test that needs more than this lets the change through. */
  public static final ViewLimits LIMITS = new ViewLimits(0, 1 << 16, 1 << 20);

  /** The most that one verdict takes. */
  public static final long MOST_WORK = Frame.mostWorkAtOnce(LIMITS);

  /** A sieve keeps no more of a region. That is all which one entry may be filed under. */
  private static final int MOST_SPANS = 64;

  private static final int OWN_BYTES = 168;

  /** With its interval, its measure and its place in the flat form. */
  private static final int SPAN_BYTES = 144;

  /** The part that all views of a plan share. Any thread may call it. */
  public interface Test {
    /** Whether asking is likely to pay, for an event with these aspects and this many views. */
    boolean isWorthAsking(long mask, int views);

    /** Whether the views must hear of an event. */
    boolean passes(Event event, Sieve sieve);

    /**
     * The test of a label without which no element passes. Regions go by the values of any label,
     * which a policy may hide, so this much is tested even where the sieve is not asked.
     */
    default @Nullable Load label() {
      return null;
    }
  }

  public final Test test;

  /** The query's arguments that the test reads, and null for the others. */
  public final @Nullable Object[] arguments;

  /** What the test reads of the lookup's input row. */
  public final @Nullable Object[] row;

  /** Elements that rank after this are of no use to the view. */
  public final long bound;

  /** It follows from the other fields. */
  final Region region;

  /** Made when it is first needed. A race costs only a copy. */
  private @Nullable FlatRegion flatRegion;

  private final int hash;

  /** These four belong to {@link Sieves}. */
  int number;

  int holders;
  Sieves.@Nullable Payer payer;
  int holdsOfPayer;

  /** Whether its last verdict was dear. It is only a hint, so races don't matter. */
  boolean isDear;

  public Sieve(
      Test test, @Nullable Object[] arguments, @Nullable Object[] row, long bound, Region region) {
    this.test = test;
    this.arguments = arguments;
    this.row = row;
    this.bound = bound;
    this.region = region.widenedTo(MOST_SPANS);
    int values = 31 * Arrays.hashCode(arguments) + Arrays.hashCode(row);
    this.hash = 31 * (31 * values + Long.hashCode(bound)) + test.hashCode();
  }

  /** Whether an event gets through, for a watch that the index didn't hold in time. */
  public boolean passes(Event event) {
    return !test.isWorthAsking(event.mask(), Integer.MAX_VALUE)
        || (flatRegion().mayHold(event, 0) && test.passes(event, this));
  }

  /** About its memory, apart from the values that its views have too. */
  long bytes() {
    return OWN_BYTES
        + (long) Integer.BYTES * (arguments.length + row.length)
        + (long) SPAN_BYTES * region.spans()
        + Character.BYTES * region.chars();
  }

  FlatRegion flatRegion() {
    FlatRegion known = flatRegion;
    if (known == null) {
      known = FlatRegion.of(region);
      flatRegion = known;
    }
    return known;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sieve that
        && hash == that.hash
        && test.equals(that.test)
        && bound == that.bound
        && Arrays.equals(row, that.row)
        && Arrays.equals(arguments, that.arguments)
        && region.equals(that.region);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}

package dev.abreast.view.watch;

import dev.abreast.graph.Axis;
import org.jspecify.annotations.Nullable;

/**
 * The test of a sieve that holds a write back while a value stays in its <b>block</b>: the ranks
 * that are the same but for so many low bits. Views with equal blocks share one sieve.
 */
public record LeavesBlock(Measure measure, int bits) implements Sieve.Test {
  private static final @Nullable Object[] NOTHING = {};

  public static Sieve sieve(Load load, int bits) {
    var test = new LeavesBlock(new Measure(load, Axis.RANK).shared(), bits);
    return new Sieve(test, NOTHING, NOTHING, Sieve.NO_BOUND, Region.All.EVERYWHERE);
  }

  @Override
  public boolean isWorthAsking(long mask, int views) {
    return true;
  }

  @Override
  public boolean passes(Event event, Sieve sieve) {
    Event.Side before = event.before();
    Event.Side after = event.after();
    return before == null
        || after == null
        || before.measure(measure) >> bits != after.measure(measure) >> bits;
  }
}

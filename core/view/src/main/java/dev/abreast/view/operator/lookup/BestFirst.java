package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Axis;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Sieve;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one row's walk can take the best elements first. That is by the ranking's key
 * if that is a property, or by the property that the key follows on a {@link Slope}.
 */
final class BestFirst {
  final Measure measure;
  final boolean descends;

  private final Screen screen;

  private long lastBound = Sieve.NO_BOUND;
  private long lastLimit = Sieve.NO_BOUND;

  private BestFirst(Measure measure, boolean descends, Screen screen) {
    this.measure = measure;
    this.descends = descends;
    this.screen = screen;
  }

  /** For the frame's row, or null if there is no such order. */
  static @Nullable BestFirst of(Screen screen, Frame frame) {
    Load key = screen.order(frame);
    if (key != null) {
      return new BestFirst(new Measure(key, Axis.RANK), screen.descends(), screen);
    }
    // The span of any bound shows which way the key follows the property.
    return screen.sortKey instanceof Slope
            && screen.region(frame, screen.inOrder(Ranks.ofInteger(0)), 0)
                instanceof Region.Span span
        ? new BestFirst(span.measure(), span.high() == Ranks.NULL, screen)
        : null;
  }

  /**
   * The ranking's bound as one on the measure, or on its complement if that descends. A bound is on
   * the view's own scale even where the measure is the key, so only the screen can translate it.
   */
  long limit(Frame frame, long bound) {
    if (bound != lastBound) {
      lastBound = bound;
      if (screen.region(frame, bound, 0) instanceof Region.Span span) {
        lastLimit = descends ? ~span.low() : span.high();
      }
    }
    return lastLimit;
  }
}

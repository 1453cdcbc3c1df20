package dev.abreast.live.upkeep;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.model.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The views whose shared part was too expensive, each of which may yet be cheap by itself. Most
 * likely they have all run away, so one at a time tries until one has a result, and then a few at a
 * time. If too many fail, the rest end untried, as {@link RunawayParts} says. Coordinator only.
 */
final class Fallback {
  private static final int MOST_SCOUTS = 4;
  private static final int MOST_FAILURES = 3;

  /** So many results allow one more failure. */
  private static final int RESULTS_A_FAILURE = 16;

  private final SequencedSet<SharedView> waiting;
  private final List<SharedView> scouts = new ArrayList<>();
  private final Consumer<SharedView> wake;
  private final UnaryOperator<Failure> giveUp;
  private int results;
  private int failures;

  private Fallback(
      Collection<SharedView> views, Consumer<SharedView> wake, UnaryOperator<Failure> giveUp) {
    waiting = new LinkedHashSet<>(views);
    this.wake = wake;
    this.giveUp = giveUp;
  }

  /**
   * It calls {@code wake} for each view when that may be evaluated.
   *
   * @param giveUp turns the last failure into that of the views which end untried
   */
  static void begin(
      Collection<SharedView> views, Consumer<SharedView> wake, UnaryOperator<Failure> giveUp) {
    var fallback = new Fallback(views, wake, giveUp);
    views.forEach(view -> view.fallback = fallback);
    fallback.sendScouts();
  }

  boolean holdsBack(SharedView view) {
    return !scouts.contains(view);
  }

  /** One of its views has had a result with no part. */
  void noteResult(SharedView view) {
    results++;
    remove(view);
  }

  /** One of them was too expensive with no part, and is about to be dropped. */
  void noteFailure(SharedView failed, Failure failure, BiConsumer<SharedView, Failure> fail) {
    if (Bounds.saysTooLarge(failure.message())) {
      // It came to its end within the limits, so it cost no more than a view with a result.
      return;
    }
    if (++failures >= MOST_FAILURES + results / RESULTS_A_FAILURE && !waiting.isEmpty()) {
      Failure ofUntried = giveUp.apply(failure);
      List<SharedView> untried = List.copyOf(waiting);
      waiting.clear();
      for (SharedView view : untried) {
        if (!view.dropped && !view.equals(failed)) {
          fail.accept(view, ofUntried);
        }
      }
    }
  }

  /** The view needs no turn any more. */
  void remove(SharedView view) {
    view.fallback = null;
    waiting.remove(view);
    scouts.remove(view);
    sendScouts();
  }

  private void sendScouts() {
    while (scouts.size() < (results == 0 ? 1 : MOST_SCOUTS) && !waiting.isEmpty()) {
      SharedView view = waiting.removeFirst();
      if (!view.dropped) {
        scouts.add(view);
        wake.accept(view);
      }
    }
  }
}

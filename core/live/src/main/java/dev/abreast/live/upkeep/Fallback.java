package dev.abreast.live.upkeep;

import dev.abreast.model.Failure;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The views whose shared part was too expensive, each of which may yet be cheap by itself. Most
 * likely they have all run away, so one at a time tries, until one has a result or a few have
 * failed. Coordinator only.
 */
final class Fallback {
  private static final int MOST_FAILURES = 3;

  private final ArrayDeque<SharedView> waiting;
  private final Consumer<SharedView> wake;
  private @Nullable SharedView scout;
  private int failures;

  private Fallback(Collection<SharedView> views, Consumer<SharedView> wake) {
    waiting = new ArrayDeque<>(views);
    this.wake = wake;
  }

  /** It calls {@code wake} for each view when that may be evaluated. */
  static void begin(Collection<SharedView> views, Consumer<SharedView> wake) {
    var fallback = new Fallback(views, wake);
    views.forEach(view -> view.fallback = fallback);
    fallback.sendScout();
  }

  boolean holdsBack(SharedView view) {
    return !view.equals(scout);
  }

  /** One of its views has had a result with no part. */
  void succeed() {
    if (scout != null) {
      waiting.addFirst(scout);
      scout = null;
    }
    for (SharedView view; (view = poll()) != null; ) {
      view.fallback = null;
      wake.accept(view);
    }
  }

  /** One of them was too expensive with no part, and is about to be dropped. */
  void noteFailure(SharedView failed, Failure failure, BiConsumer<SharedView, Failure> fail) {
    if (++failures == MOST_FAILURES) {
      for (SharedView view; (view = poll()) != null; ) {
        if (!view.equals(failed)) {
          fail.accept(view, failure);
        }
      }
    }
  }

  void noteDropped(SharedView view) {
    if (view.equals(scout)) {
      sendScout();
    }
  }

  private void sendScout() {
    scout = poll();
    if (scout != null) {
      wake.accept(scout);
    }
  }

  private @Nullable SharedView poll() {
    while (!waiting.isEmpty() && waiting.getFirst().dropped) {
      waiting.removeFirst();
    }
    return waiting.poll();
  }
}

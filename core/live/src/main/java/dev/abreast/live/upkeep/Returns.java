package dev.abreast.live.upkeep;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The advances that other threads have ended, on their way back to the coordinator. */
final class Returns {
  private final Queue<List<Advance>> chunks = new ConcurrentLinkedQueue<>();
  private final Queue<SharedView> overdue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();
  private final Runnable askForTurn;

  Returns(Runnable askForTurn) {
    this.askForTurn = askForTurn;
  }

  /** Any thread may call it. */
  void add(List<Advance> advances) {
    addQuietly(advances);
    announce();
  }

  void announce() {
    askForTurn.run();
  }

  /** The same, for a caller who knows that {@link #announce} will soon follow. */
  void addQuietly(List<Advance> advances) {
    chunks.add(advances);
    count.incrementAndGet();
  }

  /** Tells that a view will not be back as soon as was hoped. Any thread may call it. */
  void addOverdue(SharedView view) {
    overdue.add(view);
    askForTurn.run();
  }

  @Nullable SharedView nextOverdue() {
    return overdue.poll();
  }

  /** Takes those that have come by now. Busy workers could otherwise keep the caller for ever. */
  void take(Consumer<List<Advance>> taker) {
    for (int left = count.get() == 0 ? 0 : count.getAndSet(0); left > 0; left--) {
      taker.accept(chunks.remove());
    }
  }
}

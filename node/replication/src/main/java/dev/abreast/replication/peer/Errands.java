package dev.abreast.replication.peer;

import java.util.ArrayList;
import java.util.List;

/**
 * Small tasks that a thread puts off to the end of its present piece of work, and then runs itself.
 * Waking another thread takes longer than most of them do, so it pays to do that once, or never.
 */
public final class Errands implements AutoCloseable {
  private static final ThreadLocal<Errands> OF_THREAD = ThreadLocal.withInitial(Errands::new);

  private final List<Runnable> tasks = new ArrayList<>();
  private int depth;

  private Errands() {}

  /** Begins a piece of work, which ends when the result is closed. An inner piece has no end. */
  public static Errands collect() {
    Errands errands = OF_THREAD.get();
    errands.depth++;
    return errands;
  }

  /**
   * Puts a task off, and returns false if this thread is in no piece of work. A task that is put
   * off several times runs once.
   */
  public static boolean putOff(Runnable task) {
    Errands errands = OF_THREAD.get();
    if (errands.depth > 0 && !errands.tasks.contains(task)) {
      errands.tasks.add(task);
    }
    return errands.depth > 0;
  }

  @Override
  public void close() {
    depth--;
    while (depth == 0 && !tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }
}

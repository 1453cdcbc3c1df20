package dev.abreast.graph;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whoever holds this is the graph's one writer. It is fair, so an index build can't hog it. */
final class WriterLock {
  private static final long PATIENCE_MILLIS = 20;

  private final ReentrantLock lock = new ReentrantLock(true);

  <T> T get(Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  /** As {@link #get}, but gives up and returns null if the lock stays taken for a moment. */
  <T> @Nullable T getSoon(Supplier<T> action) throws InterruptedIOException {
    try {
      if (!lock.tryLock(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
        return null;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the graph's writer");
    }
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  void run(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}

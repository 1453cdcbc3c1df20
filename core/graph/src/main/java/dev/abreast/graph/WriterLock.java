package dev.abreast.graph;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Whoever holds this is the graph's one writer. It is fair, so an index build can't hog it. */
final class WriterLock {
  private final ReentrantLock lock = new ReentrantLock(true);

  <T> T get(Supplier<T> action) {
    lock.lock();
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

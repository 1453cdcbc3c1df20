package dev.abreast.view.watch;

import java.util.concurrent.atomic.AtomicLong;

/** The memory of all filings of an index, which no client is charged. Any thread may call it. */
final class FilingRoom {
  private final long limitBytes;
  private final AtomicLong bytes = new AtomicLong();

  FilingRoom(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long bytes() {
    return bytes.get();
  }

  void add(long more) {
    bytes.addAndGet(more);
  }

  /** If so, a new entry gets only one box. */
  boolean isFull() {
    return bytes.get() >= limitBytes;
  }
}

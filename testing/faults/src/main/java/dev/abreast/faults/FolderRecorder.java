package dev.abreast.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.kit.history.Event;
import dev.abreast.kit.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Puts the events of all threads in one order, and writes them out twice a second. It also notes
 * each pause of this process: a span with no event, and no tick of a thread that only ticks.
 */
final class FolderRecorder implements Recorder {
  private static final long TICK_MILLIS = 20;

  /** A tick that is late by less is ordinary, and the checks' allowances cover it. */
  private static final long LEAST_PAUSE_MILLIS = 100;

  private final Path folder;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final CountDownLatch finishing = new CountDownLatch(1);
  private final FutureTask<Integer> writer = new FutureTask<>(this::writeAll);
  private List<Event> unwritten = new ArrayList<>();
  private long lastRanMillis;

  /** Starts a record in a new folder. */
  FolderRecorder(Path folder, LongSupplier nanoClock) throws IOException {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    this.folder = Files.createDirectory(folder);
    Thread.ofPlatform().name("recorder").daemon().start(writer);
    Thread.ofPlatform().name("recorder-ticks").daemon().start(this::tick);
  }

  long millis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos);
  }

  /**
   * Reads the clock before anything that can wait, or a stall of this process would be blamed on a
   * node. So an event's time may be earlier than that of the one before it.
   */
  @Override
  public void add(Event.Kind kind, int client, byte[] body) {
    long millis = millis();
    synchronized (this) {
      onRunning(millis);
      unwritten.add(new Event(kind, client, millis, body));
    }
  }

  private void tick() {
    while (isGrowing()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
      onRunning(millis());
    }
  }

  /** Whichever thread runs first after a pause notes it, so the note precedes what was delayed. */
  private synchronized void onRunning(long millis) {
    long overdueMillis = millis - lastRanMillis - TICK_MILLIS;
    if (overdueMillis >= LEAST_PAUSE_MILLIS) {
      byte[] length = Long.toString(overdueMillis).getBytes(UTF_8);
      unwritten.add(new Event(Event.Kind.PAUSED, Event.NOBODY, millis, length));
    }
    lastRanMillis = Math.max(lastRanMillis, millis);
  }

  /** Whether more may still be written. */
  boolean isGrowing() {
    return !writer.isDone();
  }

  /** Writes what is left, and throws if any write has failed. */
  void finish() throws Exception {
    finishing.countDown();
    writer.get();
  }

  private int writeAll() throws IOException, InterruptedException {
    int segments = 0;
    for (boolean last = false; !last; ) {
      last = finishing.await(500, TimeUnit.MILLISECONDS);
      Segments.write(folder, segments++, take());
    }
    return segments;
  }

  private synchronized List<Event> take() {
    List<Event> taken = unwritten;
    unwritten = new ArrayList<>(taken.size());
    return taken;
  }
}

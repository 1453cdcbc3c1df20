package dev.abreast.faults;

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

/** Puts the events of all threads in one order, and writes them out twice a second. */
final class FolderRecorder implements Recorder {
  private final Path folder;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch finishing = new CountDownLatch(1);
  private final FutureTask<Integer> writer = new FutureTask<>(this::writeAll);
  private List<Event> unwritten = new ArrayList<>();

  /** Starts a record in a new folder. */
  FolderRecorder(Path folder) throws IOException {
    this.folder = Files.createDirectory(folder);
    Thread.ofPlatform().name("recorder").daemon().start(writer);
  }

  long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /**
   * Reads the clock before anything that can wait, or a stall of this process would be blamed on a
   * node. So an event's time may be earlier than that of the one before it.
   */
  @Override
  public void add(Event.Kind kind, int client, byte[] body) {
    long millis = millis();
    synchronized (this) {
      unwritten.add(new Event(kind, client, millis, body));
    }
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

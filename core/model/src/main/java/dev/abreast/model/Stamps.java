package dev.abreast.model;

import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;

/** Notes when a commit passes each stage, in a mapped file in the folder -Dstamps. */
public final class Stamps {
  private static final LongBuffer OUT = open();
  private static final AtomicInteger NEXT = new AtomicInteger();

  private Stamps() {}

  private static LongBuffer open() {
    String folder = System.getProperty("stamps");
    if (folder == null) {
      return LongBuffer.allocate(0);
    }
    try (FileChannel file = FileChannel.open(Path.of(folder, "" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, 48 << 20).load().order(ByteOrder.nativeOrder()).asLongBuffer();
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  public static void at(int stage, long key) {
    at(stage, key, System.nanoTime());
  }

  public static void at(int stage, Outcome outcome, long nanos) {
    if (outcome instanceof Committed done && done.revision() % 7 == 0) {
      at(stage, done.revision(), nanos);
    }
  }

  public static void at(int stage, long key, long nanos) {
    int at = NEXT.getAndAdd(2);
    if (at >= 0 && at < OUT.limit()) {
      OUT.put(at, key << 8 | stage).put(at + 1, nanos);
    }
  }
}

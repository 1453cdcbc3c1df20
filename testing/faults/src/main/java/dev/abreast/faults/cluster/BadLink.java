package dev.abreast.faults.cluster;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** How long a link that is slow, or loses packets, holds up TCP's bytes. Any thread may ask. */
interface BadLink {
  /** The wait of these bytes, and so of all that follow them on their connection. */
  Duration delay(int bytes);

  /** All connections queue for one capacity. */
  static BadLink slow(int megabitsPerSecond) {
    return new BadLink() {
      private long freeNanos = System.nanoTime();

      @Override
      public synchronized Duration delay(int bytes) {
        long now = System.nanoTime();
        long queued = Math.max(0, freeNanos - now) + bytes * 8_000L / megabitsPerSecond;
        freeNanos = now + queued;
        return Duration.ofNanos(queued);
      }
    };
  }

  /** A lost write is sent again after Linux's least timeout, which doubles with each loss. */
  static BadLink lossy(int percent) {
    return _ -> {
      long millis = 0;
      for (int loss = 0; loss < 5 && ThreadLocalRandom.current().nextInt(100) < percent; loss++) {
        millis += 200L << loss;
      }
      return Duration.ofMillis(millis);
    };
  }
}

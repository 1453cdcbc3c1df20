package dev.abreast.bench.net;

import dev.abreast.bench.measure.Clock;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the links of one process know of each node. Any thread may call it. */
final class Nodes {
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int DRAWS = 16;

  private final AtomicLongArray shunnedUntil;
  private final AtomicLongArray lastProgress;

  Nodes(int count) {
    shunnedUntil = new AtomicLongArray(count);
    lastProgress = new AtomicLongArray(count);
  }

  int count() {
    return shunnedUntil.length();
  }

  /** Where to go after {@code failed}: any node that has not failed lately, if there is one. */
  int after(int failed) {
    shunnedUntil.set(failed, Clock.nanos() + SHUN_NANOS);
    return besides(failed);
  }

  /** Any other node that has not failed lately, if there is one. */
  int besides(int other) {
    long now = Clock.nanos();
    int node = other;
    for (int draw = 0; draw < DRAWS && (node == other || shunnedUntil.get(node) > now); draw++) {
      node = ThreadLocalRandom.current().nextInt(count());
    }
    return node;
  }

  void onProgress(int node, long nanos) {
    lastProgress.lazySet(node, nanos);
  }

  /** When the node last sent a push or an acknowledgement, or 0. */
  long lastProgressNanos(int node) {
    return lastProgress.get(node);
  }
}

package dev.abreast.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.replication.feed.SimNetwork;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;

/** The first breach of each promise in a run, and a digest of all that happened in it. */
final class Verdict {
  private static final boolean TRACING = Boolean.getBoolean("trace");

  private final SimNetwork network;
  private final Map<Promise, String> breaches = new LinkedHashMap<>();
  private final CRC32 digest = new CRC32();

  Verdict(SimNetwork network) {
    this.network = network;
  }

  /** Returns whether the promise holds. It never throws, since a future would swallow that. */
  boolean check(Promise promise, boolean holds, Supplier<String> evidence) {
    if (!holds) {
      breaches.computeIfAbsent(promise, _ -> trace("BROKEN " + promise + ": " + evidence.get()));
    }
    return holds;
  }

  /** Notes an event, and returns its line. */
  String trace(String event) {
    String line = network.now() / 1000 + " us " + event;
    digest.update(line.getBytes(UTF_8));
    if (TRACING) {
      System.out.println(line);
    }
    return line;
  }

  long digest() {
    return digest.getValue();
  }

  /** The evidence for each broken promise, earliest first. */
  Map<Promise, String> breaches() {
    return breaches;
  }
}

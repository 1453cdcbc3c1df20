package dev.abreast.faults.check;

import dev.abreast.faults.history.Event;
import java.io.PrintStream;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each promise was checked and broken. The first few breaches are printed at once. */
public final class Verdict {
  private static final int SHOWN_PER_PROMISE = 5;
  private static final int SHOWN_CHARS = 700;

  private static final class Count {
    long value;
  }

  private final PrintStream out;
  private final Map<Promise, Count> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, Count> breaches = new EnumMap<>(Promise.class);

  Verdict(PrintStream out) {
    this.out = out;
  }

  /** Counts one check of {@code promise} on {@code seen}, and returns whether it holds. */
  boolean check(Promise promise, boolean holds, Seen seen, Supplier<String> evidence) {
    checks.computeIfAbsent(promise, _ -> new Count()).value++;
    if (!holds && breaches.computeIfAbsent(promise, _ -> new Count()).value++ < SHOWN_PER_PROMISE) {
      Event event = seen.event();
      String who =
          event.client() == Event.NOBODY ? "" : " client " + event.client() + " on " + seen.node();
      out.printf(
          "BROKEN %s at %.3f s%s: %s%n  %s%n",
          promise, event.millis() / 1000.0, who, cut(evidence.get()), cut(event.text()));
    }
    return holds;
  }

  private static String cut(String text) {
    return text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text;
  }

  public Set<Promise> broken() {
    return Collections.unmodifiableSet(breaches.keySet());
  }

  public long checks(Promise promise) {
    return checks.getOrDefault(promise, new Count()).value;
  }

  void print() {
    out.printf("%-28s %12s %9s%n", "promise", "checks", "broken");
    for (Promise promise : Promise.values()) {
      long broken = breaches.getOrDefault(promise, new Count()).value;
      String count = checks(promise) == 0 ? "-" : "%,d".formatted(checks(promise));
      out.printf("%-28s %12s %,9d%n", promise, count, broken);
    }
  }
}

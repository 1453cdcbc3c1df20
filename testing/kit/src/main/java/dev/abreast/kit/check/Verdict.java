package dev.abreast.kit.check;

import java.io.PrintStream;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** How often each promise was checked and broken. The first few breaches are reported at once. */
public final class Verdict {
  private static final int SHOWN_PER_PROMISE = 5;
  private static final int SHOWN_CHARS = 2000;

  private static final class Tally {
    long checks;
    long breaches;
  }

  private final Consumer<String> report;
  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
  private final Map<Promise, String> firstBreaches = new LinkedHashMap<>();

  public Verdict(Consumer<String> report) {
    this.report = report;
  }

  /**
   * Counts one check, and returns whether it holds. It never throws, as a future would hide that.
   */
  public boolean check(Promise promise, boolean holds, Supplier<String> evidence) {
    return check(promise, holds, Seen.UNRECORDED, evidence);
  }

  boolean check(Promise promise, boolean holds, Seen seen, Supplier<String> evidence) {
    Tally tally = tally(promise);
    tally.checks++;
    if (!holds && tally.breaches++ < SHOWN_PER_PROMISE) {
      String breach = "BROKEN " + promise + ": " + cut(evidence.get()) + cut(seen.describe());
      firstBreaches.putIfAbsent(promise, breach);
      report.accept(breach);
    }
    return holds;
  }

  /** The first breach of each broken promise, earliest first. */
  public Map<Promise, String> breaches() {
    return Collections.unmodifiableMap(firstBreaches);
  }

  public long checks(Promise promise) {
    return tally(promise).checks;
  }

  void print(PrintStream out) {
    out.printf("%-28s %12s %9s%n", "promise", "checks", "broken");
    for (Promise promise : Promise.values()) {
      String count = checks(promise) == 0 ? "-" : "%,d".formatted(checks(promise));
      out.printf("%-28s %12s %,9d%n", promise, count, tally(promise).breaches);
    }
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }

  private static String cut(String text) {
    return text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text;
  }
}

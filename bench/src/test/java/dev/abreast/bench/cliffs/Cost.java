package dev.abreast.bench.cliffs;

import java.util.List;

/**
 * What one replay cost the engine. Times are the thread's CPU time.
 *
 * @param member the one member that the consoles had, or {@link #WHOLE}
 * @param commits how many were replayed, which is fewer than asked if time ran out
 * @param changedResults members of groups that a push changed
 * @param rows in all consoles together, at the end
 * @param bytes what the engine counts as its memory, at the end
 * @param compared members that were compared with a fresh read
 * @param faults those of them that differed
 */
record Cost(
    String workload,
    String member,
    int consoles,
    long firstNanos,
    boolean gaveUp,
    long commits,
    long applyNanos,
    long upkeepNanos,
    long advances,
    long changedGroups,
    long changedResults,
    long rows,
    long bytes,
    long compared,
    List<String> refusals,
    List<String> faults) {
  static final String WHOLE = "(all)";

  static final String HEADING =
      "%-10s %-20s %8s %8s %8s %9s %9s %9s %8s %9s %8s %8s"
          .formatted(
              "workload",
              "member",
              "consoles",
              "commits",
              "groups/c",
              "advance/c",
              "adv/chg",
              "upkeep/c",
              "apply/c",
              "bytes/row",
              "MiB",
              "first");

  boolean isWhole() {
    return member.equals(WHOLE);
  }

  double groupsPerCommit() {
    return perCommit(changedGroups);
  }

  double advancesPerCommit() {
    return perCommit(advances);
  }

  /** A result that never changed counts as one change. */
  double advancesPerChange() {
    return (double) advances / Math.max(1, changedResults);
  }

  double upkeepMicros() {
    return perCommit(upkeepNanos) / 1e3;
  }

  /** An empty result counts as one row. */
  double bytesPerRow() {
    return (double) bytes / Math.max(1, Math.max(consoles, rows));
  }

  private double perCommit(long total) {
    return (double) total / Math.max(1, commits);
  }

  @Override
  public String toString() {
    return "%-10s %-20s %8d %8d %8.2f %9.2f %9.1f %7.1fus %6.1fus %9.0f %8.1f %7.2fs%s%s%s"
        .formatted(
            workload,
            member,
            consoles,
            commits,
            groupsPerCommit(),
            advancesPerCommit(),
            advancesPerChange(),
            upkeepMicros(),
            perCommit(applyNanos) / 1e3,
            bytesPerRow(),
            bytes / 1048576.0,
            firstNanos / 1e9,
            gaveUp ? "  OUT OF TIME" : "",
            remark("REFUSED", refusals),
            remark("WRONG", faults));
  }

  private static String remark(String word, List<String> cases) {
    return cases.isEmpty() ? "" : "  %d %s: %s".formatted(cases.size(), word, cases.getFirst());
  }
}

package dev.abreast.graph.decide;

import dev.abreast.graph.Turn;
import java.util.ArrayList;
import java.util.List;

/** The next log entry, as a {@link Sequencer} has planned it. It must hear how the entry fares. */
public final class PlannedEntry {
  final Plan plan;
  final List<Attempt> attempts;

  private final Turn turn;
  private final long timeMillis;

  PlannedEntry(Plan plan, Turn turn, long timeMillis, List<Attempt> attempts) {
    this.plan = plan;
    this.turn = turn;
    this.timeMillis = timeMillis;
    this.attempts = attempts;
  }

  public Turn turn() {
    return turn;
  }

  /** The time that its stamp must have. */
  public long timeMillis() {
    return timeMillis;
  }

  /** Its commits, as the log is to hold them. */
  public List<byte[]> commits() {
    List<byte[]> commits = new ArrayList<>(attempts.size());
    attempts.forEach(attempt -> commits.add(attempt.logged));
    return commits;
  }

  /** The same, as they were submitted. */
  public List<byte[]> sent() {
    return attempts.stream().map(attempt -> attempt.sent).toList();
  }

  /** Whether its commits, if any, were all submitted together. */
  public boolean isOfOneSubmission() {
    return attempts.isEmpty()
        || attempts.getFirst().submission.equals(attempts.getLast().submission);
  }
}

package dev.abreast.view;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;

/** Makes views of queries, with one plan for each shape. Any thread may call it. */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the operators.
public final class Planner {
  private final ViewLimits limits;

  public Planner(ViewLimits limits) {
    this.limits = limits;
  }

  /**
   * Names the view that serves a member.
   *
   * @throws AbreastException {@code bad_query}, {@code unsupported} or {@code too_large}
   */
  public ViewKey key(Member member) {
    throw unbuilt();
  }

  /** A view to be kept up to date. The snapshot gives statistics, and isn't kept. */
  public View watch(ViewKey key, Snapshot statistics, Watches watches) {
    throw unbuilt();
  }

  /** A view to be advanced once. It watches nothing, keeps no state, and needs no parts. */
  public View read(ViewKey key, Snapshot statistics) {
    throw unbuilt();
  }

  /** The plan for people to read: its steps, what each watches, and what is shared. */
  public String explain(ViewKey key, Snapshot statistics) {
    throw unbuilt();
  }

  private AbreastException unbuilt() {
    return new AbreastException(ErrorCode.UNSUPPORTED, "no operators yet for " + limits);
  }
}

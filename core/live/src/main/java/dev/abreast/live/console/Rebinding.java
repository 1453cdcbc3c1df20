package dev.abreast.live.console;

import dev.abreast.live.read.Call;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;

/**
 * Plans a group again, because a definition or a claim that it uses has changed. If a member no
 * longer resolves, it shows that error, or the group ends. Its lane's thread owns it.
 */
final class Rebinding {
  private final Subscription group;
  private final Call call;
  private boolean cancelled;

  Rebinding(Subscription group) {
    this.group = group;
    call =
        new Call(failure -> onLane(() -> group.fail(Refusals.unlessCompacted(failure))), () -> {});
    call.takesMemberErrors = group.console.takesMemberErrors;
  }

  void start(Roster old, Lane lane) {
    lane.services.reads.plan(
        old.asked(),
        group.console.caller(),
        group.console.account,
        call,
        next -> {
          String fingerprint = next.fingerprint(lane.services.context.cluster.clusterId());
          onLane(() -> group.rebound(next, fingerprint));
        });
  }

  void cancel() {
    cancelled = true;
    var _ = call.end();
  }

  private void onLane(Runnable step) {
    group.onLane(() -> {
      if (!cancelled) {
        step.run();
      }
    });
  }
}

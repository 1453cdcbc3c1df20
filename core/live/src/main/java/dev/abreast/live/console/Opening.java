package dev.abreast.live.console;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.budget.Account;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Version;
import dev.abreast.live.read.Call;
import dev.abreast.live.read.Evaluation;
import dev.abreast.live.read.Reads;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.view.Result;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@code subscribe} as far as its cursor: checks the members, waits until the node is fresh
 * enough and, on a resume, works out what the console holds by reading at its revision.
 */
final class Opening {
  /** A resume that has waited this long gets a snapshot, at half the work, as does a crowd's. */
  private static final long LATE_MILLIS = 1000;

  /** While a crowd keeps asking, a leader's last answer is seldom older than this. */
  private static final long PROMPT_MILLIS = 50;

  private final Context context;
  private final Reads reads;
  private final Crowds crowds;
  private final Recalls recalls;
  private final Request.Subscribe request;
  private final Caller caller;
  private final Account client;
  private final Set<String> rowless;
  private final Call call;
  private final Consumer<Roster> headStart;
  private final Consumer<Cursor> opened;
  private final long startMillis;

  /**
   * Makes an opening that calls {@code opened} on any thread, unless the call ends first.
   *
   * @param headStart may be called before that, with members that are worth evaluating already
   */
  Opening(
      Services services,
      Request.Subscribe request,
      Caller caller,
      Account client,
      Set<String> rowless,
      Call call,
      Consumer<Roster> headStart,
      Consumer<Cursor> opened) {
    context = services.context;
    reads = services.reads;
    crowds = services.crowds;
    recalls = services.recalls;
    this.request = request;
    this.caller = caller;
    this.client = client;
    this.rowless = rowless;
    this.call = call;
    this.headStart = headStart;
    this.opened = opened;
    startMillis = context.nowMillis();
  }

  void start() {
    reads.planPromptly(request.members(), List.of(), caller, client, call, this::awaitFresh);
  }

  private void awaitFresh(Roster roster) {
    String fingerprint = roster.fingerprint(context.cluster.clusterId());
    // A crowd that resumes has lost a node. If that was the leader, the wait is for an election.
    if (request.after() != Protocol.NONE
        && crowds.isOneArriving()
        && context.cluster.lagMillis() > PROMPT_MILLIS) {
      headStart.accept(roster);
    }
    Runnable fresh = () -> resumeOrStart(roster, fingerprint);
    long waitMillis = request.waitMillis();
    var named = new Freshness.AtLeast(Math.max(request.min(), request.after()));
    Runnable reached =
        request.min() == Protocol.NONE
            ? () -> reads.awaitFresh(new Freshness.Latest(), waitMillis, roster, call, fresh)
            : fresh;
    reads.awaitFresh(named, waitMillis, roster, call, reached);
  }

  private void resumeOrStart(Roster roster, String fingerprint) {
    boolean resumes =
        request.after() != Protocol.NONE
            && fingerprint.equals(request.fingerprint())
            && isOfThisHistory();
    Consumer<@Nullable Version @Nullable []> finish =
        recalled ->
            opened.accept(
                new Cursor(
                    request.id(),
                    roster,
                    fingerprint,
                    request.after(),
                    resumes,
                    recalled,
                    rowless));
    // A delta would tell a console about any past revision that it chose to name.
    boolean mayRecall = resumes && !caller.isConfined();
    if (mayRecall && !crowds.isOneArriving()) {
      context.slowLane.execute(() -> recall(roster, finish));
    } else {
      finish.accept(null);
    }
  }

  /** A node that differed may have given the console another revision of that number. */
  private boolean isOfThisHistory() {
    try {
      return request.mark() == Protocol.NONE
          || context.graph.pin(request.after()).mark() == request.mark();
    } catch (AbreastException _) {
      return false;
    }
  }

  /** Whatever stops this, such as a revision that has left history, means a snapshot. */
  private void recall(Roster roster, Consumer<@Nullable Version @Nullable []> finish) {
    if (context.nowMillis() - startMillis > LATE_MILLIS || !recalls.spend(0)) {
      finish.accept(null);
      return;
    }
    var attempt = new Call(_ -> finish.accept(null), () -> {});
    attempt.step(() -> {
      Snapshot held = context.graph.pin(request.after());
      Consumer<@Nullable Result[]> done = results -> finish.accept(versionsOf(results));
      new Evaluation(context, client, roster, held, recalls::spend, attempt, done).start();
    });
  }

  private static @Nullable Version[] versionsOf(@Nullable Result[] results) {
    @Nullable Version[] versions = new Version[results.length];
    for (int slot = 0; slot < results.length; slot++) {
      Result result = results[slot];
      versions[slot] = result == null ? null : new Version(result);
    }
    return versions;
  }
}

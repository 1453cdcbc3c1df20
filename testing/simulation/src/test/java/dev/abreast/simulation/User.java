package dev.abreast.simulation;

import dev.abreast.client.Client;
import dev.abreast.client.ClientBuilder;
import dev.abreast.client.GroupState;
import dev.abreast.kit.check.CommitChecker;
import dev.abreast.kit.check.GroupChecker;
import dev.abreast.kit.check.Promise;
import dev.abreast.kit.check.Seen;
import dev.abreast.kit.history.Tap;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** One real client. The checker sees its socket, and this checks what the library makes of that. */
final class User {
  /** Longer than the client waits between attempts. */
  private static final long TURNED_AWAY_MILLIS = 10_000;

  final int number;
  final String name;
  final ClientMachine machine;
  final Client client;
  final List<Watched> groups = new ArrayList<>();
  private final Cluster cluster;
  private final List<String> unanswered = new ArrayList<>();
  private long lastSeq;
  private int groupsOpened;
  private long overloadedMillis = -TURNED_AWAY_MILLIS;

  User(
      Cluster cluster,
      int number,
      List<SimulatedNode> known,
      UnaryOperator<ClientBuilder> settings) {
    this.cluster = cluster;
    this.number = number;
    name = "u" + number;
    machine = new ClientMachine(cluster, this);
    client =
        settings
            .apply(Client.builder(known.stream().map(SimulatedNode::url).toList()))
            .timeout(Duration.ofSeconds(2L << machine.random().nextInt(4)))
            .environment(new Tap(machine, cluster, number))
            .connect();
  }

  /** The commit under a new retry key. */
  Commit keyed(Commit commit) {
    return commit.withRetryKey(new RetryKey(name, ++lastSeq));
  }

  /**
   * Sends a keyed commit.
   *
   * @param again whether a client has sent it before, so that a refusal now rules nothing out
   */
  CompletableFuture<Committed> commit(Commit commit, boolean again) {
    CommitChecker commits = cluster.checker.commits;
    return expect(
        "a commit",
        client.commit(commit),
        committed -> commits.onReturned(commit.retryKey(), committed),
        failure -> {
          if (!failure.code().isTransient()) {
            commits.onReturned(commit.retryKey(), failure);
          } else if (!again && failure.code() != ErrorCode.UNKNOWN_OUTCOME) {
            commits.onRuledOut(commit.retryKey());
          }
          return true;
        });
  }

  CompletableFuture<GroupState> read(Map<String, Member> members, Freshness freshness) {
    long acknowledged = cluster.checker.acknowledgedRevision();
    return expect(
        "a read",
        client.query(members, freshness),
        it ->
            cluster.replay.checkRead(
                freshness,
                acknowledged,
                new GroupChecker.State(it.revision(), it.timeMillis(), "", members, it.members()),
                Seen.UNRECORDED),
        failure -> failure.code() == ErrorCode.COMPACTED && freshness instanceof Freshness.Exactly);
  }

  Watched watch(List<Member> members) {
    groups.add(new Watched(cluster, this, name + "g" + groupsOpened++, members));
    return groups.getLast();
  }

  /**
   * Follows a request to its answer.
   *
   * @param fits whether a failure that no other sound request may get is right for this one
   */
  <T> CompletableFuture<T> expect(
      String what, CompletableFuture<T> answer, Consumer<T> check, Predicate<Failure> fits) {
    String request = what + " of " + name + " at " + cluster.nowMillis() + " ms";
    unanswered.add(request);
    CompletableFuture<Void> checked =
        answer.handle((value, problem) -> {
          unanswered.remove(request);
          if (problem == null) {
            check.accept(value);
          } else {
            Failure failure = AbreastException.find(problem).orElseThrow();
            cluster.verdict.check(
                Promise.ANSWERS_FIT_REQUESTS,
                fits.test(failure) || cluster.excuses(failure),
                () -> what + " of " + name + " got " + failure);
          }
          return null;
        });
    var _ =
        checked.exceptionally(problem -> {
          cluster.verdict.check(
              Promise.ANSWERS_FIT_REQUESTS,
              false,
              () -> what + " of " + name + " threw " + problem);
          return null;
        });
    return answer;
  }

  /** Whether nodes that are too small, and stay so, keep refusing it. */
  boolean isTurnedAway() {
    return cluster.settings.isTight()
        && cluster.nowMillis() - overloadedMillis < TURNED_AWAY_MILLIS;
  }

  List<String> unanswered() {
    return unanswered;
  }

  /** The library has acted on a message that its node wrote at this time. */
  void afterMessage(Response response, long writtenMillis) {
    if (response instanceof Response.Refused refused
        && refused.failure().code() == ErrorCode.OVERLOADED) {
      overloadedMillis = cluster.nowMillis();
    }
    groups.forEach(each -> each.check(writtenMillis));
  }
}

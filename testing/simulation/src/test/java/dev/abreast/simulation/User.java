package dev.abreast.simulation;

import dev.abreast.client.Client;
import dev.abreast.client.GroupState;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One real client. Whatever is asked through it has its answer checked. */
final class User implements ClientMachine.Observer {
  /** Longer than the client waits between attempts. */
  private static final long TURNED_AWAY_MILLIS = 10_000;

  final String name;
  final ClientMachine machine;
  final Client client;
  final List<Watched> groups = new ArrayList<>();
  private final Cluster cluster;
  private final Map<Long, Watched> groupsById = new HashMap<>();
  private final List<String> unanswered = new ArrayList<>();
  private long lastSeq;
  private int groupsOpened;
  private long overloadedMillis = -TURNED_AWAY_MILLIS;

  User(Cluster cluster, String name, List<Node> known) {
    this.cluster = cluster;
    this.name = name;
    machine = new ClientMachine(cluster, name, this);
    client =
        Client.builder(known.stream().map(Node::url).toList())
            .followHints(known.size() > 1)
            .timeout(Duration.ofSeconds(2L << machine.random().nextInt(4)))
            .environment(machine)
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
    History history = cluster.history;
    return expect(
        "a commit",
        client.commit(commit),
        committed -> {
          history.checkOutcome(commit, committed);
          history.onAcknowledged(committed.revision());
        },
        failure -> {
          if (!failure.code().isTransient()) {
            history.checkOutcome(commit, failure);
          } else if (!again && failure.code() != ErrorCode.UNKNOWN_OUTCOME) {
            history.onRefused(commit.retryKey());
          }
          return true;
        });
  }

  CompletableFuture<GroupState> read(Map<String, Member> members, Freshness freshness) {
    long acknowledged = cluster.history.acknowledged();
    return expect(
        "a read",
        client.query(members, freshness),
        state -> {
          boolean fresh =
              switch (freshness) {
                case Freshness.Latest _ -> state.revision() >= acknowledged;
                case Freshness.AtLeast(long min) -> state.revision() >= min;
                case Freshness.Exactly(long at) -> state.revision() == at;
              };
          cluster.verdict.check(
              Promise.READS_FRESH,
              fresh,
              () ->
                  "%s read %d for %s, after %d"
                      .formatted(name, state.revision(), freshness, acknowledged));
          cluster.history.checkExact(Promise.READS_EXACT, name, members, state);
        },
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
                cluster.excuses(failure) || fits.test(failure),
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

  @Override
  public void onSent(Request request) {
    if (request instanceof Request.Subscribe subscribe) {
      groups.stream()
          .filter(group -> group.isAskedFor(subscribe))
          .forEach(group -> groupsById.put(subscribe.id(), group));
    }
  }

  @Override
  public void onReceived(Response response, long writtenMillis, Runnable deliver) {
    Watched group = groupsById.get(response.id());
    if (response instanceof Response.Push push && groups.contains(group)) {
      group.onPush(push, deliver);
    } else {
      deliver.run();
    }
    if (response instanceof Response.Refused refused
        && refused.failure().code() == ErrorCode.OVERLOADED) {
      overloadedMillis = cluster.nowMillis();
    }
    groups.forEach(each -> each.checkLiveAt(writtenMillis));
  }
}

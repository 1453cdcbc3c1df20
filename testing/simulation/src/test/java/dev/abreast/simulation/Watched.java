package dev.abreast.simulation;

import dev.abreast.client.Group;
import dev.abreast.client.GroupState;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One group of a real client, and the checks on its pushes. Its members' names start with its own.
 */
final class Watched {
  /** The promise is a second. A node measures its lag four times a second. */
  private static final long OLD_MILLIS = 1300;

  /** How long a node may take to say that a group is old. */
  private static final long NOTICE_MILLIS = 1200;

  /** Time alone moves a row within a second, by a commit that may wait as long. */
  private static final long THRESHOLD_MILLIS = 2500;

  private static final long NEVER = Long.MAX_VALUE;

  final String name;
  private final Cluster cluster;
  private final User user;
  private final long floor;
  private final Group group;
  private Map<String, Member> members = new LinkedHashMap<>();
  private GroupState shown;
  private long oldSinceMillis = NEVER;
  private long heardMillis;
  private int modifiesOpen;

  /** How many pushes replaced everything. */
  int snapshots;

  Watched(Cluster cluster, User user, String name, List<Member> queries) {
    this.cluster = cluster;
    this.user = user;
    this.name = name;
    floor = cluster.history.acknowledged();
    queries.forEach(query -> members.put(panel(members.size()), query));
    group = user.client.watch(members, state -> shown = state);
    var _ =
        group
            .ended()
            .exceptionally(problem -> {
              user.groups.remove(this);
              boolean fits = cluster.excuses(AbreastException.find(problem).orElseThrow());
              cluster.verdict.check(
                  Promise.ANSWERS_FIT_REQUESTS, fits, () -> name + " ended: " + problem);
              return null;
            });
  }

  /** The name of a member. */
  String panel(int number) {
    return name + "p" + number;
  }

  /** What the listener was last given, or null. */
  GroupState shown() {
    return shown;
  }

  boolean isLiveAt(long revision) {
    return shown != null && shown.isLive() && shown.revision() >= revision;
  }

  /** The members that a modify could drop now. */
  List<String> droppable() {
    return modifiesOpen > 0 ? List.of() : List.copyOf(members.keySet());
  }

  boolean isAskedFor(Request.Subscribe subscribe) {
    return subscribe.members().keySet().equals(members.keySet());
  }

  void sync(long min) {
    var _ =
        user.expect(
            "a sync",
            group.sync(min),
            state ->
                cluster.verdict.check(
                    Promise.READS_FRESH,
                    state.revision() >= min,
                    () -> name + " synced to " + state.revision() + " for " + min),
            _ -> false);
  }

  void modify(Map<String, Member> set, List<String> drop) {
    modifiesOpen++;
    var _ =
        user.expect(
            "a modify",
            group.modify(set, drop).whenComplete((_, _) -> modifiesOpen--),
            _ -> {
              members = new LinkedHashMap<>(members);
              drop.forEach(members::remove);
              members.putAll(set);
            },
            _ -> false);
  }

  void modifyWrongly() {
    var _ =
        user.expect(
            "a faulty modify",
            group.modify(Map.of(panel(0), new Member("MATCH (")), List.of()),
            _ ->
                cluster.verdict.check(
                    Promise.ANSWERS_FIT_REQUESTS, false, () -> name + " took a faulty modify"),
            failure -> failure.code() == ErrorCode.BAD_QUERY);
  }

  void close() {
    user.groups.remove(this);
    group.close();
  }

  void onPush(Response.Push push, Runnable deliver) {
    Verdict verdict = cluster.verdict;
    snapshots += push instanceof Response.Snapshot ? 1 : 0;
    if (shown == null) {
      verdict.check(
          Promise.READS_FRESH,
          push.revision() >= floor,
          () -> name + " starts at " + push.revision() + ", after " + floor);
    } else {
      checkFollows(push);
    }
    deliver.run();
    boolean accepted = shown != null && shown.revision() == push.revision();
    if (verdict.check(Promise.PUSHES_EXACT, accepted, () -> name + " could not apply " + push)) {
      cluster.history.checkExact(Promise.PUSHES_EXACT, name, members, shown);
    }
  }

  private void checkFollows(Response.Push push) {
    long before = shown.revision();
    Supplier<String> evidence = () -> name + " at " + before + " got " + push;
    boolean inOrder =
        push.revision() > before && !(push instanceof Response.Delta it && it.base() != before);
    cluster.verdict.check(Promise.PUSHES_IN_ORDER, inOrder, evidence);
    if (push instanceof Response.Delta delta && delta.members().isEmpty()) {
      return;
    }
    boolean inSpan = push.first() > before && push.first() <= push.revision();
    if (cluster.verdict.check(Promise.FIRST_IS_TRUE, inSpan, evidence)) {
      members.forEach((panel, member) -> {
        if (!RandomQueries.readsClock(member)) {
          cluster.history.checkMember(
              Promise.FIRST_IS_TRUE, panel, member, shown.members().get(panel), push.first() - 1);
        }
      });
    }
  }

  /** The client has acted on a message that its node wrote at this time. */
  void checkLiveAt(long writtenMillis) {
    boolean afterSilence = writtenMillis - heardMillis > NOTICE_MILLIS;
    heardMillis = writtenMillis;
    if (!isLiveAt(0) || wasTrueBetween(writtenMillis - OLD_MILLIS, writtenMillis)) {
      oldSinceMillis = NEVER;
      return;
    }
    oldSinceMillis = afterSilence ? writtenMillis : Math.min(oldSinceMillis, writtenMillis);
    cluster.verdict.check(
        Promise.OLD_DATA_NEVER_LOOKS_LIVE,
        writtenMillis - oldSinceMillis <= NOTICE_MILLIS,
        () ->
            "%s looks live at %d of %d, and has been old since %d ms"
                .formatted(name, shown.revision(), cluster.history.revision(), oldSinceMillis));
  }

  private boolean wasTrueBetween(long fromMillis, long toMillis) {
    History history = cluster.history;
    long from = history.revisionAt(fromMillis);
    return shown.revision() >= from
        || members.entrySet().stream()
            .allMatch(it ->
                LongStream.rangeClosed(from, history.revisionAt(toMillis))
                    .anyMatch(
                        at -> history.holds(it.getValue(), shown.members().get(it.getKey()), at)));
  }

  /** Checks, on a quiet and healthy cluster, that no threshold has passed unnoticed. */
  void checkClock() {
    long dueMillis = cluster.nowMillis() - THRESHOLD_MILLIS;
    if (shown != null && shown.timeMillis() < dueMillis) {
      members.forEach((panel, member) -> {
        MemberResult held = shown.members().get(panel);
        boolean current =
            LongStream.of(dueMillis, cluster.nowMillis())
                .mapToObj(cluster.history.newest()::atTime)
                .anyMatch(graph -> NaiveEvaluator.evaluate(member, graph).equals(held));
        cluster.verdict.check(
            Promise.TIME_MOVES_ROWS,
            current,
            () -> panel + " is still as at " + shown.timeMillis() + " ms: " + member);
      });
    }
  }
}

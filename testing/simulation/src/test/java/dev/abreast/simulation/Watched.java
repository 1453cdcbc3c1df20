package dev.abreast.simulation;

import dev.abreast.client.Group;
import dev.abreast.client.GroupState;
import dev.abreast.kit.check.GroupChecker;
import dev.abreast.kit.check.Promise;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * One group of a real client, and the checks on what its listener is shown. Its members' names
 * start with its own.
 */
final class Watched {
  /** The promise is a second. A node measures its lag four times a second. */
  private static final long OLD_MILLIS = 1300;

  /** How long a node may take to say that a group is old. */
  private static final long NOTICE_MILLIS = 1200;

  /** A node that keeps to its greeting is never silent for this long. */
  private static final long SILENCE_MILLIS = 1700;

  /** Time alone moves a row within a second, by a commit that may wait as long. */
  private static final long THRESHOLD_MILLIS = 2500;

  private static final long NEVER = Long.MAX_VALUE;

  final String name;
  private final Cluster cluster;
  private final User user;
  private final Group group;
  private Map<String, Member> members = new LinkedHashMap<>();
  private GroupState shown;
  private GroupChecker wire;
  private long oldSinceMillis = NEVER;
  private long heardMillis;
  private int modifiesOpen;

  Watched(Cluster cluster, User user, String name, List<Member> queries) {
    this.cluster = cluster;
    this.user = user;
    this.name = name;
    queries.forEach(query -> members.put(panel(members.size()), query));
    Bug bug = cluster.settings.bug();
    group =
        user.client.watch(
            members, state -> shown = bug == null ? state : bug.distort(shown, state));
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

  @Override
  public String toString() {
    return name;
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

  int snapshots() {
    return wire.snapshots();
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
            group.modify(Map.of(panel(0), GroupChecker.FAULTY), List.of()),
            _ ->
                cluster.verdict.check(
                    Promise.ANSWERS_FIT_REQUESTS, false, () -> name + " took a faulty modify"),
            failure -> failure.code() == ErrorCode.BAD_QUERY);
  }

  void close() {
    user.groups.remove(this);
    group.close();
  }

  /** The library has acted on a message that its node wrote at this time. */
  void check(long writtenMillis) {
    wire = wire == null ? cluster.checker.group(user.number, members.keySet()) : wire;
    GroupChecker.State pushed = wire == null ? null : wire.state();
    cluster.verdict.check(
        Promise.PUSHES_EXACT,
        pushed == null
            ? shown == null
            : shown != null
                && pushed.equals(
                    new GroupChecker.State(
                        shown.revision(),
                        shown.timeMillis(),
                        pushed.fingerprint(),
                        members,
                        shown.members())),
        () -> name + " shows " + shown + " for " + members + ", but was pushed " + pushed);
    boolean afterSilence = writtenMillis - heardMillis > SILENCE_MILLIS;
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
                .formatted(name, shown.revision(), cluster.revision(), oldSinceMillis));
  }

  private boolean wasTrueBetween(long fromMillis, long toMillis) {
    long from = cluster.revisionAt(fromMillis);
    return shown.revision() >= from
        || members.entrySet().stream()
            .allMatch(it ->
                LongStream.rangeClosed(from, cluster.revisionAt(toMillis))
                    .anyMatch(at ->
                        cluster
                            .model
                            .result(it.getValue(), at)
                            .equals(shown.members().get(it.getKey()))));
  }

  /** Checks, on a quiet and healthy cluster, that no threshold has passed unnoticed. */
  void checkClock() {
    long dueMillis = cluster.nowMillis() - THRESHOLD_MILLIS;
    if (shown != null && shown.timeMillis() < dueMillis) {
      members.forEach((panel, member) -> {
        MemberResult held = shown.members().get(panel);
        boolean current =
            LongStream.of(dueMillis, cluster.nowMillis())
                .mapToObj(cluster.model.newest()::atTime)
                .anyMatch(graph -> NaiveEvaluator.evaluate(member, graph).equals(held));
        cluster.verdict.check(
            Promise.TIME_MOVES_ROWS,
            current,
            () -> panel + " is still as at " + shown.timeMillis() + " ms: " + member);
      });
    }
  }
}

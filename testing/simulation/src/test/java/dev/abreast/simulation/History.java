package dev.abreast.simulation;

import dev.abreast.client.GroupState;
import dev.abreast.graph.CommitCodec;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.replication.feed.SimRaft;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The oracle's copy of the log: every revision, and the one true outcome of each commit. */
final class History {
  private record Question(Member member, long revision) {}

  private final Verdict verdict;
  private final NaiveStore store = new NaiveStore();
  private final Map<ByteBuffer, Commit> proposed = new HashMap<>();
  private final Map<RetryKey, Outcome> outcomes = new HashMap<>();
  private final Set<RetryKey> refused = new HashSet<>();
  private final Map<Question, MemberResult> answers = new HashMap<>();
  private final TreeMap<Long, Long> revisionByMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private long acknowledged;

  History(Verdict verdict) {
    this.verdict = verdict;
    onProposed(CommitCodec.ownEmptyCommit(), Commit.of());
  }

  /** A node is about to send these bytes to the log, for a client's commit. */
  void onProposed(byte[] bytes, Commit commit) {
    proposed.put(ByteBuffer.wrap(bytes), commit);
  }

  void onEntry(SimRaft.Entry entry) {
    for (int i = 0; i < entry.commits().size(); i++) {
      Commit commit = proposed.get(ByteBuffer.wrap(entry.commits().get(i)));
      Outcome outcome = store.apply(entry.timeMillis(), commit);
      outcomes.put(commit.retryKey(), outcome);
      checkOutcome(commit, entry.applied().outcomes().get(i));
      checkNotAppliedIfRefused(commit.retryKey());
    }
    revisionByMillis.put(entry.timeMillis(), revision());
    verdict.trace("log reaches " + revision());
  }

  /** Checks what a client, or the graph, says that the log made of a commit. */
  void checkOutcome(Commit commit, Outcome told) {
    Outcome truth = outcomes.get(commit.retryKey());
    verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        withoutMessage(told).equals(withoutMessage(truth)),
        () -> commit + " got " + told + ", not " + truth);
  }

  /** A client was told that its commit never applies. */
  void onRefused(RetryKey key) {
    refused.add(key);
    checkNotAppliedIfRefused(key);
  }

  void onAcknowledged(long revision) {
    acknowledged = Math.max(acknowledged, revision);
  }

  long acknowledged() {
    return acknowledged;
  }

  long revision() {
    return store.newest().revision();
  }

  long revisionAt(long millis) {
    return revisionByMillis.floorEntry(millis).getValue();
  }

  NaiveGraph newest() {
    return store.newest();
  }

  /** Checks a whole state: its revision, its time, and which members it has with what results. */
  void checkExact(Promise promise, String who, Map<String, Member> members, GroupState state) {
    long at = state.revision();
    boolean labelled =
        at <= revision()
            && state.timeMillis() == store.at(at).timeMillis()
            && state.members().keySet().equals(members.keySet());
    if (verdict.check(
        promise, labelled, () -> who + " holds " + state + " for " + members.keySet())) {
      members.forEach(
          (name, member) -> checkMember(promise, who, member, state.members().get(name), at));
    }
  }

  void checkMember(Promise promise, String who, Member member, MemberResult held, long at) {
    verdict.check(
        promise,
        holds(member, held, at),
        () ->
            "%s at %d: %s%n  holds %s%n  wants %s"
                .formatted(who, at, member, held, answer(member, at)));
  }

  boolean holds(Member member, MemberResult held, long revision) {
    return answer(member, revision).equals(held);
  }

  private MemberResult answer(Member member, long revision) {
    return answers.computeIfAbsent(
        new Question(member, revision), _ -> NaiveEvaluator.evaluate(member, store.at(revision)));
  }

  private void checkNotAppliedIfRefused(RetryKey key) {
    verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        !(refused.contains(key) && outcomes.get(key) instanceof Committed),
        () -> key + " was refused, yet is " + outcomes.get(key));
  }

  private static Outcome withoutMessage(Outcome outcome) {
    return outcome instanceof Failure it
        ? new Failure(it.code(), "", it.index(), it.revision(), Failure.NONE)
        : outcome;
  }
}

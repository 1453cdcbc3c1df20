package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Absence.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets two of three voters bring each other back while the third is absent. {@code
 * testing/spec/restart.pml} checks the rules.
 *
 * <p>A restarted voter must hear from all, because it may have forgotten what it promised any of
 * them. So each of the two promises its partner to exchange no message of Raft with the absent
 * voter. Every later vote and commit then needs both. Once the partner has reached the term and the
 * log that came with the promise, it vouches: its answer stands for the absent voter's too.
 *
 * <p>A promise binds until the partner is known not to rely on it, and it binds the voter's next
 * process too. Nothing is stored, so no old disk can bring an exclusion back, and the voters that
 * the log names stay the same. This class owns no thread, clock or socket. Any thread may call it.
 */
final class Exclusion {
  private final Address self;
  private final long nonce;

  /** By absent voter. A starting voter may inherit one from each of the two others. */
  private final Map<Address, Promise> promises = new ConcurrentHashMap<>();

  private Set<Address> silent = Set.of();
  private @Nullable Address returned;
  private @Nullable Pair missed;
  private boolean isExcluding;

  /** The partner's status when it promised. It is set only while this voter excludes. */
  private @Nullable VoterStatus promised;

  private boolean vouches;

  /** Counts the beginnings and ends of exclusions. An answer from before one says nothing. */
  private long turn;

  private record Pair(Address absent, Address partner) {}

  /** Only the partner's process with this nonce can rely on it, and only until that has stopped. */
  private record Promise(Address partner, long partnerNonce, boolean hasPartnerStopped) {}

  /** A request for a partner's status. At most one to each partner may be unanswered. */
  record Question(Address partner, Address absent, long turn) {}

  Exclusion(Address self, long nonce) {
    this.self = self;
    this.nonce = nonce;
  }

  /** Whether no message of Raft may go to this voter, be it a request or an answer. */
  boolean blocks(Address voter) {
    return promises.containsKey(voter);
  }

  Set<Address> blocked() {
    return Set.copyOf(promises.keySet());
  }

  /** Why a voter without a leader can't go on with one that has returned, or null. */
  synchronized @Nullable String obstacle() {
    Promise promise = returned == null ? null : promises.get(returned);
    return promise == null
        ? null
        : ("waiting to hear from %s, with which it excluded %s: start that voter, or if it is stopped"
                + " for good, run `abreast voters write-off %s`")
            .formatted(promise.partner(), returned, promise.partner());
  }

  /** For this voter's status, whose term and log must be read afterwards. */
  synchronized @Nullable Absence report() {
    if (missed == null) {
      return returned == null ? null : new Absence(returned, Stage.RETURNED, 0);
    }
    Promise promise = promises.get(missed.absent());
    return isExcluding && promise != null
        ? new Absence(
            missed.absent(), vouches ? Stage.VOUCHING : Stage.EXCLUDED, promise.partnerNonce())
        : new Absence(missed.absent(), Stage.MISSED, 0);
  }

  /** A voter that has yet to take part keeps the promise that an earlier process may have made. */
  synchronized void inherit(Address partner, VoterStatus status) {
    Absence absence = status.absence();
    if (absence != null
        && absence.isExcluded()
        && !absence.voter().equals(self)
        && status.voters().contains(self)) {
      promises.put(absence.voter(), new Promise(partner, status.nonce(), false));
    }
  }

  /**
   * Takes stock, and returns what to ask.
   *
   * @param voters none, unless this voter has caught up, and no change of them is under way but the
   *     replacement of an absent one
   * @param nowSilent the nodes that have long given no answer
   */
  synchronized List<Question> review(
      List<Address> voters, Set<Address> nowSilent, long term, LogPosition position) {
    silent = nowSilent;
    Pair next = chooseAbsent(voters);
    if (missed != null && !missed.equals(next)) {
      end();
    }
    missed = next;
    if (promised != null && term >= promised.term() && !position.isBelow(promised.position())) {
      vouches = true;
    }
    if (!isExcluding) {
      promises.values().removeIf(Promise::hasPartnerStopped);
    }
    returned = promises.keySet().stream().filter(v -> !silent.contains(v)).findAny().orElse(null);
    List<Question> questions = new ArrayList<>();
    promises.forEach((absent, made) -> questions.add(new Question(made.partner(), absent, turn)));
    if (next != null && !blocks(next.absent())) {
      questions.add(new Question(next.partner(), next.absent(), turn));
    }
    return questions;
  }

  synchronized void hear(Question question, VoterStatus status) {
    if (question.turn() != turn) {
      return;
    }
    Absence said = status.absence();
    Absence theirs = said != null && said.voter().equals(question.absent()) ? said : null;
    boolean isMissed = new Pair(question.absent(), question.partner()).equals(missed);
    // A voter that was replaced while away still finds itself in its own log, and is no partner.
    boolean isListed = status.voters().contains(self);
    if (isMissed && isExcluding) {
      bindTo(question, status);
      weigh(theirs, status);
    } else if (isMissed && theirs != null && theirs.stage() != Stage.RETURNED && isListed) {
      bindTo(question, status);
      isExcluding = true;
      turn++;
    } else if (theirs == null || !theirs.isExcluded()) {
      promises.remove(question.absent());
    }
  }

  /**
   * That process has stopped cleanly, so this voter may go on with the absent one if it returns.
   */
  synchronized void onStop(Address partner, long partnerNonce) {
    Promise relied = new Promise(partner, partnerNonce, false);
    promises.replaceAll(
        (_, made) -> made.equals(relied) ? new Promise(partner, partnerNonce, true) : made);
  }

  /** The operator says that no process runs at these addresses. */
  synchronized void onWriteOff(Collection<Address> gone) {
    promises.replaceAll((_, made) ->
        gone.contains(made.partner())
            ? new Promise(made.partner(), made.partnerNonce(), true)
            : made);
  }

  /**
   * The voters have begun to change. Among other voters, the partner may commit without this one.
   * But until the absent voter has been replaced, every quorum still needs both.
   */
  synchronized void onChange(Membership members) {
    if (missed == null
        || !members.isReplacement()
        || !members.leaving().contains(missed.absent())) {
      end();
    }
  }

  /** Stops vouching. The promise to the partner still binds. */
  synchronized void end() {
    if (isExcluding) {
      turn++;
    }
    isExcluding = false;
    promised = null;
    vouches = false;
  }

  private @Nullable Pair chooseAbsent(List<Address> voters) {
    List<Address> others = voters.stream().filter(voter -> !voter.equals(self)).toList();
    if (voters.size() != 3 || others.size() != 2) {
      return null;
    }
    List<Address> candidates =
        others.stream()
            .filter(silent::contains)
            .filter(voter -> promises.isEmpty() || blocked().equals(Set.of(voter)))
            .toList();
    return candidates.size() == 1
        ? new Pair(candidates.getFirst(), others.get(1 - others.indexOf(candidates.getFirst())))
        : null;
  }

  private void bindTo(Question question, VoterStatus partner) {
    Promise made = promises.get(question.absent());
    if (made == null || made.partnerNonce() != partner.nonce()) {
      promises.put(question.absent(), new Promise(question.partner(), partner.nonce(), false));
    }
  }

  /** A partner that has promised says nothing while it starts again, and is then needed most. */
  private void weigh(@Nullable Absence theirs, VoterStatus status) {
    if (theirs == null ? promised == null : theirs.stage() == Stage.RETURNED) {
      end();
    } else if (promised == null
        && theirs != null
        && theirs.isExcluded()
        && theirs.partnerNonce() == nonce) {
      promised = status;
    }
  }
}

package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.RestartRules.Admit;
import dev.abreast.replication.raft.RestartRules.Stuck;
import dev.abreast.replication.raft.RestartRules.Unheard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets a starting voter its term and floor, by whichever way ends first:
 *
 * <ul>
 *   <li>A leader commits a barrier that it logged after being asked, and so without this voter. The
 *       barrier is the floor. A leader that is the only voter may be an old copy that the cluster
 *       has outgrown, so it is never asked.
 *   <li>Every voter answers in two successive rounds, as {@link RestartRules} says. A partner may
 *       answer for a voter under {@link Exclusion}, and the operator by a {@link WriteOff}.
 *   <li>Every holder of the {@link StopToken} on its disk honours it, and gives a status. Its own
 *       log is the floor.
 * </ul>
 *
 * <p>The holder of a floor from the rounds may yet lose it, and then nobody could be elected. So
 * rounds go on until the log reaches the floor, and each verdict may lower it. The state belongs to
 * the transport's thread; any thread may read the floor and the reason.
 */
final class Admission {
  private static final long ROUND_GAP_MILLIS = 100;
  private static final long ANSWER_TIMEOUT_MILLIS = 2_500;
  private static final long BARRIER_TIMEOUT_MILLIS = 5_000;

  private final RaftConfig config;
  private final Transport transport;
  private final Supplier<VoterStatus> own;
  private final BiConsumer<Address, VoterStatus> onStatus;

  private final @Nullable StopToken token;
  private final Set<Address> honoured = new HashSet<>();
  private final Set<Address> heard = new HashSet<>();
  private final Set<Address> unaskedHolders;
  private final CompletableFuture<Admit> admitted = new CompletableFuture<>();
  private final Set<Address> acquaintances = new LinkedHashSet<>();
  private final Set<Address> askedForBarrier = new HashSet<>();
  private final Map<Address, String> silences = new HashMap<>();
  private final Set<Address> loneLeaders = new HashSet<>();
  private Supplier<List<Address>> heardOf = List::of;
  private Map<Address, VoterStatus> previous = Map.of();
  private WriteOff writeOff = WriteOff.NONE;
  private volatile @Nullable LogPosition floor;
  private volatile List<Address> loggedVoters = List.of();
  private volatile String reason = "asking the other voters what this one may have missed";

  /** {@code onStatus} hears what each other voter says, before anything is made of it. */
  Admission(
      RaftConfig config,
      Transport transport,
      Supplier<VoterStatus> own,
      BiConsumer<Address, VoterStatus> onStatus,
      @Nullable StopToken token) {

    this.onStatus = onStatus;
    this.token = token;
    unaskedHolders = new HashSet<>(token == null ? List.of() : token.holders());
    this.config = config;
    this.transport = transport;
    this.own = own;
  }

  /**
   * Starts asking, whoever else is heard of too. The future completes on the transport's thread.
   */
  CompletableFuture<Admit> start(Supplier<List<Address>> othersHeardOf) {
    heardOf = othersHeardOf;
    transport.after(0, () -> new Round().ask());
    return admitted;
  }

  /** Counts from the next round on. Any thread may call it. */
  void take(WriteOff latest) {
    transport.execute(() -> writeOff = latest);
  }

  /** Whether this voter may back a candidate whose log ends here. */
  boolean allows(LogPosition candidate) {
    LogPosition known = floor;
    return known != null && !candidate.isBelow(known);
  }

  /** Why the voter has not been admitted. */
  String reason() {
    return reason;
  }

  /** Whom the longest log of the last round names, or nobody if all logs were empty. */
  List<Address> loggedVoters() {
    return loggedVoters;
  }

  private void askForBarrier(Address leader, VoterStatus status) {
    // A barrier would spend the token at holders that have yet to be asked for it.
    if (admitted.isDone() || !unaskedHolders.isEmpty() || !askedForBarrier.add(leader)) {
      return;
    }
    transport.call(
        leader,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.BARRIER,
        BARRIER_TIMEOUT_MILLIS,
        answer -> {
          askedForBarrier.remove(leader);
          // Once admitted, this voter may have helped to commit it, and it proves nothing.
          if (answer instanceof LogPosition barrier && !admitted.isDone()) {
            admit(new Admit(barrier.term(), barrier, status.voters(), status.clusterId()));
          }
        });
  }

  private void redeem(StopToken left, VoterStatus status) {
    for (Address holder : left.holders()) {
      transport.call(
          holder,
          Transport.Channel.CONTROL,
          new RaftMessages.Redeem(left.number(), status.nonce()),
          ANSWER_TIMEOUT_MILLIS,
          answer -> {
            unaskedHolders.remove(holder);
            if (answer == RaftMessages.Done.DONE) {
              honoured.add(holder);
            }
            admitByToken();
          });
    }
  }

  /** Only its status shows that a holder runs a release that this voter works with. */
  private void admitByToken() {
    if (token != null
        && honoured.containsAll(token.holders())
        && heard.containsAll(token.holders())
        && !admitted.isDone()) {
      VoterStatus status = own.get();
      admit(new Admit(status.term(), status.position(), status.voters(), status.clusterId()));
    }
  }

  private void admit(Admit verdict) {
    if (floor == null || verdict.floor().isBelow(floor)) {
      floor = verdict.floor();
    }
    admitted.complete(verdict);
  }

  private String describe(List<Address> silent, List<Address> logged) {
    if (!loneLeaders.isEmpty() && !logged.contains(config.self())) {
      return RemovalCheck.notAmong(logged);
    }
    String waiting =
        silent.stream()
            .map(voter ->
                silences.containsKey(voter) ? voter + " (" + silences.get(voter) + ")" : "" + voter)
            .collect(
                Collectors.joining(
                    ", ",
                    "waiting for the other voters to have a leader, or else to hear from ",
                    ""));
    return logged.containsAll(silent)
        ? waiting
        : "%s. The logs heard so far name only %s: if no others vote, correct --voters"
            .formatted(waiting, Peers.list(logged));
  }

  /** Asks everyone once. It ends as soon as the voter can be admitted, or when all have replied. */
  private final class Round {
    private final Map<Address, VoterStatus> answers = new LinkedHashMap<>();
    private final boolean beganAdmitted = admitted.isDone();
    private final WriteOff waived = writeOff;
    private int unanswered;
    private boolean over;

    void ask() {
      VoterStatus status = own.get();
      if (allows(status.position())) {
        // From here on the voter's own log is all that it has to stand up for.
        floor = LogPosition.NONE;
        return;
      }
      if (token != null && !beganAdmitted) {
        // This goes first, because a holder spends the token on the question that follows.
        redeem(token, status);
      }
      answers.put(config.self(), status);
      config.lists().forEach(acquaintances::addAll);
      acquaintances.addAll(status.voters());
      acquaintances.addAll(heardOf.get());
      acquaintances.remove(config.self());
      unanswered = acquaintances.size();
      for (Address voter : acquaintances) {
        transport.call(
            voter,
            Transport.Channel.CONTROL,
            RaftMessages.Ask.STATUS,
            ANSWER_TIMEOUT_MILLIS,
            answer -> hear(voter, answer));
      }
      weigh();
    }

    private void hear(Address voter, Object answer) {
      unanswered--;
      loneLeaders.remove(voter);
      if (answer instanceof VoterStatus status) {
        onStatus.accept(voter, status);
        heard.add(voter);
        if (writeOff.gone().contains(voter)) {
          writeOff = WriteOff.NONE;
        }
        admitByToken();
        silences.remove(voter);
        answers.put(voter, status);
        acquaintances.addAll(status.voters());
        if (status.leads() && status.voters().size() > 1) {
          askForBarrier(voter, status);
        } else if (status.leads() && !status.isOutgrownBy(own.get())) {
          loneLeaders.add(voter);
        }
      } else if (answer instanceof ErrorResponse refusal) {
        silences.put(voter, refusal.getErrorMsg());
      }
      weigh();
    }

    /** A voter that is excluded would keep the first round waiting for seconds. */
    private boolean lacksOnlyTheAbsent(RestartRules.Verdict verdict) {
      return verdict instanceof Unheard unheard
          && answers.keySet().containsAll(unheard.voters())
          && RestartRules.answeredFor(config.self(), answers) != null;
    }

    private void weigh() {
      RestartRules.Verdict verdict =
          RestartRules.judge(config.self(), config.lists(), previous, answers, waived);
      if (over || (unanswered > 0 && !(verdict instanceof Admit) && !lacksOnlyTheAbsent(verdict))) {
        return;
      }
      over = true;
      long gapMillis = ROUND_GAP_MILLIS;
      switch (verdict) {
        // As in the model, a round that a barrier has overtaken counts for nothing.
        case Admit admit when beganAdmitted == admitted.isDone() -> admit(admit);
        case Admit _ -> {}
        case Stuck stuck -> reason = stuck.reason();
        case Unheard unheard -> {
          boolean hasLog =
              answers.values().stream().anyMatch(said -> LogPosition.NONE.isBelow(said.position()));
          loggedVoters = hasLog ? unheard.logged() : List.of();
          List<Address> silent =
              unheard.voters().stream().filter(voter -> !answers.containsKey(voter)).toList();
          if (silent.isEmpty()) {
            gapMillis = 0;
          } else {
            reason = describe(silent, unheard.logged());
          }
        }
      }
      previous = new LinkedHashMap<>(answers);
      transport.after(gapMillis, () -> new Round().ask());
    }
  }
}

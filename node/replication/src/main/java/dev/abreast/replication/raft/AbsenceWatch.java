package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.replication.peer.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the silence of the other voters, and carries the questions of this one's {@link Exclusion}.
 * Every voter calls each other about once a second anyway, with or without a leader. Any answer
 * ends a silence, even a refusal, so a voter that loads its graph is not absent.
 */
final class AbsenceWatch {
  private static final Logger LOG = LoggerFactory.getLogger(AbsenceWatch.class);

  /** Giving up on a link also cuts a checkpoint off, behind which an answer may well be slow. */
  private static final long ANSWER_MILLIS = 10_000;

  /** A longer gap between two ticks is this process's own pause, and says nothing of the others. */
  private static final long LONGEST_TICK_NANOS = SECONDS.toNanos(1);

  private final Address self;
  private final long absenceNanos;
  private final RaftDisk disk;
  private final StateMachine machine;
  private final Transport transport;
  private final Exclusion exclusion;
  private final Map<Address, Silence> silences = new ConcurrentHashMap<>();
  private final Set<Address> asked = ConcurrentHashMap.newKeySet();
  private long tickedNanos = System.nanoTime();
  private @Nullable Address loggedAbsent;

  /** How long a node's count of answers has stood at this number. */
  private record Silence(long answers, long nanos) {}

  AbsenceWatch(RunningRaft.Parts parts) {
    self = parts.config().self();
    absenceNanos = MILLISECONDS.toNanos(parts.config().absenceMillis());
    disk = parts.disk();
    machine = parts.machine();
    transport = parts.transport();
    exclusion = parts.exclusion();
  }

  /** Any thread may ask. */
  long silenceNanos(Address voter) {
    Silence silence = silences.get(voter);
    return silence == null || silence.answers() != transport.answers(voter) ? 0 : silence.nanos();
  }

  /** To be called a few times a second, by one thread. */
  void tick(Membership members, boolean isWhole) {
    Set<Address> others = new HashSet<>(members.everyone());
    others.addAll(exclusion.blocked());
    others.remove(self);
    time(others);
    boolean mayExclude = isWhole && FeatureLevel.of(machine.level()).excludesAbsentVoters();
    exclusion
        .review(
            mayExclude ? votersOfExclusion(members) : List.of(),
            others.stream().filter(this::isAbsent).collect(Collectors.toSet()),
            disk.vote().term(),
            disk.position())
        .forEach(this::ask);
    log();
  }

  private List<Address> votersOfExclusion(Membership members) {
    if (members.outgoing().isEmpty()) {
      return members.voters();
    }
    return members.isReplacement() && isAbsent(members.leaving().getFirst())
        ? members.outgoing()
        : List.of();
  }

  private void time(Set<Address> others) {
    long now = System.nanoTime();
    long passed = Math.min(now - tickedNanos, LONGEST_TICK_NANOS);
    tickedNanos = now;
    silences.keySet().retainAll(others);
    for (Address voter : others) {
      long answers = transport.answers(voter);
      Silence before = silences.get(voter);
      long nanos = before == null || before.answers() != answers ? 0 : before.nanos() + passed;
      silences.put(voter, new Silence(answers, nanos));
    }
  }

  /** A voter that has inherited a promise takes its partner's word for the silence so far. */
  private boolean isAbsent(Address voter) {
    return silenceNanos(voter) >= absenceNanos
        || (exclusion.blocks(voter) && transport.answers(voter) == 0);
  }

  private void ask(Exclusion.Question question) {
    if (asked.add(question.partner())) {
      transport.call(
          question.partner(),
          Transport.Channel.CONTROL,
          RaftMessages.Ask.GLANCE,
          ANSWER_MILLIS,
          answer -> {
            if (answer instanceof VoterStatus status) {
              exclusion.hear(question, status);
            }
            asked.remove(question.partner());
          });
    }
  }

  private void log() {
    Absence absence = exclusion.report();
    Address absent = loggedAbsent != null && exclusion.blocks(loggedAbsent) ? loggedAbsent : null;
    if (absence != null && absence.stage() == Absence.Stage.VOUCHING) {
      absent = absence.voter();
    }
    if (Objects.equals(absent, loggedAbsent)) {
      return;
    }
    if (absent != null) {
      LOG.warn("{} is absent, so the two other voters exclude it until it answers.", absent);
    } else {
      LOG.info("{} is no longer excluded.", loggedAbsent);
    }
    loggedAbsent = absent;
  }
}

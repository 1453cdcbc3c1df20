package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Absence.Stage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Simulates three voters' exclusions under crashes, clean stops, and messages that are late or
 * lost. Each voter's idea of who is silent changes at random. It checks what the model in {@code
 * testing/spec} assumes of the exchange: whoever is vouched for blocks the absent voter.
 */
class ExclusionTest {
  private static final List<Address> VOTERS =
      Stream.of("a", "b", "c").map(name -> new Address(name, 7400)).toList();

  @Test
  void aVoterThatIsVouchedForBlocksTheAbsentOneAndAllIsReleasedInTheEnd() {
    long vouchings = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_000); seed++) {
      Simulation simulation = new Simulation(seed);
      for (int step = 0; step < 1_500; step++) {
        simulation.step();
        vouchings += simulation.checkVouching();
      }
      simulation.settle(Set.of());
      for (Run run : simulation.runs) {
        assertThat(run.exclusion.blocked()).as("seed %d", seed).isEmpty();
      }
      simulation.settle(Set.of(VOTERS.get(2)));
      assertThat(simulation.checkVouching()).as("seed %d", seed).isEqualTo(2);
    }
    assertThat(vouchings).isPositive();
  }

  @Test
  void aVoterVouchesOnlyOnceItHasItsPartnersTermAndLog() {
    Exclusion exclusion = new Exclusion(VOTERS.get(0), 1);
    Set<Address> silent = Set.of(VOTERS.get(2));
    VoterStatus partner =
        status(2, new LogPosition(3, 9), new Absence(VOTERS.get(2), Stage.EXCLUDED, 1));
    for (int i = 0; i < 2; i++) {
      exclusion.hear(exclusion.review(VOTERS, silent, 3, LogPosition.NONE).getFirst(), partner);
    }

    exclusion.review(VOTERS, silent, 3, new LogPosition(3, 8));
    assertThat(exclusion.report().stage()).isEqualTo(Stage.EXCLUDED);
    exclusion.review(VOTERS, silent, 2, new LogPosition(3, 9));
    assertThat(exclusion.report().stage()).isEqualTo(Stage.EXCLUDED);
    exclusion.review(VOTERS, silent, 3, new LogPosition(3, 9));
    assertThat(exclusion.report().stage()).isEqualTo(Stage.VOUCHING);
  }

  @Test
  void nothingIsBlockedUnlessThePartnerMissesTheSameVoter() {
    Exclusion exclusion = new Exclusion(VOTERS.get(0), 1);
    var question = exclusion.review(VOTERS, Set.of(VOTERS.get(2)), 0, LogPosition.NONE).getFirst();

    exclusion.hear(question, status(2, LogPosition.NONE, null));

    assertThat(exclusion.blocked()).isEmpty();
  }

  /** Its partner could inherit that promise, in place of the one that the new voter relies on. */
  @Test
  void aVoterThatWasReplacedWhileAwayPromisesNothing() {
    Exclusion exclusion = new Exclusion(VOTERS.get(0), 1);
    var question = exclusion.review(VOTERS, Set.of(VOTERS.get(2)), 0, LogPosition.NONE).getFirst();
    List<Address> later = List.of(VOTERS.get(1), VOTERS.get(2), new Address("d", 7400));

    exclusion.hear(
        question,
        status(2, LogPosition.NONE, later, new Absence(VOTERS.get(2), Stage.VOUCHING, 4)));

    assertThat(exclusion.report().isExcluded()).isFalse();
  }

  private static VoterStatus status(long nonce, LogPosition position, Absence absence) {
    return status(nonce, position, VOTERS, absence);
  }

  private static VoterStatus status(
      long nonce, LogPosition position, List<Address> voters, Absence absence) {
    return new VoterStatus(
        nonce,
        position.term(),
        position,
        voters,
        "id",
        true,
        false,
        new Capabilities(12, 0, 0),
        2,
        2,
        0,
        List.of(),
        List.of(),
        absence);
  }

  /** One process of a voter. */
  private static final class Run {
    final Address address;
    final long nonce;
    final Exclusion exclusion;
    final Set<Address> heard = new HashSet<>();
    final Set<Address> silent = new HashSet<>();
    final Set<Address> asked = new HashSet<>();
    boolean isAdmitted;

    Run(Address address, long nonce) {
      this.address = address;
      this.nonce = nonce;
      exclusion = new Exclusion(address, nonce);
    }

    VoterStatus status() {
      return ExclusionTest.status(nonce, LogPosition.NONE, exclusion.report());
    }
  }

  private static final class Simulation {
    final int seed;
    final Random random;
    final List<Run> runs = new ArrayList<>();
    final List<Runnable> inFlight = new ArrayList<>();
    long nonces;

    Simulation(int seed) {
      this.seed = seed;
      random = new Random(seed);
      VOTERS.forEach(voter -> runs.add(new Run(voter, ++nonces)));
    }

    void step() {
      Run run = runs.get(random.nextInt(3));
      Run other = runs.get((runs.indexOf(run) + 1 + random.nextInt(2)) % 3);
      int choice = random.nextInt(100);
      if (choice < 1) {
        restart(run, random.nextBoolean());
      } else if (choice < 4) {
        // Mostly the voters agree on who is absent, or they would seldom get as far as vouching.
        run.silent.clear();
        if (random.nextInt(4) > 0) {
          run.silent.add(random.nextInt(4) > 0 ? VOTERS.get(seed % 3) : other.address);
        }
      } else if (choice < 45) {
        act(run, other, true);
      } else if (!inFlight.isEmpty()) {
        // The oldest may be very late.
        int skipped = random.nextInt(inFlight.size() > 1 && random.nextInt(20) > 0 ? 2 : 1);
        inFlight.remove(skipped + random.nextInt(inFlight.size() - skipped)).run();
      }
    }

    /** How many voters vouch. */
    int checkVouching() {
      int count = 0;
      for (Run voucher : runs) {
        Address absent = voucher.status().answersFor();
        for (Run partner : runs) {
          if (absent != null && !partner.equals(voucher) && !partner.address.equals(absent)) {
            count++;
            assertThat(voucher.exclusion.blocks(absent)).as("seed %d", seed).isTrue();
            assertThat(!partner.isAdmitted || partner.exclusion.blocks(absent))
                .as("seed %d", seed)
                .isTrue();
          }
        }
      }
      return count;
    }

    void settle(Set<Address> silent) {
      for (int round = 0; round < 12; round++) {
        for (Run run : runs) {
          run.silent.clear();
          run.silent.addAll(silent);
          runs.stream().filter(other -> !other.equals(run)).forEach(to -> act(run, to, false));
        }
        while (!inFlight.isEmpty()) {
          inFlight.removeFirst().run();
          checkVouching();
        }
      }
    }

    private void restart(Run run, boolean isClean) {
      runs.set(runs.indexOf(run), new Run(run.address, ++nonces));
      for (int i = 0; isClean && i < 3; i++) {
        int to = i;
        inFlight.add(() -> runs.get(to).exclusion.onStop(run.address, run.nonce));
      }
    }

    private void act(Run run, Run other, boolean mayLose) {
      if (!run.isAdmitted) {
        inFlight.add(() -> {
          VoterStatus status = now(other.address).status();
          inFlight.add(() -> hearWhileStarting(run, other.address, status));
        });
        return;
      }
      for (Exclusion.Question question :
          run.exclusion.review(VOTERS, Set.copyOf(run.silent), 0, LogPosition.NONE)) {
        if (run.asked.add(question.partner())) {
          boolean isLost = mayLose && random.nextInt(10) == 0;
          inFlight.add(() -> {
            VoterStatus status = now(question.partner()).status();
            inFlight.add(() -> {
              if (!isLost) {
                run.exclusion.hear(question, status);
              }
              run.asked.remove(question.partner());
            });
          });
        }
      }
    }

    private static void hearWhileStarting(Run run, Address from, VoterStatus status) {
      if (!run.isAdmitted) {
        run.exclusion.inherit(from, status);
        run.heard.add(from);
        Address absent = status.answersFor();
        run.isAdmitted = run.heard.size() == 2 || (absent != null && !absent.equals(run.address));
      }
    }

    private Run now(Address voter) {
      return runs.get(VOTERS.indexOf(voter));
    }
  }
}

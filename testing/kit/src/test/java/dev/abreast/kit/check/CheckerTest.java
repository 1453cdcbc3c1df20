package dev.abreast.kit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.bank.Ledger;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckerTest {
  static Checker checker(Verdict verdict) {
    var replay = Replay.ofAcknowledgements(verdict, new Ledger(), () -> true);
    return new Checker(replay, failure -> failure.code().isTransient());
  }

  static Set<Promise> broken(Checker checker) {
    return checker.finish(new PrintStream(OutputStream.nullOutputStream())).breaches().keySet();
  }

  @Test
  void theNaiveStoreAndEvaluatorKeepEveryPromise() {
    var verdict = new Verdict(System.out::println);
    Checker checker = checker(verdict);
    new PretendCluster(null, checker).run();

    assertThat(broken(checker)).isEmpty();
    assertThat(verdict.checks(Promise.PUSHES_EXACT)).isGreaterThan(300);
    assertThat(verdict.checks(Promise.MEMORY_LEVELS_OFF)).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void aPlantedBugIsCaught(Bug bug) {
    Checker checker = checker(new Verdict(_ -> {}));
    new PretendCluster(bug, checker).run();

    assertThat(broken(checker)).contains(bug.breaks);
  }

  @Test
  void everyPromiseHasAPlantedBug() {
    var planted = Stream.of(Bug.values()).map(bug -> bug.breaks);
    assertThat(Stream.concat(planted, Promise.SIMULATED_ONLY.stream())).contains(Promise.values());
  }
}

package dev.abreast.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckerTest {
  private static Verdict check(Bug bug, PrintStream out) {
    var checker = new Checker(out, () -> true);
    new PretendCluster(bug, checker).run();
    return checker.finish();
  }

  @Test
  void theNaiveStoreAndEvaluatorKeepEveryPromise() {
    Verdict verdict = check(null, System.out);
    assertThat(verdict.broken()).isEmpty();
    assertThat(verdict.checks(Promise.PUSHES_EXACT)).isGreaterThan(300);
    assertThat(verdict.checks(Promise.MEMORY_LEVELS_OFF)).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void aPlantedBugIsCaught(Bug bug) {
    var quiet = new PrintStream(OutputStream.nullOutputStream());
    assertThat(check(bug, quiet).broken()).contains(bug.breaks);
  }

  @Test
  void everyPromiseHasAPlantedBug() {
    assertThat(Arrays.stream(Bug.values()).map(bug -> bug.breaks)).contains(Promise.values());
  }
}

package dev.abreast.kit.check;

import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares members' results with the model's. That is most of the checker's work, so where it may
 * use all cores it gathers a batch, during which the model stands still.
 */
final class Comparisons {
  private static final int BATCH = 8192;

  /** What a client holds for a member, at a revision that the model has reached. */
  record Claim(
      Promise promise,
      String name,
      Member member,
      @Nullable MemberResult result,
      long at,
      Seen seen) {}

  private final Model model;
  private final Verdict verdict;
  private final BooleanSupplier mayUseAllCores;
  private final List<Claim> claims = new ArrayList<>();

  Comparisons(Model model, Verdict verdict, BooleanSupplier mayUseAllCores) {
    this.model = model;
    this.verdict = verdict;
    this.mayUseAllCores = mayUseAllCores;
  }

  void add(Claim claim) {
    if (!mayUseAllCores.getAsBoolean()) {
      report(claim, holds(claim));
    } else if (claims.add(claim) && claims.size() == BATCH) {
      judge();
    }
  }

  /** Gives the verdict on every claim so far. */
  void judge() {
    List<Boolean> holds = claims.parallelStream().map(this::holds).toList();
    for (int i = 0; i < holds.size(); i++) {
      report(claims.get(i), holds.get(i));
    }
    claims.clear();
  }

  private boolean holds(Claim claim) {
    return model.result(claim.member(), claim.at()).equals(claim.result());
  }

  private void report(Claim it, boolean holds) {
    verdict.check(
        it.promise(),
        holds,
        it.seen(),
        () ->
            "\"%s\" at revision %d: %s%n  holds %s%n  wants %s"
                .formatted(
                    it.name(),
                    it.at(),
                    it.member(),
                    it.result(),
                    model.result(it.member(), it.at())));
  }
}

package dev.abreast.faults.check;

import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares members' rows with the ledger's, a batch at a time. That is most of the checker's work,
 * and the ledger stands still during a batch, so it can be spread over the cores.
 */
final class Comparisons {
  private static final int BATCH = 8192;

  /** What a client holds for a member, at a revision that the ledger has reached. */
  record Claim(
      Promise promise,
      String name,
      Member member,
      @Nullable MemberResult result,
      long at,
      Seen seen) {}

  private final Ledger ledger;
  private final Verdict verdict;
  private final BooleanSupplier mayUseAllCores;
  private final List<Claim> claims = new ArrayList<>();

  Comparisons(Ledger ledger, Verdict verdict, BooleanSupplier mayUseAllCores) {
    this.ledger = ledger;
    this.verdict = verdict;
    this.mayUseAllCores = mayUseAllCores;
  }

  void add(Claim claim) {
    claims.add(claim);
    if (claims.size() == BATCH) {
      judge();
    }
  }

  /** Gives the verdict on every claim so far. */
  void judge() {
    boolean[] holds = new boolean[claims.size()];
    IntStream all = IntStream.range(0, holds.length);
    (mayUseAllCores.getAsBoolean() ? all.parallel() : all)
        .forEach(i -> holds[i] = holds(claims.get(i)));
    for (int i = 0; i < holds.length; i++) {
      Claim claim = claims.get(i);
      verdict.check(claim.promise(), holds[i], claim.seen(), () -> evidence(claim));
    }
    claims.clear();
  }

  private boolean holds(Claim claim) {
    return claim.result() instanceof Rows rows
        && ledger.rows(claim.member(), claim.at()).equals(rows.rows());
  }

  private String evidence(Claim claim) {
    return "at revision %d, \"%s\" %s must be %s, but the client holds %s"
        .formatted(
            claim.at(),
            claim.name(),
            claim.member().params(),
            ledger.rows(claim.member(), claim.at()),
            claim.result());
  }
}

package dev.abreast.view.tck;

import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import java.util.List;

/** The ways in which a query is answered. */
final class Engines {
  private Engines() {}

  static List<MemberResult> results(Member member, Setup setup) {
    return List.of(NaiveEvaluator.evaluate(member, setup.graph()));
  }
}

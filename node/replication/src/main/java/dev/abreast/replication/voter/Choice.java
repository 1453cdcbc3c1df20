package dev.abreast.replication.voter;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The history that a recovery goes on from.
 *
 * @param doubts a sentence for each other folder that may have acknowledged commits which it lacks
 * @param overruled one for each whose last commits it lacks, as those of a leader that was cut off
 */
public record Choice(History history, List<String> doubts, List<String> overruled) {
  /** No folder may be recovered on the evidence. Nothing has been changed. */
  public static final class RefusedException extends Exception {
    private static final long serialVersionUID = 1;

    RefusedException(String reason) {
      super(reason);
    }
  }

  /**
   * Takes the first history that holds all that any other may have acknowledged. A voter's goes
   * before a replica's, since it has the outcomes of recent commits.
   */
  static Choice best(Survey survey) throws RefusedException {
    List<History> all = survey.histories();
    Coverage best =
        Collections.min(
            all.stream().map(history -> new Coverage(history, all)).toList(),
            comparingInt((Coverage coverage) -> coverage.uncovered().size())
                .thenComparingLong(coverage -> -coverage.own().last())
                .thenComparing(coverage -> coverage.own().term() == 0));
    Choice choice = of(best, survey);
    if (!choice.doubts.isEmpty()) {
      throw new RefusedException(
          """
          no folder is known to hold every acknowledged commit, so nothing was changed.
          %s
          The folders hold:
          %s
          To see what one holds, recover a copy of it alone. To go on from one, and give up \
          what only the others have, add --choose and its path\
          """
              .formatted(indent(choice.doubts), indent(all)));
    }
    return choice;
  }

  /** Takes the side that an operator has picked, unless another history has all of it and more. */
  static Choice picked(History picked, Survey survey) throws RefusedException {
    List<History> all = survey.histories();
    Coverage coverage = new Coverage(picked, all);
    for (History other : coverage.uncovered()) {
      if (new Coverage(other, all).covers(picked)) {
        throw new RefusedException(
            "%s holds all that %s does, and more, so nothing was changed"
                .formatted(other.name(), picked.name()));
      }
    }
    return of(coverage, survey);
  }

  private static Choice of(Coverage coverage, Survey survey) {
    return new Choice(
        coverage.own(),
        Stream.concat(
                coverage.uncovered().stream().map(coverage::explain), survey.unreadable().stream())
            .toList(),
        coverage.overruled());
  }

  private static String indent(List<?> lines) {
    return lines.stream().map(line -> "  " + line).collect(joining("\n"));
  }
}

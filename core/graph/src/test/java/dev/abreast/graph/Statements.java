package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;

/** Commits one statement or guard after another through a leader, as a patient client does. */
final class Statements implements AutoCloseable {
  final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);

  static Commit commitOf(String statement) {
    return Commit.of(new Change.Cypher(new Member(statement)));
  }

  /** It tries again for as long as an index is being built. */
  Outcome commit(Commit commit) {
    while (true) {
      leader.nowMillis += 1000;
      List<Outcome> answer = leader.submit(commit);
      leader.finish();
      if (!(answer.getFirst() instanceof Failure failure
          && failure.code() == ErrorCode.OVERLOADED
          && failure.message().contains("index"))) {
        return answer.getFirst();
      }
    }
  }

  /** The first column of what a statement returns. */
  List<Object> run(String statement) {
    return column(commit(commitOf(statement)));
  }

  static List<Object> column(Outcome outcome) {
    assertThat(outcome).isInstanceOf(Committed.class);
    return ((Committed) outcome)
        .results().stream().flatMap(rows -> rows.rows().stream()).map(List::getFirst).toList();
  }

  Failure refusalOf(String statement) {
    return (Failure) commit(commitOf(statement));
  }

  boolean hasRows(String query) {
    Outcome outcome = commit(new Commit(List.of(new Guard.Some(new Member(query))), List.of()));
    if (outcome instanceof Failure failure) {
      assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.GUARD_FAILED);
    }
    return outcome instanceof Committed;
  }

  @Override
  public void close() {
    leader.close();
  }
}

package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.check.GroupChecker.State;
import dev.abreast.kit.check.NaiveModel;
import dev.abreast.kit.check.Promise;
import dev.abreast.kit.check.Replay;
import dev.abreast.kit.check.Seen;
import dev.abreast.kit.check.Verdict;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.oracle.NaiveGraph;
import org.assertj.core.api.Assertions;

/** The oracle's copy of every revision. */
final class History {
  final NaiveModel model = new NaiveModel();

  void add(Commit commit, Committed committed) {
    assertThat(model.apply(commit, committed.revision(), committed.timeMillis()))
        .as("%s is %s", commit, committed)
        .isTrue();
  }

  NaiveGraph newest() {
    return model.newest();
  }

  /** Checks that the members which do not use the clock are still the same at a later revision. */
  void checkUnchangedAt(long revision, State state) {
    Replay replay = Replay.deferred(new Verdict(Assertions::fail), model);
    replay.checkUnchanged(Promise.EVERYTHING_SETTLES, state, revision, Seen.UNRECORDED);
    replay.finish();
  }
}

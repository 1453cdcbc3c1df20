package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomQueries;
import java.util.HashMap;
import java.util.Map;

/** The oracle's copy of every revision, and the checks that rest on it. */
final class History {
  private record Question(Member member, long revision) {}

  private final NaiveStore store = new NaiveStore();
  private final Map<Question, MemberResult> answers = new HashMap<>();

  void add(Commit commit, Committed committed) {
    assertThat(store.apply(committed.timeMillis(), commit)).isEqualTo(committed);
  }

  NaiveGraph newest() {
    return store.newest();
  }

  void check(Screen.State state) {
    assertThat(state.timeMillis()).isEqualTo(store.at(state.revision()).timeMillis());
    assertThat(state.results().keySet()).isEqualTo(state.members().keySet());
    state.members().forEach((name, member) -> check(member, state.revision(), state, name));
  }

  /** Checks that the members which do not use the clock are still the same at a later revision. */
  void checkUnchangedAt(long revision, Screen.State state) {
    state
        .members()
        .forEach((name, member) -> {
          if (!RandomQueries.readsClock(member)) {
            check(member, revision, state, name);
          }
        });
  }

  private void check(Member member, long revision, Screen.State state, String name) {
    MemberResult expected =
        answers.computeIfAbsent(
            new Question(member, revision),
            _ -> NaiveEvaluator.evaluate(member, store.at(revision)));
    assertThat(comparable(state.results().get(name)))
        .as("%s, pushed at %d and checked at %d", member, state.revision(), revision)
        .isEqualTo(comparable(expected));
  }

  private static Object comparable(MemberResult result) {
    return result instanceof Failure failure ? failure.code() : result;
  }
}

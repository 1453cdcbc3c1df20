package dev.abreast.kit.check;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.protocol.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The oracle as a model. It takes any commit and query, but needs a small graph, every revision
 * from the first, and one thread.
 */
public final class NaiveModel implements Model {
  private record Question(Member member, long revision) {}

  private final NaiveStore store = new NaiveStore();
  private final Map<Question, MemberResult> answers = new HashMap<>();

  public NaiveGraph newest() {
    return store.newest();
  }

  @Override
  public boolean apply(Commit commit, long revision, long timeMillis) {
    return store.apply(timeMillis, commit).equals(new Committed(revision, timeMillis));
  }

  @Override
  public long timeMillis(long revision) {
    return store.at(revision).timeMillis();
  }

  @Override
  public Outcome outcomeAfter(long revision, long timeMillis, Commit commit) {
    return store.forkAt(revision).apply(timeMillis, commit);
  }

  @Override
  public MemberResult result(Member member, long revision) {
    return answers.computeIfAbsent(
        new Question(member, revision), _ -> NaiveEvaluator.evaluate(member, store.at(revision)));
  }

  @Override
  public boolean agreesWith(Response.Revision told) {
    NaiveStore fork = store.forkAt(told.revision() - 1);
    fork.apply(told.timeMillis(), new Commit(List.of(), told.changes()));
    return fork.newest().equals(store.at(told.revision()));
  }
}

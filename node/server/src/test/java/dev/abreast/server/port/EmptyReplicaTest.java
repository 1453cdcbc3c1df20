package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.Replication;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node with no revision gives commits an author, though its cluster's level records none. */
class EmptyReplicaTest extends WithBackend {
  private static final Grant ANN =
      new Grant(Role.WRITE, "ann", new Caller(Map.of(), false), Long.MAX_VALUE);
  private static final Change PUT = new Change.Put(new VertexId("Truck", 1L), Update.NONE);

  @AutoClose private final Graph leader = new Graph(GraphOptions.DEFAULT, FeatureLevel.TEN);

  static Stream<Change> changes() {
    return Stream.of(PUT, new Change.Cypher(new Member("CREATE (:Truck)")));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aCommitAppliesOnceAndItsResendGetsTheFirstOutcome(Change change) {
    Outcome first = commit(change, true);

    assertThat(first).isInstanceOf(Committed.class);
    assertThat(commit(change, true)).isEqualTo(first);
    assertThat(leader.revision()).isEqualTo(1);
  }

  @Test
  void oneThatALaterCommitMayHavePassedIsLeftToItsClient() {
    assertThat(((Failure) commit(PUT, false)).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(leader.revision()).isZero();
  }

  private Outcome commit(Change change, boolean isLatest) {
    CommitEncoder commit = backend.encoder(new CommitCodec(), ANN);
    commit.add(change);
    commit.finish(Commit.of().withRetryKey(new RetryKey("w", 1)));
    List<Outcome> outcomes = new ArrayList<>();
    underLeader()
        .commit(commit, Runnable::run, () -> isLatest, () -> true, () -> false, outcomes::add);
    assertThat(outcomes).hasSize(1);
    return outcomes.getFirst();
  }

  @SuppressWarnings("unchecked") // That is the last parameter of Replication.commit.
  private Backend underLeader() {
    InvocationHandler forwards =
        (_, method, arguments) -> {
          if (method.getName().equals("commit")) {
            ((Consumer<Outcome>) arguments[2]).accept(fromLeader((byte[]) arguments[0]));
          }
          return null;
        };
    var replication =
        (Replication)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Replication.class}, forwards);
    return new Backend(
        "test", replication, engine, backend.gate(), backend.traffic(), backend.background());
  }

  /** A refusal from another node counts by its message, whatever else that node adds to it. */
  private Outcome fromLeader(byte[] commit) {
    Outcome outcome = leader.apply(0, List.of(commit)).outcomes().getFirst();
    return outcome instanceof Failure failure
        ? new Failure(failure.code(), failure.message(), failure.index(), 0, Failure.NONE)
        : outcome;
  }
}

package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LogStackTest {
  static final String SCENE = "CREATE (:A {id: 1, note: 'fine'})";
  static final String DEEPEST =
      "MATCH " + "(:A), ".repeat(990) + "(z:A) WHERE z.note =~ '.{0,1000}' SET z.seen = true";

  @Test
  void aStatementNeedsNoNewThread() {
    byte[] commit =
        CommitCodec.encode(Commit.of(new Change.Cypher(new Member("CREATE (:A {id: 1})"))));
    var stamp = new Stamp(FeatureLevel.SIX, 0, 0, Stamp.NO_LIMIT, Stamp.NO_LIMIT);
    InheritableThreadLocal<Boolean> atTheLimit =
        new InheritableThreadLocal<>() {
          @Override
          protected Boolean childValue(Boolean parent) {
            throw new IllegalStateException("unable to create native thread");
          }
        };
    GraphMachine machine = GraphMachine.offline();
    machine.publish();
    atTheLimit.set(true);
    try {
      machine.apply(
          new Entry(stamp, Turn.NONE, List.of(commit)).encode(), null, () -> {}, () -> {});
      assertThat(machine.head().revision()).isEqualTo(1);
    } finally {
      atTheLimit.remove();
      machine.close();
    }
  }

  @Test
  void theDeepestStatementNeedsNoStackOfWhoeverAppliesTheLog() {
    List<byte[]> commits =
        Stream.of(SCENE, DEEPEST)
            .map(text -> CommitCodec.encode(Commit.of(new Change.Cypher(new Member(text)))))
            .toList();
    var stamp = new Stamp(FeatureLevel.SIX, 0, 0, Stamp.NO_LIMIT, Stamp.NO_LIMIT);
    ByteBuffer entry = new Entry(stamp, Turn.NONE, commits).encode();
    GraphMachine machine = GraphMachine.offline();
    try {
      CompletableFuture.runAsync(
              () -> machine.apply(entry, null, () -> {}, () -> {}),
              Thread.ofPlatform().stackSize(160 << 10)::start)
          .join();
      assertThat(machine.head().revision()).isEqualTo(2);
    } finally {
      machine.close();
    }
  }
}

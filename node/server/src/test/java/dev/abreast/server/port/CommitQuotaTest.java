package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Outcome;
import dev.abreast.replication.raft.CommitRoom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CommitQuotaTest {
  private CommitQuota quota = new CommitQuota(new CommitRoom(2L << 30));
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final Queue<Consumer<Outcome>> inFlight = new ArrayDeque<>();
  private final List<Integer> sent = new ArrayList<>();
  private final List<Outcome> answers = new ArrayList<>();

  @Test
  void oneSubjectsCommitsGoAFewAtATimeInOrderAndHoldUpNoOthers() {
    IntStream.range(0, 100).forEach(number -> send("greedy", number, 100));
    send("ann", -1, 100);
    assertThat(sent).hasSize(CommitQuota.MOST_IN_FLIGHT + 1).endsWith(-1);

    while (!inFlight.isEmpty()) {
      inFlight.remove().accept(new Committed(1, 0));
      runThread();
    }
    assertThat(sent.stream().filter(number -> number >= 0)).hasSize(100).isSorted();
    assertThat(answers).hasSize(101);
  }

  @Test
  void whatWaitsIsBoundedAndItsRoomComesBack() {
    IntStream.range(0, 3).forEach(number -> send("greedy", number, 15 << 20));
    assertThat(answers.stream().map(outcome -> ((Failure) outcome).code()))
        .containsExactly(ErrorCode.OVERLOADED);

    inFlight.remove().accept(new Committed(1, 0));
    send("greedy", 3, 15 << 20);
    assertThat(sent).containsExactly(0, 1, 3);
  }

  @Test
  void onASmallNodeASubjectLeavesRoomAndCanSendTheLargestCommit() {
    var room = new CommitRoom(640 << 20);
    quota = new CommitQuota(room);
    IntStream.range(0, 4).forEach(number -> send("greedy", number, 7 << 20));
    assertThat(sent.size() * (7L << 20)).isLessThan(room.pendingBytes());

    send("ann", -1, Limits.REQUEST_BYTES + 100);
    assertThat(sent).endsWith(-1);
  }

  @Test
  void allSubjectsTogetherAreBoundedAndAreSlowedDownBeforeTheyAreRefused() {
    quota = new CommitQuota(new CommitRoom(256 << 20));
    IntStream.range(0, 20).forEach(number -> send("greedy", number, 1 << 20));
    assertThat(quota.isCrowded()).isFalse();
    answers.clear();

    IntStream.range(0, 16).forEach(number -> send("user" + number, number, 1 << 20));
    assertThat(quota.isCrowded()).isTrue();
    assertThat(answers).isEmpty();

    IntStream.range(16, 100).forEach(number -> send("user" + number, number, 1 << 20));
    assertThat(answers).hasSize(100 - 32);

    while (!inFlight.isEmpty()) {
      inFlight.remove().accept(new Committed(1, 0));
      runThread();
    }
    assertThat(quota.isCrowded()).isFalse();
  }

  private void send(String subject, int number, int bytes) {
    quota.send(
        subject,
        bytes,
        thread::add,
        end -> {
          sent.add(number);
          inFlight.add(end);
        },
        answers::add);
    runThread();
  }

  private void runThread() {
    while (!thread.isEmpty()) {
      thread.remove().run();
    }
  }
}

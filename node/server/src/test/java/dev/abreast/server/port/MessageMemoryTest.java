package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.Caller;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageMemoryTest {
  private static final long BYTES = 1000;

  private final ConnectionCounts counts = new ConnectionCounts(1000, 1000);

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 32})
  void theConnectionsOfOneSubjectLeaveRoomForAnother(int places) {
    var memory = new MessageMemory(Allowances.of(places * BYTES));
    List<MessageMemory.Share> taken = takeAll(memory, Role.CONSOLE);

    assertThat(taken).hasSizeBetween(places / 2, places - 1);
    var other = Objects.requireNonNull(memory.tryTake(connect(Role.CONSOLE, "bob"), BYTES));

    other.release();
    taken.forEach(MessageMemory.Share::release);
    assertThat(takeAll(memory, Role.CONSOLE)).hasSameSizeAs(taken);
  }

  @Test
  void aBackEndMayUseItAll() {
    assertThat(takeAll(new MessageMemory(Allowances.of(4 * BYTES)), Role.WRITE)).hasSize(4);
  }

  @Test
  void aSubjectWaitsForItsOwnUploadUntilThatStalls() {
    var memory = new MessageMemory(Allowances.of(2 * BYTES));
    EmbeddedChannel sending = connect(Role.CONSOLE, "ann");
    Channel waiting = connect(Role.CONSOLE, "ann");
    sending.freezeTime();
    var share = Objects.requireNonNull(memory.tryTake(sending, BYTES));

    for (int seconds = 6; seconds <= 30; seconds += 6) {
      share.noteProgress(1);
      sending.advanceTimeBy(6, TimeUnit.SECONDS);
      assertThat(memory.tryTake(waiting, BYTES)).isNull();
      sending.runPendingTasks();
      assertThat(sending.isOpen()).isTrue();
    }
    sending.advanceTimeBy(6, TimeUnit.SECONDS);
    assertThat(memory.tryTake(waiting, BYTES)).isNull();
    sending.runPendingTasks();
    assertThat(sending.isOpen()).isFalse();
  }

  @Test
  void aSubjectThatWaitsForItsOwnUploadDoesNotEndItWhenOthersFillTheRest() {
    var memory = new MessageMemory(Allowances.of(2 * BYTES));
    EmbeddedChannel sending = connect(Role.CONSOLE, "ann");
    EmbeddedChannel stalled = connect(Role.CONSOLE, "bob");
    var share = Objects.requireNonNull(memory.tryTake(sending, BYTES));
    assertThat(memory.tryTake(stalled, BYTES)).isNotNull();
    List.of(sending, stalled).forEach(channel -> channel.advanceTimeBy(11, TimeUnit.SECONDS));
    sending.freezeTime();
    share.noteProgress(1);

    assertThat(memory.tryTake(connect(Role.CONSOLE, "ann"), BYTES)).isNull();

    List.of(sending, stalled).forEach(EmbeddedChannel::runPendingTasks);
    assertThat(sending.isOpen()).isTrue();
    assertThat(stalled.isOpen()).isFalse();
  }

  private List<MessageMemory.Share> takeAll(MessageMemory memory, Role role) {
    return Stream.generate(() -> connect(role, "ann"))
        .limit(100)
        .flatMap(channel -> Stream.ofNullable(memory.tryTake(channel, BYTES)))
        .toList();
  }

  private EmbeddedChannel connect(Role role, String subject) {
    var channel = new EmbeddedChannel();
    counts.admit(channel, new Grant(role, subject, Caller.ANONYMOUS, Long.MAX_VALUE));
    return channel;
  }
}

package dev.abreast.server.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.budget.WorkMemory;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.Request;
import dev.abreast.server.access.Grant;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long requests and answers, on connections whose threads and sockets the test steps. */
class HttpConnectionTest extends WithBackend {
  private static final int PIECE_BYTES = 16 << 10;
  private static final long BEGINNINGS_BYTES = 1 << 20;
  private static final int BACKLOGS_BYTES = 200_000;

  private final MessageMemory shares = new MessageMemory(Allowances.of(Limits.REQUEST_BYTES));
  private Beginnings beginnings = new Beginnings(Allowances.of(BEGINNINGS_BYTES));
  private final Backlogs backlogs = new Backlogs(Allowances.of(BACKLOGS_BYTES));
  private final List<CompletableFuture<Reply>> replies = new ArrayList<>();
  private final List<String> bodies = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(shares.usedBytes()).isZero();
    beginnings.add(BEGINNINGS_BYTES);
    assertThat(beginnings.isFull()).as("whether anything is still counted").isFalse();
  }

  @Test
  void aLargeRequestIsCancelledWhenItsClientLeaves() {
    EmbeddedChannel channel = post(100_000, 100_000);

    var _ = channel.close();

    assertThat(replies.getFirst()).isCancelled();
  }

  @Test
  void pipelinedRequestsAreAnsweredInTurnAndNoMoreAreReadMeanwhile() {
    EmbeddedChannel channel = post(0, 0);
    int count = 300;
    String request = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\n%03d";
    String all = IntStream.range(0, count).mapToObj(request::formatted).collect(joining());
    // A read may end within a line, and another may follow before the connection is stopped.
    channel.writeInbound(
        Unpooled.copiedBuffer(all.substring(0, 10_000), US_ASCII),
        Unpooled.copiedBuffer(all.substring(10_000), US_ASCII));

    for (int i = 0; i <= count; i++) {
      assertThat(replies).hasSize(i + 1);
      assertThat(channel.config().isAutoRead()).isEqualTo(i == count);
      replies.getLast().complete(Reply.json(new byte[0]));
      channel.runPendingTasks();
      while (unsent(channel).remove()) {
        channel.runPendingTasks();
      }
    }

    assertThat(channel.isOpen()).isTrue();
    assertThat(bodies.subList(1, count + 1))
        .isEqualTo(IntStream.range(0, count).mapToObj("%03d"::formatted).toList());
  }

  @Test
  void aLongAnswerIsCutOnlyOnceItsClientHasStoppedReading() {
    EmbeddedChannel channel = post(0, 0);
    replies.getFirst().complete(Reply.json(new byte[1 << 20]));
    channel.runPendingTasks();

    for (int minutes = 2; minutes <= 6; minutes += 2) {
      unsent(channel).removeBytes(100_000);
      channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
      assertThat(channel.isOpen()).isTrue();
    }
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aCrowdOfLongRequestsIsReadOnlyAsFarAsItsMemoryGoes() {
    int length = 20 * PIECE_BYTES;
    List<Integer> read = new ArrayList<>();
    while (!beginnings.isFull() && channels.size() < 100) {
      read.add(send(post(length, 0), length - 1));
    }
    assertThat(read.getFirst()).as("the one with a share").isEqualTo(length - 1);
    assertThat(read.get(1)).as("before the crowd").isGreaterThan(100_000);
    assertThat(read.subList(7, read.size() - 1)).hasSizeGreaterThan(10).containsOnly(PIECE_BYTES);
    ByteBuf refusal = (ByteBuf) unsent(channels.getLast()).current();
    assertThat(refusal.toString(US_ASCII)).startsWith("HTTP/1.1 429");
    assertThat(unsent(channels.get(7)).isEmpty()).isTrue();
    post(1000, 1000);
    assertThat(replies).as("a short request").hasSize(1);

    var _ = channels.getFirst().close();
    EmbeddedChannel waiting = channels.get(7);
    waiting.advanceTimeBy(1, TimeUnit.SECONDS);
    waiting.runScheduledPendingTasks();
    send(waiting, length - PIECE_BYTES);
    assertThat(replies).hasSize(2);
  }

  @Test
  void requestsMayStillWaitWhenOtherUsesHaveTakenTheRoomOfThoseBeforeThem() {
    var account = new BufferAccount(BEGINNINGS_BYTES);
    beginnings = new Beginnings(account.allow(BEGINNINGS_BYTES));
    int length = 20 * PIECE_BYTES;
    for (int i = 0; i < 4; i++) {
      post(length, length - 1);
    }
    BufferAccount.Allowance other = account.allow(0);
    other.add(BEGINNINGS_BYTES);

    List<Boolean> waits =
        Stream.generate(() -> unsent(post(length, length - 1)).isEmpty()).limit(20).toList();

    assertThat(waits.subList(0, 15)).containsOnly(true);
    assertThat(waits.subList(16, 20)).as("past a quarter of their room").containsOnly(false);
    other.add(-BEGINNINGS_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"100, 11, true", "0, 11, false", "100, 61, false"})
  void aSlowUploadKeepsItsShareForAMinuteAgainstOneThatIsNoFaster(
      int otherSeconds, int heldSeconds, boolean goesOn) {
    EmbeddedChannel slow = post(30 * PIECE_BYTES, 19 * PIECE_BYTES);
    slow.advanceTimeBy(heldSeconds, TimeUnit.SECONDS);
    slow.freezeTime();
    send(slow, PIECE_BYTES);

    EmbeddedChannel other = post(30 * PIECE_BYTES, PIECE_BYTES);
    other.advanceTimeBy(otherSeconds, TimeUnit.SECONDS);
    send(other, 29 * PIECE_BYTES);
    slow.runPendingTasks();

    assertThat(slow.isOpen()).isEqualTo(goesOn);
  }

  @Test
  void aSlowUploadMakesWayForOneThatIsNoFasterIfItCanGoOn() {
    beginnings = new Beginnings(Allowances.of(2 * BEGINNINGS_BYTES));
    EmbeddedChannel slow = post(11 * PIECE_BYTES, 9 * PIECE_BYTES);
    slow.advanceTimeBy(11, TimeUnit.SECONDS);
    slow.freezeTime();
    send(slow, PIECE_BYTES);

    EmbeddedChannel other = post(12 * PIECE_BYTES, PIECE_BYTES);
    other.advanceTimeBy(100, TimeUnit.SECONDS);
    int sent = PIECE_BYTES + send(other, 11 * PIECE_BYTES);
    assertThat(replies).isEmpty();
    slow.runPendingTasks();
    other.advanceTimeBy(1, TimeUnit.SECONDS);
    other.runScheduledPendingTasks();
    send(other, 12 * PIECE_BYTES - sent);

    assertThat(replies).hasSize(1);
    assertThat(slow.isOpen()).isTrue();
    assertThat(unsent(slow).isEmpty()).isTrue();
  }

  @Test
  void slowUploadsLeaveRoomForARequestThatArrivesPromptly() {
    post(1 << 20, 200_000);
    int length = 4 * PIECE_BYTES;
    List<EmbeddedChannel> slow =
        Stream.generate(() -> post(length, PIECE_BYTES))
            .limit(BEGINNINGS_BYTES * 2 / 5 / PIECE_BYTES)
            .toList();
    assertThat(slow).allMatch(channel -> channel.config().isAutoRead());
    for (EmbeddedChannel channel : slow.subList(0, 6)) {
      channel.advanceTimeBy(5, TimeUnit.SECONDS);
      send(channel, 2 * PIECE_BYTES);
    }
    assertThat(slow.get(5).config().isAutoRead()).isFalse();

    EmbeddedChannel prompt = post(length, 0);
    prompt.freezeTime();
    send(prompt, length);

    assertThat(replies).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"10, true", "20, false"})
  void aSlowUploadGivesUpItsShareAndGoesOnIfThereIsRoom(int pieces, boolean goesOn) {
    EmbeddedChannel slow = post((pieces + 2) * PIECE_BYTES, (pieces - 1) * PIECE_BYTES);
    slow.advanceTimeBy(11, TimeUnit.SECONDS);
    slow.freezeTime();
    send(slow, PIECE_BYTES);

    assertThat(shares.tryTake(post(1, 0), Limits.REQUEST_BYTES)).isNull();
    slow.runPendingTasks();
    assertThat(slow.isOpen()).isEqualTo(goesOn);

    post(1 << 20, 1 << 20);
    assertThat(replies).as("another, which keeps the share").hasSize(1);
    if (goesOn) {
      send(slow, 2 * PIECE_BYTES);
      assertThat(replies).hasSize(2);
    }
  }

  @Test
  void unsentShortAnswersHaveATotalAndThoseThatAreBeingReadGoLast() {
    for (int i = 0; i < 5; i++) {
      postForAQuarter();
      unsent(channels.getFirst()).removeBytes(1000);
    }
    channels.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(channels)
        .map(EmbeddedChannel::isOpen)
        .containsExactly(true, false, true, true, true);
  }

  @Test
  void answersThatHaveLeftNoLongerCount() {
    for (int i = 0; i < 9; i++) {
      EmbeddedChannel channel = postForAQuarter();
      while (i > 0 && !unsent(channel).isEmpty()) {
        unsent(channel).remove();
      }
      channels.forEach(EmbeddedChannel::runPendingTasks);
    }

    assertThat(channels).allMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void aConnectionGivesWayAtOnceThoughTlsWouldPutOffItsClose() {
    postForAQuarter()
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });
    for (int i = 0; i < 4; i++) {
      postForAQuarter();
    }
    channels.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(channels)
        .map(EmbeddedChannel::isOpen)
        .containsExactly(false, true, true, true, true);
  }

  private EmbeddedChannel postForAQuarter() {
    EmbeddedChannel channel = post(0, 0);
    replies.getLast().complete(Reply.json(new byte[BACKLOGS_BYTES / 4 - 1000]));
    channel.runPendingTasks();
    return channel;
  }

  @Test
  void stalledShortRequestsHaveATotalAndWholeOnesLeaveIt() {
    // Twenty fit, each with the objects of its two headers and two pieces.
    int sent = BACKLOGS_BYTES / 20 - 100 - 4 * 160;
    for (int i = 0; i < 30; i++) {
      EmbeddedChannel channel = post(sent + 1, sent);
      channel.pipeline().fireChannelReadComplete();
      if (i < 5) {
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
      }
    }
    channels.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(channels)
        .filteredOn(channel -> !channel.isOpen())
        .isEqualTo(channels.subList(5, 10));
  }

  @Test
  void aCommitThatFitsOnlyWithoutItsDecodingIsTooLarge() {
    CommitEncoder encoder = backend.encoder(new CommitCodec(), Grant.UNRESTRICTED);
    encoder.add(
        new Change.Put(new VertexId("A", 1), Update.setting(Map.of("a", "x".repeat(1 << 20)))));
    WorkMemory.Charge decoding = engine.context.work.newCharge();
    decoding.add(6 << 20);

    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(() -> Backend.finish(encoder, new Request.Commit(1, Commit.of()), decoding))
        .satisfies(refused -> assertThat(refused.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @Test
  void whatDecodingHasFreedLeavesRoomForItsCommit() {
    WorkMemory.Charge decoding = engine.context.work.newCharge();
    decoding.add(6 << 20);
    decoding.add(-(6 << 20));

    engine.context.work.newCharge().add(3 << 20);

    assertThat(engine.context.work.bytes()).isEqualTo(3 << 20);
  }

  /** Opens a connection, and sends a request's head and so much of its body. */
  private EmbeddedChannel post(int length, int sent) {
    var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channels.add(channel);
    var thread = new SocketThread(channel.eventLoop(), backend);
    var control = new ReadControl(channel, shares, beginnings, thread);
    Route.Endpoint waits =
        body -> {
          bodies.add(new String(body.bytes(), US_ASCII));
          replies.add(new CompletableFuture<>());
          return replies.getLast();
        };
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            },
            new Backlog(channel, backlogs, backend.traffic().answers, control, null, thread),
            control);
    List<Route> routes = List.of(new Route(HttpMethod.POST, "/", null, waits));
    HttpConnection.addTo(channel.pipeline(), backend, routes, thread, control);
    String head = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + length + "\r\n\r\n";
    channel.writeInbound(Unpooled.copiedBuffer(head, US_ASCII));
    send(channel, sent);
    return channel;
  }

  /** What the node has written. The socket takes none of it by itself. */
  private static ChannelOutboundBuffer unsent(EmbeddedChannel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    unsent.addFlush();
    return unsent;
  }

  /** Sends bytes for as long as the connection is read, and says how many. */
  private static int send(EmbeddedChannel channel, int bytes) {
    int sent = 0;
    while (sent < bytes && channel.config().isAutoRead() && unsent(channel).isEmpty()) {
      int piece = Math.min(PIECE_BYTES, bytes - sent);
      channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[piece]));
      sent += piece;
    }
    return sent;
  }
}

package dev.abreast.server.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stalled connection counts of the bytes that its decoders keep. */
class BacklogTest extends WithBackend {
  private static final String POST =
      "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 5\r\n\r\nhello";
  private static final String PONG = "\u008a\u0080\0\0\0\0";
  private static final String RECORD = "\u0016\3\3\u001f\0";
  private static final int ROOM = 1000;

  private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private final MessageMemory shares = new MessageMemory(Allowances.of(Limits.REQUEST_BYTES));
  private final MessageMemory answers = new MessageMemory(Allowances.of(Limits.REQUEST_BYTES));
  private final Beginnings beginnings = new Beginnings(Allowances.of(1 << 20));
  private Backlogs backlogs = new Backlogs(Allowances.of(ROOM));

  @AfterEach
  void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void whatFollowsARequestInItsReadCountsWhereverTheReadsAreCut() {
    for (int first = 0; first < POST.length(); first++) {
      for (int more = 0; more <= POST.length(); more++) {
        backlogs = new Backlogs(Allowances.of(ROOM));
        EmbeddedChannel channel = http();
        read(channel, POST.substring(0, first), 0);
        read(channel, POST.substring(first) + POST.substring(0, more), 2 * ROOM);

        assertThat(channel.isOpen())
            .as("cut at %d, with %d more", first, more)
            .isEqualTo(more == 0 || more == POST.length());
      }
    }
  }

  @Test
  void whatFollowsAMessageInItsReadCountsUnlessItIsWhole() {
    String message = frame(100);
    for (String more :
        List.of("", PONG, message, message.substring(0, 3), message.substring(0, 50))) {
      backlogs = new Backlogs(Allowances.of(ROOM));
      EmbeddedChannel channel = webSocket();
      read(channel, message.substring(0, 20), 0);
      read(channel, message.substring(20) + more, 2 * ROOM);

      assertThat(channel.isOpen()).isEqualTo(List.of("", PONG, message).contains(more));
    }
  }

  @Test
  void theStartOfAMessageDoesNotKeepTheRoomOfALongOne() {
    backlogs = new Backlogs(Allowances.of(1 << 20));
    EmbeddedChannel channel = webSocket();
    long before = memory.metric().usedDirectMemory();
    String next = frame(200);
    String bytes = frame(60_000) + next.substring(0, 20);
    for (int at = 0; at < bytes.length(); at += 16_000) {
      read(channel, bytes.substring(at, Math.min(at + 16_000, bytes.length())), 0);
    }
    assertThat(memory.metric().usedDirectMemory() - before).isLessThan(ROOM);

    read(channel, next.substring(20), 0);
    assertThat(messages).containsExactly("x".repeat(60_000), "x".repeat(200));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allUnsentAnswersCountUnlessTheyHaveAShare(boolean haveShare) {
    backlogs = new Backlogs(Allowances.of(1 << 20));
    EmbeddedChannel channel = open(null);
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext stalled) {}
            });
    if (haveShare) {
      assertThat(answers.tryTake(channel, 1_500_000)).isNotNull();
    }

    for (int i = 0; i < 100 && channel.isOpen(); i++) {
      var _ = channel.writeAndFlush(channel.alloc().directBuffer(15_000).writeZero(15_000));
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isEqualTo(haveShare);
  }

  @Test
  void partOfATlsRecordCounts() throws Exception {
    for (int sent : List.of(ROOM / 2, 2 * ROOM)) {
      backlogs = new Backlogs(Allowances.of(ROOM));
      EmbeddedChannel channel = open(tls());

      read(channel, RECORD + "x".repeat(sent), 0);

      assertThat(channel.isOpen()).isEqualTo(sent < ROOM);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 10_000})
  void aRequestThatMustGiveWayIsRefusedAndFreed(int sent) {
    EmbeddedChannel channel = http();
    StringBuilder answer = answerOf(channel);
    long before = memory.metric().usedDirectMemory();

    read(channel, longPost().substring(0, sent), 2 * ROOM);
    read(channel, longPost().substring(sent), 0);

    assertThat(answer).startsWith("HTTP/1.1 429").containsOnlyOnce("overloaded");
    assertThat(channel.isOpen()).as("so that no reset overtakes the refusal").isTrue();
    assertThat(memory.metric().usedDirectMemory()).isLessThanOrEqualTo(before);
  }

  @Test
  void aBodyThatArrivesInShortReadsDoesNotKeepTheirBuffers() {
    backlogs = new Backlogs(Allowances.of(1 << 20));
    EmbeddedChannel channel = http();
    long before = memory.metric().usedDirectMemory();

    for (int sent = 0; sent < 50_000; sent += 500) {
      read(channel, longPost().substring(sent, sent + 500), 16 << 10);
    }

    assertThat(channel.isOpen()).isTrue();
    assertThat(memory.metric().usedDirectMemory() - before).isBetween(49_000L, 51_000L);
  }

  @Test
  void aLongRequestThatCannotWaitIsFreedWithItsRefusal() {
    backlogs = new Backlogs(Allowances.of(1 << 20));
    beginnings.add(2 << 20);
    EmbeddedChannel channel = http();
    assertThat(shares.tryTake(channel, Limits.REQUEST_BYTES)).isNotNull();
    StringBuilder answer = answerOf(channel);
    long before = memory.metric().usedDirectMemory();

    read(channel, longPost().substring(0, 20_000), 0);

    assertThat(answer).startsWith("HTTP/1.1 429");
    assertThat(memory.metric().usedDirectMemory()).isLessThanOrEqualTo(before);
  }

  @Test
  void aRequestThatLosesItsShareWhileItStillArrivesIsRefused() {
    backlogs = new Backlogs(Allowances.of(1 << 20));
    beginnings.add(1 << 20);
    EmbeddedChannel channel = http();
    StringBuilder answer = answerOf(channel);
    read(channel, longPost().substring(0, 20_000), 0);
    channel.advanceTimeBy(11, TimeUnit.SECONDS);
    read(channel, "x", 0);

    assertThat(shares.tryTake(channel, Limits.REQUEST_BYTES)).isNull();
    channel.runPendingTasks();

    assertThat(answer).startsWith("HTTP/1.1 429");
    assertThat(channel.isOpen()).isTrue();
    assertThat(shares.usedBytes()).isZero();
  }

  @Test
  void aMessageThatMustGiveWayIsRefusedAndFreed() {
    EmbeddedChannel channel = open(null);
    ReadControl control = channel.pipeline().get(ReadControl.class);
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(control),
            new WebSocketFrameAggregator(Limits.REQUEST_BYTES),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                messages.add(((Failure) event).code().name());
                control.discardTheRest();
              }
            });
    String firstFragment = "\u0001" + frame(200).substring(1);

    read(channel, firstFragment + "\0" + frame(5000).substring(1, 2 * ROOM), 0);

    assertThat(messages).containsExactly("OVERLOADED");
    assertThat(channel.isOpen()).isTrue();
    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(memory.metric().usedDirectMemory()).isZero();
  }

  @Test
  void aConnectionThatHasHadItsLastAnswerKeepsNoPartOfATlsRecord() throws Exception {
    EmbeddedChannel channel = open(tls());
    read(channel, RECORD + "x".repeat(ROOM / 2), 0);

    channel.pipeline().get(ReadControl.class).discardTheRest();
    read(channel, "x".repeat(2 * ROOM), 0);

    assertThat(channel.isOpen()).isTrue();
    assertThat(memory.metric().usedDirectMemory()).isZero();
  }

  @Test
  void theTotalHoldsWhileAThreadReadsManySocketsWithNoPauseForItsTasks() throws Exception {
    var loop = new EmbeddedChannel();
    var thread = new SocketThread(loop.eventLoop(), backend);
    for (int i = 0; i < 20; i++) {
      read(open(tls(), thread), RECORD + "x".repeat(ROOM / 3), 0);
    }

    assertThat(memory.metric().usedDirectMemory()).isLessThanOrEqualTo(ROOM);
    assertThat(channels.getLast().isOpen()).isTrue();
  }

  private static Tls tls() throws Exception {
    SSLEngine server = SSLContext.getDefault().createSSLEngine();
    server.setUseClientMode(false);
    return new Tls(server);
  }

  private static String longPost() {
    return POST.replace(": 5", ": 60005") + "x".repeat(60_000);
  }

  /** Takes what the node writes. No write ends, since lingering needs a real socket. */
  private static StringBuilder answerOf(EmbeddedChannel channel) {
    var answer = new StringBuilder();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                answer.append(((ByteBuf) bytes).toString(ISO_8859_1));
                ((ByteBuf) bytes).release();
              }
            });
    return answer;
  }

  /** A text frame with a mask of zeros. */
  private static String frame(int length) {
    String size =
        length < 126
            ? "" + (char) (0x80 | length)
            : "\u00fe" + (char) (length >> 8) + (char) (length & 0xff);
    return "\u0081" + size + "\0\0\0\0" + "x".repeat(length);
  }

  /** A {@link SocketConnection} needs a real socket, so this tells of frames as it would. */
  private EmbeddedChannel webSocket() {
    EmbeddedChannel channel = open(null);
    ReadControl control = channel.pipeline().get(ReadControl.class);
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(control),
            new SimpleChannelInboundHandler<WebSocketFrame>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
                if (frame instanceof PongWebSocketFrame) {
                  control.disregard(PONG.length());
                } else {
                  control.requestRead();
                  messages.add(frame.content().toString(ISO_8859_1));
                }
              }
            });
    return channel;
  }

  private EmbeddedChannel http() {
    EmbeddedChannel channel = open(null);
    ReadControl control = channel.pipeline().get(ReadControl.class);
    var thread = new SocketThread(channel.eventLoop(), backend);
    HttpConnection.addTo(channel.pipeline(), backend, List.of(), thread, control);
    return channel;
  }

  private EmbeddedChannel open(@Nullable Tls tls) {
    return open(tls, null);
  }

  private EmbeddedChannel open(@Nullable Tls tls, @Nullable SocketThread shared) {
    var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channel.config().setAllocator(memory);
    channels.add(channel);
    var thread = shared == null ? new SocketThread(channel.eventLoop(), backend) : shared;
    var control = new ReadControl(channel, shares, beginnings, thread);
    channel.pipeline().addLast(new Backlog(channel, backlogs, answers, control, tls, thread));
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    channel.pipeline().addLast(control);
    return channel;
  }

  /** One read, into a buffer with at least this much room. */
  private static void read(EmbeddedChannel channel, String bytes, int room) {
    ByteBuf buffer = channel.alloc().directBuffer(Math.max(room, bytes.length()));
    channel.writeInbound(buffer.writeBytes(bytes.getBytes(ISO_8859_1)));
    channel.runPendingTasks();
    channel.releaseOutbound();
  }
}

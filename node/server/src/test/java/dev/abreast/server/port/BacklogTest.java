package dev.abreast.server.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a stalled connection counts of the bytes that its decoders keep. */
class BacklogTest extends WithBackend {
  private static final String POST =
      "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 5\r\n\r\nhello";
  private static final String PONG = "\u008a\u0080\0\0\0\0";
  private static final int ROOM = 1000;

  private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private Backlogs backlogs = new Backlogs(ROOM);

  @AfterEach
  void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void whatFollowsARequestInItsReadCountsWhereverTheReadsAreCut() {
    for (int first = 0; first < POST.length(); first++) {
      for (int more = 0; more <= POST.length(); more++) {
        backlogs = new Backlogs(ROOM);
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
      backlogs = new Backlogs(ROOM);
      EmbeddedChannel channel = webSocket();
      read(channel, message.substring(0, 20), 0);
      read(channel, message.substring(20) + more, 2 * ROOM);

      assertThat(channel.isOpen()).isEqualTo(List.of("", PONG, message).contains(more));
    }
  }

  @Test
  void theStartOfAMessageDoesNotKeepTheRoomOfALongOne() {
    backlogs = new Backlogs(1 << 20);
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

  @Test
  void partOfATlsRecordCounts() throws Exception {
    for (int sent : List.of(ROOM / 2, 2 * ROOM)) {
      backlogs = new Backlogs(ROOM);
      SSLEngine server = SSLContext.getDefault().createSSLEngine();
      server.setUseClientMode(false);
      EmbeddedChannel channel = open(new Tls(server));

      read(channel, "\u0016\3\3\u001f\0" + "x".repeat(sent), 0);

      assertThat(channel.isOpen()).isEqualTo(sent < ROOM);
    }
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
    channel
        .pipeline()
        .addLast(
            new HttpReads(control),
            new HttpServerCodec(),
            new BodyAggregator(backend.gate()),
            new HttpConnection(
                backend, List.of(), new SocketThread(channel.eventLoop(), backend), control));
    return channel;
  }

  private EmbeddedChannel open(@Nullable Tls tls) {
    var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    channel.config().setAllocator(memory);
    channels.add(channel);
    var thread = new SocketThread(channel.eventLoop(), backend);
    var control =
        new ReadControl(
            channel, new MessageMemory(Limits.REQUEST_BYTES), new Beginnings(1 << 20), thread);
    channel.pipeline().addLast(new Backlog(channel, backlogs, control, tls, thread));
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

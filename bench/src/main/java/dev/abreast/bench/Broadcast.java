package dev.abreast.bench;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.net.BareServer;
import dev.abreast.bench.net.Dialer;
import dev.abreast.bench.net.Socket;
import dev.abreast.bench.net.Target;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The floor under a hot commit: the time to write one ready-made message to many sockets, and read
 * it as a console does. This process holds both ends. Rounds start on the wall clock's half
 * seconds, so several processes on one machine broadcast together without talking.
 */
public final class Broadcast implements Socket.Listener {
  private static final long ROUND_MILLIS = 500;
  private static final int DIALS_PER_ROUND = 1500;
  private static final int WARMUP_ROUNDS = 2;

  /** Each list belongs to its loop. */
  private final Map<EventLoop, List<ChannelHandlerContext>> accepted = new ConcurrentHashMap<>();

  private final AtomicInteger connected = new AtomicInteger();
  private final LongAdder undelivered = new LongAdder();
  private final LongAccumulator lastReadNanos = new LongAccumulator(Math::max, 0);
  private final ByteBuf frame;
  private volatile @Nullable String closeReason;

  private Broadcast(int bytes) {
    EmbeddedChannel encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(false));
    encoder.writeOutbound(new TextWebSocketFrame("x".repeat(bytes)));
    frame = Unpooled.directBuffer();
    for (ByteBuf part; (part = encoder.readOutbound()) != null; part.release()) {
      frame.writeBytes(part);
    }
  }

  /** The nanoseconds until the last socket had the message, by the number of the round. */
  public static SortedMap<Long, Long> measure(
      int sockets, int bytes, int senders, int readers, int count)
      throws IOException, InterruptedException {
    Broadcast broadcast = new Broadcast(bytes);
    SortedMap<Long, Long> rounds = new TreeMap<>();
    try (BareServer server = new BareServer(senders, () -> broadcast.new Acceptor());
        Dialer dialer = new Dialer(Target.open(server.url()), readers)) {
      int dialed = 0;
      while (rounds.size() < WARMUP_ROUNDS + count) {
        long round = System.currentTimeMillis() / ROUND_MILLIS + 1;
        Thread.sleep(Math.max(0, round * ROUND_MILLIS - System.currentTimeMillis()));
        boolean complete = broadcast.connected.get() == sockets;
        long nanos = broadcast.send();
        if (complete) {
          rounds.put(round, nanos);
        }
        for (int i = 0; i < DIALS_PER_ROUND && dialed < sockets; i++, dialed++) {
          dialer.dial(dialer.nextLoop(), server.url(), false, broadcast);
        }
      }
    } finally {
      broadcast.frame.release();
    }
    for (int i = 0; i < WARMUP_ROUNDS; i++) {
      rounds.pollFirstEntry();
    }
    return rounds;
  }

  private long send() throws IOException, InterruptedException {
    long start = Clock.nanos();
    accepted.forEach((loop, sockets) ->
        loop.execute(() -> {
          undelivered.add(sockets.size());
          for (ChannelHandlerContext socket : sockets) {
            var _ = socket.writeAndFlush(frame.retainedDuplicate(), socket.voidPromise());
          }
        }));
    accepted.keySet().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    if (closeReason != null || !Clock.awaitZero(undelivered::sum, Duration.ofSeconds(5))) {
      throw new IOException("the broadcast lost a socket: " + closeReason);
    }
    return lastReadNanos.get() - start;
  }

  @Override
  public void onMessage(byte[] json, long readNanos) {
    lastReadNanos.accumulate(readNanos);
    undelivered.decrement();
  }

  @Override
  public void onClose(String reason, boolean silent, long nanos) {
    closeReason = reason;
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof HandshakeComplete) {
        Channel channel = context.channel();
        // Writing from the pipeline's start passes by every encoder.
        accepted
            .computeIfAbsent(channel.eventLoop(), _ -> new ArrayList<>())
            .add(channel.pipeline().firstContext());
        connected.incrementAndGet();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
      // The reading end reports a socket that fails.
      var _ = context.close();
    }
  }
}

package dev.abreast.replication.peer;

import static dev.abreast.replication.peer.Link.length;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A link over a Netty channel. Senders add to a queue, which the network's thread writes out with
 * one flush for all that it finds. While nothing waits, another thread writes a short message
 * itself, which spares a wake-up. All other state belongs to the network's thread.
 */
// A failed write or close shows as the channel's closing, so their futures say nothing more.
@SuppressWarnings("FutureReturnValueIgnored")
final class SocketLink extends ChannelInboundHandlerAdapter implements Link {
  /** A longer frame is written in pieces. */
  private static final int LONG_FRAME_BYTES = 4 << 20;

  private static final int PIECE_BYTES = 1 << 20;

  private static final long OPEN_TIMEOUT_MILLIS = 5_000;

  @SuppressWarnings("ArrayRecordComponent") // Bytes that are handed on, and never compared.
  private record Unsent(byte[][] frame, Runnable gone) {}

  private final PeerNetwork network;
  private final boolean dialling;
  private final String remote;
  private final Function<Link, Listener> listenerOnOpen;
  private final FrameReader frames = new FrameReader(this::reserve);
  private final Queue<Unsent> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile boolean open;
  private boolean isWritingLongFrame;
  private volatile boolean closed;
  private volatile boolean foreign;
  private volatile @Nullable String remoteClusterId;
  private @Nullable Channel channel;
  private @Nullable Handshake handshake;
  private @Nullable Listener listener;

  /** Null under TLS, and unless the link is open. The lock of this link guards it. */
  private @Nullable SharedSocket shared;

  private SocketLink(
      PeerNetwork network,
      String remote,
      @Nullable Listener dialler,
      Function<Link, Listener> listenerOnOpen) {
    this.network = network;
    this.remote = remote;
    this.dialling = dialler != null;
    this.listener = dialler;
    this.listenerOnOpen = listenerOnOpen;
  }

  static SocketLink dialled(PeerNetwork network, Address to, Listener listener) {
    return new SocketLink(network, to.toString(), listener, _ -> listener);
  }

  static SocketLink accepted(PeerNetwork network, String from, Function<Link, Listener> acceptor) {
    return new SocketLink(network, from, null, acceptor);
  }

  /** Takes charge of a channel that has just been registered. */
  void attach(Channel socket) {
    channel = socket;
    if (closed) {
      socket.close();
      return;
    }
    SslHandler tls = network.security().newTlsHandler(dialling);
    if (tls != null) {
      socket.pipeline().addLast(tls);
    }
    socket.pipeline().addLast(this);
    Runnable giveUp =
        () -> {
          if (!open) {
            fail("it did not answer in " + OPEN_TIMEOUT_MILLIS + " ms");
          }
        };
    socket.eventLoop().schedule(giveUp, OPEN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized void send(byte[]... parts) {
    if (!takes(parts)) {
      return;
    }
    byte[][] frame = frame(parts);
    if (shared != null
        && queuedBytes.get() == 0
        && length(frame) <= SharedSocket.MAX_MESSAGE_BYTES
        && !network.isCurrentThread()) {
      frame = new byte[][] {shared.write(frame)};
    }
    if (length(frame) > 0) {
      enqueue(frame, () -> {});
    }
  }

  @Override
  public synchronized void send(byte[][] parts, Runnable gone) {
    Runnable later = () -> network.execute(gone);
    if (takes(parts)) {
      enqueue(frame(parts), later);
    } else {
      later.run();
    }
  }

  private boolean takes(byte[][] parts) {
    if (!closed && (length(parts) > MAX_MESSAGE_BYTES || queuedBytes.get() > MAX_QUEUED_BYTES)) {
      // Nothing may follow a message that was dropped.
      closed = true;
      network.execute(() -> fail("too much was waiting to be sent to it"));
    }
    return !closed;
  }

  private void enqueue(byte[][] frame, Runnable gone) {
    queuedBytes.addAndGet(length(frame));
    unsent.add(new Unsent(frame, gone));
    if (!writeScheduled.getAndSet(true)) {
      network.execute(this::writeUnsent);
    }
  }

  private synchronized void dropUnsent() {
    closed = true;
    unsent.forEach(dropped -> dropped.gone().run());
    unsent.clear();
  }

  @Override
  public boolean isOpen() {
    return open && !closed;
  }

  @Override
  public long receivedBytes() {
    return receivedBytes.get();
  }

  @Override
  public @Nullable String remoteClusterId() {
    return remoteClusterId;
  }

  @Override
  public boolean isForeign() {
    return foreign;
  }

  @Override
  public void close() {
    closed = true;
    network.execute(() -> fail("this node closed the link"));
  }

  @Override
  public String toString() {
    return remote;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws GeneralSecurityException {
    if (context.pipeline().get(SslHandler.class) == null) {
      greet(context, new byte[0]);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws GeneralSecurityException, IOException {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
      Certificate[] chain =
          dialling ? session.getPeerCertificates() : session.getLocalCertificates();
      greet(context, chain[0].getEncoded());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read)
      throws GeneralSecurityException, IOException {
    ByteBuf input = (ByteBuf) read;
    try {
      receivedBytes.addAndGet(input.readableBytes());
      while (!closed) {
        byte[] message = frames.read(input, open ? MAX_MESSAGE_BYTES : Handshake.MAX_MESSAGE_BYTES);
        if (message == null) {
          return;
        }
        receive(message);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    boolean spurned = !open && handshake != null && handshake.awaitsProof();
    fail(spurned ? "it hung up on this node's proof of the cluster secret" : "it closed the link");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String reason =
        cause instanceof NativeIoException
            ? PeerNetwork.describe(cause)
            : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof Error) {
      Fatal.escalate(cause);
    } else if (!(cause instanceof IOException) || cause instanceof ProtocolException) {
      network.warn(
          remote, reason, open && !foreign && !(cause instanceof OutdatedPeer) ? cause : null);
    }
    fail(reason);
  }

  /** Closes the link and tells its listener, unless that has been done. */
  void fail(String reason) {
    dropUnsent();
    if (channel != null) {
      channel.close();
    }
    Listener told = listener;
    listener = null;
    if (told != null) {
      told.onClose(this, reason);
    }
  }

  private void greet(ChannelHandlerContext context, byte[] certificate)
      throws GeneralSecurityException {
    handshake =
        new Handshake(
            network.security(),
            dialling,
            network.clusterId(),
            certificate,
            message -> {
              byte[][] frame = frame(message);
              queuedBytes.addAndGet(length(frame));
              write(frame, () -> {});
              context.flush();
            });
  }

  private boolean reserve(int bytes) {
    return Objects.requireNonNull(listener).reserve(bytes);
  }

  private void receive(byte[] message) throws GeneralSecurityException {
    if (frames.isCutShort(message)) {
      Objects.requireNonNull(listener).onSkipped(message);
    } else if (open) {
      requireSameCluster();
      Objects.requireNonNull(listener).onMessage(this, message);
    } else if (Objects.requireNonNull(handshake).receive(message)) {
      remoteClusterId = handshake.remoteClusterId();
      requireSameCluster();
      open = true;
      share();
      listener = listenerOnOpen.apply(this);
      listener.onOpen(this);
      writeUnsent();
    }
  }

  /** A node with no cluster agrees with any, but may join another while the link is open. */
  private void requireSameCluster() throws GeneralSecurityException {
    String own = network.clusterId();
    if (own != null && remoteClusterId != null && !own.equals(remoteClusterId)) {
      foreign = true;
      throw new GeneralSecurityException(
          "%s %s, and this node's data to cluster %s"
              .formatted(PeerNetwork.OTHER_CLUSTER, remoteClusterId, own));
    }
  }

  private void writeUnsent() {
    writeScheduled.set(false);
    if (!open || channel == null || isWritingLongFrame) {
      return;
    }
    for (Unsent next = unsent.poll(); next != null; next = unsent.poll()) {
      byte[][] frame = next.frame();
      if (length(frame) > LONG_FRAME_BYTES) {
        isWritingLongFrame = true;
        writePiece(
            Arrays.stream(frame).map(ByteBuffer::wrap).toArray(ByteBuffer[]::new), next.gone());
        return;
      }
      write(frame, next.gone());
    }
    channel.flush();
  }

  /** Each piece waits for the last, since a copy of the whole for each link might not fit. */
  private void writePiece(ByteBuffer[] frame, Runnable gone) {
    ByteBuf piece = Objects.requireNonNull(channel).alloc().ioBuffer(PIECE_BYTES, PIECE_BYTES);
    for (ByteBuffer part : frame) {
      int count = Math.min(part.remaining(), piece.writableBytes());
      piece.writeBytes(part.slice(part.position(), count));
      part.position(part.position() + count);
    }
    int length = piece.readableBytes();
    channel
        .writeAndFlush(piece)
        .addListener(written -> {
          queuedBytes.addAndGet(-length);
          if (!written.isSuccess()) {
            gone.run();
            fail("it could not be written to");
          } else if (Arrays.stream(frame).anyMatch(ByteBuffer::hasRemaining)) {
            network.execute(() -> writePiece(frame, gone));
          } else {
            gone.run();
            isWritingLongFrame = false;
            network.execute(this::writeUnsent);
          }
        });
  }

  private void write(byte[][] frame, Runnable gone) {
    int length = (int) length(frame);
    ByteBuf bytes = Objects.requireNonNull(channel).alloc().ioBuffer(length);
    for (byte[] part : frame) {
      bytes.writeBytes(part);
    }
    channel
        .write(bytes)
        .addListener(_ -> {
          queuedBytes.addAndGet(-length);
          gone.run();
        });
  }

  private synchronized void share() {
    if (channel instanceof UnixChannel unix && channel.pipeline().get(SslHandler.class) == null) {
      shared = SharedSocket.of(unix.fd());
      channel.closeFuture().addListener(_ -> unshare());
    }
  }

  /** The other end sees the link close only once both descriptors have. */
  private synchronized void unshare() {
    if (shared != null) {
      shared.close();
      shared = null;
    }
  }

  private static byte[][] frame(byte[]... parts) {
    byte[][] frame = new byte[1 + parts.length][];
    frame[0] = ByteBuffer.allocate(Integer.BYTES).putInt((int) length(parts)).array();
    System.arraycopy(parts, 0, frame, 1, parts.length);
    return frame;
  }
}

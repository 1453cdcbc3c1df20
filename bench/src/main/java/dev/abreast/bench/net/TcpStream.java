package dev.abreast.bench.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.bench.measure.Clock;
import dev.abreast.protocol.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A socket on an event loop, with no channel or pipeline. Each of a process's sockets is read too
 * seldom to stay in the processor's cache, so a read costs as much as the objects that it touches.
 */
final class TcpStream implements Stream, EpollIoHandle {
  private static final String CLOSED = "the node closed the connection";

  private static final long NARROW_SILENCE_NANOS = SECONDS.toNanos(10);
  private static final int NARROW_BYTES = 4096;

  /** Is told once that the stream has ended, or will never open. */
  interface Ending {
    void onEnd(String reason, boolean silent);
  }

  /** Work on the stream, which ends if that fails. */
  interface Step {
    void run() throws IOException;
  }

  private final IoEventLoop loop;
  private final boolean narrow;
  private final Ending ending;
  private @Nullable Receiver receiver;
  private @Nullable LinuxSocket socket;
  private @Nullable IoRegistration registration;
  private @Nullable Future<?> timer;
  private @Nullable ByteBuf unsent;
  private long heardNanos;
  private long silenceNanos = MILLISECONDS.toNanos(Protocol.SILENCE_MILLIS);
  private boolean isConnected;
  private boolean isPaused;
  private boolean hasEnded;

  /** A {@code narrow} stream has small buffers, so that slow reading soon blocks the node. */
  TcpStream(IoEventLoop loop, boolean narrow, Ending ending) {
    this.loop = loop;
    this.narrow = narrow;
    this.ending = ending;
  }

  void connect(String host, int port, Receiver receiver) throws IOException {
    this.receiver = receiver;
    socket = LinuxSocket.newSocketStream();
    socket.setTcpNoDelay(true);
    // No TIME_WAIT: the last run's sockets would use up the next one's ephemeral ports.
    socket.setSoLinger(0);
    if (narrow) {
      socket.setReceiveBufferSize(NARROW_BYTES);
    }
    socket.connect(new InetSocketAddress(InetAddress.getByName(host), port));
    registration = loop.register(this).syncUninterruptibly().getNow();
    awaitEvents();
    heardNanos = Clock.nanos();
    checkSilence();
  }

  void attempt(Step step) {
    try {
      if (!hasEnded) {
        step.run();
      }
    } catch (IOException | RuntimeException e) {
      end(isConnected ? e.toString() : String.valueOf(e.getMessage()), false);
    }
  }

  @Override
  public LinuxSocket fd() {
    return Objects.requireNonNull(socket);
  }

  @Override
  public void handle(IoRegistration registered, IoEvent event) {
    boolean isWritable = ((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLOUT);
    if (isWritable || !isConnected) {
      attempt(this::onWritable);
    }
    // A paused stream still hears of errors, which a read then meets.
    if (isConnected && !(isWritable && isPaused)) {
      attempt(this::read);
    }
  }

  private void onWritable() throws IOException {
    if (unsent != null) {
      write(unsent);
    } else if (!isConnected && fd().finishConnect()) {
      isConnected = true;
      heardNanos = Clock.nanos();
      awaitEvents();
      Objects.requireNonNull(receiver).onOpen();
    }
  }

  private void read() throws IOException {
    ByteBuf bytes = Scratch.READ.get().clear();
    ByteBuffer room = bytes.internalNioBuffer(0, narrow ? NARROW_BYTES : Scratch.BYTES);
    int length = fd().recv(room, room.position(), room.limit());
    if (length < 0) {
      end(CLOSED, false);
    } else if (length > 0) {
      heardNanos = Clock.nanos();
      Objects.requireNonNull(receiver).onBytes(bytes.writerIndex(length));
    }
  }

  @Override
  public void send(ByteBuf bytes) throws IOException {
    if (unsent == null) {
      write(bytes);
    } else {
      unsent.writeBytes(bytes);
    }
  }

  private void write(ByteBuf bytes) throws IOException {
    for (int sent = 1; sent > 0 && bytes.isReadable() && !hasEnded; bytes.skipBytes(sent)) {
      int length = Math.min(bytes.readableBytes(), Scratch.BYTES);
      ByteBuf copy = Scratch.WRITTEN.get().setBytes(0, bytes, bytes.readerIndex(), length);
      ByteBuffer part = copy.internalNioBuffer(0, length);
      sent = fd().send(part, part.position(), part.limit());
    }
    boolean wasBlocked = unsent != null;
    unsent = Scratch.leftOf(bytes);
    if (wasBlocked != (unsent != null)) {
      awaitEvents();
    }
  }

  void allowSilence(long millis) {
    silenceNanos = MILLISECONDS.toNanos(millis);
  }

  void setPaused(boolean paused) {
    if (isPaused != paused) {
      isPaused = paused;
      awaitEvents();
    }
  }

  private void awaitEvents() {
    EpollIoOps events = isPaused ? EpollIoOps.EPOLLERR : EpollIoOps.EPOLLIN;
    if (registration != null && !hasEnded) {
      registration.submit(
          isConnected && unsent == null ? events : events.with(EpollIoOps.EPOLLOUT));
    }
  }

  private void checkSilence() {
    long longestNanos = narrow && isConnected ? NARROW_SILENCE_NANOS : silenceNanos;
    long leftNanos = heardNanos + longestNanos - Clock.nanos();
    if (leftNanos > 0) {
      timer = loop.schedule(this::checkSilence, leftNanos, NANOSECONDS);
    } else {
      end(isConnected ? "the node fell silent" : "connection timed out", isConnected);
    }
  }

  @Override
  public void close() {
    end(CLOSED, false);
  }

  private void end(String reason, boolean silent) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    if (timer != null) {
      timer.cancel(false);
    }
    if (registration != null) {
      registration.cancel();
    }
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException _) {
      // The descriptor is free all the same.
    }
    ending.onEnd(reason, silent);
  }
}

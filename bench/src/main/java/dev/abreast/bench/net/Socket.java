package dev.abreast.bench.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.bench.measure.Clock;
import dev.abreast.protocol.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEventLoop;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** One WebSocket connection. Any one thread may call it. */
public final class Socket {
  /** The status 1000. */
  private static final byte[] NORMAL_CLOSURE = {0x03, (byte) 0xe8};

  private static final String END_OF_HEADERS = "\r\n\r\n";

  /** Called on the socket's thread. */
  public interface Listener {
    void onMessage(byte[] json, long readNanos);

    /**
     * Called once, also if the connection never opened.
     *
     * @param silent whether the node stopped sending without closing
     */
    void onClose(String reason, boolean silent, long nanos);
  }

  private final IoEventLoop loop;
  private final TcpStream tcp;
  private final Reader reader;
  private final @Nullable TlsStream tls;
  private final Stream stream;
  private @Nullable ByteBuf unflushed;

  /** Makes a socket that will open with the HTTP request {@code upgrade}. */
  Socket(
      IoEventLoop loop,
      @Nullable SSLEngine engine,
      String upgrade,
      boolean narrow,
      Listener listener,
      Runnable onEnd) {
    this.loop = loop;
    reader = new Reader(upgrade, listener);
    tcp =
        new TcpStream(
            loop,
            narrow,
            (reason, silent) -> {
              long nanos = Clock.nanos();
              // Later, since a write that fails may come from within the listener.
              loop.execute(() -> {
                reader.readSlowly(false);
                ReferenceCountUtil.release(engine);
                onEnd.run();
                listener.onClose(reason, silent, nanos);
              });
            });
    tls = engine == null ? null : new TlsStream(engine, tcp, reader);
    stream = tls == null ? tcp : tls;
  }

  void connect(String host, int port, DialQueue queue) {
    TcpStream.Step dial = () -> tcp.connect(host, port, tls == null ? reader : tls);
    later(() -> queue.add(() -> tcp.attempt(dial)));
  }

  /** Queues a message until the next {@link #flush}. The node must have sent its first. */
  public void write(byte[] json) {
    unflushed = Frames.write(unflushed == null ? Unpooled.buffer() : unflushed, Frames.TEXT, json);
  }

  public void flush() {
    ByteBuf frames = unflushed;
    unflushed = null;
    if (frames != null && loop.inEventLoop()) {
      tcp.attempt(() -> stream.send(frames));
    } else if (frames != null) {
      later(() -> stream.send(frames));
    }
  }

  /** From now on, waits out a silence for as long as this greeting asks. */
  void agreeTo(Response.Hello hello) {
    later(() -> tcp.allowSilence(hello.silenceMillis()));
  }

  /** From now on, reads one buffer or one message a second, or else whatever arrives. */
  void readSlowly(boolean slowly) {
    later(() -> reader.readSlowly(slowly));
  }

  public void close() {
    later(() -> {
      reader.readSlowly(false);
      if (reader.upgrade == null) {
        stream.send(Frames.write(Unpooled.buffer(), Frames.CLOSE, NORMAL_CLOSURE));
      }
      tcp.close();
    });
  }

  private void later(TcpStream.Step step) {
    try {
      loop.execute(() -> tcp.attempt(step));
    } catch (RejectedExecutionException _) {
      // A loop that has stopped has closed its sockets.
    }
  }

  /** Turns the stream's bytes into messages, on the socket's thread. */
  private final class Reader implements Stream.Receiver {
    private final Listener listener;

    /** Null once it has been answered. */
    private @Nullable String upgrade;

    private @Nullable ByteBuf partOfFrame;
    private @Nullable ByteBuf partOfMessage;
    private @Nullable Future<?> slowReads;

    Reader(String upgrade, Listener listener) {
      this.upgrade = upgrade;
      this.listener = listener;
    }

    @Override
    public void onOpen() throws IOException {
      ByteBuf request = Unpooled.buffer();
      request.writeCharSequence(upgrade, US_ASCII);
      stream.send(request);
    }

    @Override
    public void onBytes(ByteBuf fresh) throws IOException {
      ByteBuf bytes = Scratch.join(partOfFrame, fresh);
      if (upgrade != null) {
        readAnswer(bytes);
      }
      while (upgrade == null && bytes.isReadable()) {
        int kind = bytes.getUnsignedByte(bytes.readerIndex());
        byte[] payload = Frames.read(bytes);
        if (payload == null) {
          break;
        }
        onFrame(kind, payload);
      }
      partOfFrame = Scratch.leftOf(bytes);
    }

    private void readAnswer(ByteBuf bytes) throws ProtocolException {
      String answer = bytes.toString(US_ASCII);
      int end = answer.indexOf(END_OF_HEADERS);
      if (end >= 0 && !answer.startsWith("HTTP/1.1 101")) {
        throw new ProtocolException("the node answered " + answer.lines().findFirst().orElse(""));
      } else if (end >= 0) {
        bytes.skipBytes(end + END_OF_HEADERS.length());
        upgrade = null;
      }
    }

    private void onFrame(int kind, byte[] payload) throws IOException {
      if (slowReads != null) {
        tcp.setPaused(true);
      }
      switch (kind) {
        case Frames.TEXT -> listener.onMessage(payload, Clock.nanos());
        case Frames.PING -> stream.send(Frames.write(Unpooled.buffer(), Frames.PONG, payload));
        case Frames.PONG -> {}
        case Frames.CLOSE -> tcp.close();
        default -> onFragment(payload, (kind & Frames.FINAL) != 0);
      }
    }

    /** A proxy may split a message. */
    private void onFragment(byte[] payload, boolean isLast) {
      ByteBuf message = partOfMessage == null ? Unpooled.buffer() : partOfMessage;
      message.writeBytes(payload);
      partOfMessage = isLast ? null : message;
      if (isLast) {
        listener.onMessage(ByteBufUtil.getBytes(message), Clock.nanos());
      }
    }

    void readSlowly(boolean slowly) {
      tcp.setPaused(slowly);
      if (slowReads != null) {
        slowReads.cancel(false);
      }
      slowReads =
          slowly ? loop.scheduleWithFixedDelay(() -> tcp.setPaused(false), 1, 1, SECONDS) : null;
    }
  }
}

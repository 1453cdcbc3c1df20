package dev.abreast.server.port;

import dev.abreast.live.console.Outlet;
import dev.abreast.protocol.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Frames messages straight into one buffer, so that a run of them costs one write. While Netty
 * holds nothing of the connection's, that write goes straight to the socket, and touches none of
 * the channel's many objects. It stands first in the pipeline, to learn of all that Netty is given.
 * Only the connection's socket thread calls it.
 */
final class SocketOutlet extends ChannelOutboundHandlerAdapter implements Outlet {
  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int PING_FRAME = 0x89;
  private static final int PONG_FRAME = 0x8a;

  /** Room for a frame's header and a ping. */
  private static final int FRAMING_BYTES = 12 + Receipts.PING_BYTES;

  private static final int GATHER_BYTES = 16 << 10;

  private final Channel channel;
  private final ChannelHandlerContext encoder;
  private final SocketThread thread;
  private final int timerSlot;
  private final MessageMemory memory;
  private final Runnable onNoRoom;
  private final boolean inParts;
  private final Receipts receipts = new Receipts(System.nanoTime());

  private final Socket socket;
  private final @Nullable SSLEngine tls;

  /** Whether Netty may hold bytes, which nothing may overtake. The first are the handshake's. */
  private boolean queued = true;

  private @Nullable ByteBuf gathered;
  private boolean unflushed;

  /** Whether that is more than pings and pongs, which break no silence: a browser hides them. */
  private boolean hasMessage;

  private boolean ended;

  /**
   * Writes from {@code encoder}'s place in the pipeline, which passes that frame encoder by.
   *
   * @param inParts whether the client takes long messages in parts
   * @param onNoRoom must end this outlet, since a large message has been dropped
   */
  SocketOutlet(
      ChannelHandlerContext encoder,
      SocketThread thread,
      int timerSlot,
      MessageMemory memory,
      boolean inParts,
      Runnable onNoRoom) {
    this.channel = encoder.channel();
    this.encoder = encoder;
    this.thread = thread;
    socket = (Socket) ((UnixChannel) channel).fd();
    Tls records = channel.pipeline().get(Tls.class);
    tls = records == null ? null : records.engine();
    this.timerSlot = timerSlot;
    this.memory = memory;
    this.inParts = inParts;
    this.onNoRoom = onNoRoom;
  }

  /** TLS writes records of its own, such as the answer to a change of keys. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    queued = true;
    var _ = context.write(message, promise);
  }

  @Override
  public boolean isWritable() {
    return !ended && receipts.hasRoom() && socketHasRoom();
  }

  /** Whether the connection takes more, whatever the client has received. */
  boolean socketHasRoom() {
    return !queued || channel.isWritable();
  }

  void sendPong(ByteBuf payload) {
    if (!ended) {
      frames(0).writeByte(PONG_FRAME).writeByte(payload.readableBytes()).writeBytes(payload);
      flush();
    }
  }

  @Override
  public long delayMillis() {
    return receipts.isAwaiting() ? receipts.delayMillis(System.nanoTime()) : 0;
  }

  /** Says whether the pong has made room. */
  boolean onPong(ByteBuf payload) {
    boolean hadRoom = receipts.hasRoom();
    receipts.onPong(payload, System.nanoTime());
    if (!ended && receipts.isPingDue()) {
      writePing(frames(0));
      flush();
    }
    return !hadRoom && receipts.hasRoom();
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    if (ended) {
      return;
    }
    if (length >= Backend.LARGE_ANSWER_BYTES) {
      sendLarge(bytes, offset, length);
    } else if (gather(bytes, offset, length).readableBytes() >= GATHER_BYTES) {
      handOver();
    }
  }

  private void sendLarge(byte[] bytes, int offset, int length) {
    MessageMemory.Share share = memory.tryTake(channel, length);
    if (share == null) {
      onNoRoom.run();
      return;
    }
    handOver();
    ByteBuf frame = gather(bytes, offset, length);
    gathered = null;
    queued = true;
    var _ = encoder.write(frame).addListener(_ -> share.release());
  }

  private ByteBuf gather(byte[] bytes, int offset, int length) {
    boolean split = inParts && length > Protocol.PART_BYTES;
    ByteBuf frames =
        frames(length + (split ? length / (Protocol.PART_BYTES / 2) * FRAMING_BYTES : 0));
    if (split) {
      writeParts(frames, bytes, offset, offset + length);
    } else {
      writeHeader(frames, length).writeBytes(bytes, offset, length);
    }
    hasMessage = true;
    receipts.sent(length);
    if (receipts.isPingDue()) {
      writePing(frames);
    }
    return frames;
  }

  private ByteBuf frames(int moreBytes) {
    unflushed = true;
    if (gathered == null) {
      gathered = thread.buffers().take(2 * FRAMING_BYTES + moreBytes);
    }
    return gathered;
  }

  /** A browser shows nothing of a message until it is whole, and would take that for silence. */
  private void writeParts(ByteBuf frames, byte[] bytes, int from, int to) {
    for (int start = from, end; start < to; start = end) {
      end = Math.min(to, start + Protocol.PART_BYTES);
      // Each part is text, so it can't end within a character.
      while (end < to && (bytes[end] & 0xc0) == 0x80) {
        end--;
      }
      writeHeader(frames, 1 + end - start)
          .writeByte(end < to ? Protocol.MORE_PARTS : Protocol.LAST_PART)
          .writeBytes(bytes, start, end - start);
    }
  }

  /** RFC 6455, section 5.2. A server's frames are not masked. */
  private static ByteBuf writeHeader(ByteBuf frames, int length) {
    frames.writeByte(FINAL_TEXT_FRAME);
    if (length < 126) {
      return frames.writeByte(length);
    }
    return length < 65_536
        ? frames.writeByte(126).writeShort(length)
        : frames.writeByte(127).writeLong(length);
  }

  private void writePing(ByteBuf frames) {
    frames.writeByte(PING_FRAME).writeByte(Receipts.PING_BYTES);
    receipts.writePing(frames, System.nanoTime());
  }

  @Override
  public void flush() {
    if (unflushed) {
      unflushed = false;
      if (hasMessage) {
        hasMessage = false;
        thread.timers().spoke(timerSlot);
      }
      if (!writeStraight()) {
        handOver();
        encoder.flush();
      }
    }
  }

  /** Says whether all went. Netty gets the rest, and meets any error again and closes. */
  private boolean writeStraight() {
    ByteBuf frames = gathered;
    // A closed descriptor's number may already be another connection's.
    if (frames == null || !socket.isOpen() || nettyHoldsBytes()) {
      return false;
    }
    if (!(tls == null ? sendAll(frames) : sendRecord(tls, frames)) || frames.isReadable()) {
      return false;
    }
    gathered = null;
    thread.buffers().giveBack(frames);
    return true;
  }

  /** Encrypts as much as one record holds, and says whether the socket took that. */
  private boolean sendRecord(SSLEngine engine, ByteBuf frames) {
    ByteBuf record = thread.buffers().record();
    try {
      SSLEngineResult result =
          engine.wrap(readable(frames), record.internalNioBuffer(0, record.capacity()));
      frames.skipBytes(result.bytesConsumed());
      record.writerIndex(result.bytesProduced());
    } catch (SSLException broken) {
      return false;
    }
    if (sendAll(record)) {
      return true;
    }
    ChannelHandlerContext pastTls = channel.pipeline().context(Tls.class);
    var _ = pastTls.write(Buffers.copy(record), pastTls.voidPromise());
    return false;
  }

  /** Consumes what the socket takes, and says whether that was all. */
  private boolean sendAll(ByteBuf buffer) {
    try {
      ByteBuffer bytes = readable(buffer);
      return !buffer.skipBytes(socket.send(bytes, bytes.position(), bytes.limit())).isReadable();
    } catch (IOException lost) {
      return false;
    }
  }

  private static ByteBuffer readable(ByteBuf buffer) {
    return buffer.internalNioBuffer(buffer.readerIndex(), buffer.readableBytes());
  }

  private boolean nettyHoldsBytes() {
    if (queued) {
      ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
      queued = held == null || held.totalPendingWriteBytes() > 0;
    }
    return queued;
  }

  /** Writes what was queued, and drops whatever is sent later: no message may follow a close. */
  void end() {
    flush();
    ended = true;
  }

  /** Gives the bytes to the channel, which counts them against its writability. */
  private void handOver() {
    ByteBuf frames = gathered;
    if (frames != null) {
      gathered = null;
      queued = true;
      var _ = encoder.write(thread.buffers().fit(frames), encoder.voidPromise());
    }
  }
}

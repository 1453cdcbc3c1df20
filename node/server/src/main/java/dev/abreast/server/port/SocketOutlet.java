package dev.abreast.server.port;

import dev.abreast.live.Outlet;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/**
 * Frames messages straight into one buffer, so that a run of them costs one write. Only the
 * connection's socket thread calls it.
 */
final class SocketOutlet implements Outlet {
  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int MAX_HEADER_BYTES = 10;
  private static final int GATHER_BYTES = 16 << 10;

  private final Channel channel;
  private final ChannelHandlerContext encoder;
  private final Silences silences;
  private final int timerSlot;
  private final Allowance allowance;
  private final Runnable onNoRoom;
  private @Nullable ByteBuf gathered;
  private boolean unflushed;
  private boolean ended;

  /**
   * Writes from {@code encoder}'s place in the pipeline, which passes that frame encoder by.
   *
   * @param onNoRoom must end this outlet, since a large message has been dropped
   */
  SocketOutlet(
      ChannelHandlerContext encoder,
      Silences silences,
      int timerSlot,
      Allowance allowance,
      Runnable onNoRoom) {
    this.channel = encoder.channel();
    this.encoder = encoder;
    this.silences = silences;
    this.timerSlot = timerSlot;
    this.allowance = allowance;
    this.onNoRoom = onNoRoom;
  }

  @Override
  public boolean isWritable() {
    return !ended && channel.isWritable();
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
    Allowance.Share share = allowance.tryTake(channel, length);
    if (share == null) {
      onNoRoom.run();
      return;
    }
    handOver();
    ByteBuf frame = gather(bytes, offset, length);
    gathered = null;
    var _ = encoder.write(frame).addListener(_ -> share.release());
  }

  private ByteBuf gather(byte[] bytes, int offset, int length) {
    ByteBuf frames = gathered;
    if (frames == null) {
      frames = gathered = channel.alloc().ioBuffer(MAX_HEADER_BYTES + length);
    }
    // RFC 6455, section 5.2. A server's frames are not masked.
    frames.writeByte(FINAL_TEXT_FRAME);
    if (length < 126) {
      frames.writeByte(length);
    } else if (length < 65_536) {
      frames.writeByte(126).writeShort(length);
    } else {
      frames.writeByte(127).writeLong(length);
    }
    unflushed = true;
    return frames.writeBytes(bytes, offset, length);
  }

  @Override
  public void flush() {
    if (unflushed) {
      unflushed = false;
      silences.spoke(timerSlot);
      handOver();
      encoder.flush();
    }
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
      var _ = encoder.write(frames, encoder.voidPromise());
    }
  }
}

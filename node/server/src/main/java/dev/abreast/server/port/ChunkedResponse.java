package dev.abreast.server.port;

import dev.abreast.live.terms.Refusals;
import dev.abreast.model.AbreastException;
import dev.abreast.server.access.Grant;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a long body in chunks, from a thread of its own that waits for the client. If that fails
 * part of the way, or the token expires, the connection is closed without the last chunk, so the
 * client can tell.
 */
final class ChunkedResponse implements WritableByteChannel {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkedResponse.class);
  private static final long STALL_SECONDS = 60;

  private final Channel channel;
  private final HttpResponse head;
  private final Grant grant;
  private boolean started;

  private ChunkedResponse(Channel channel, HttpResponse whole, Grant grant) {
    this.grant = grant;
    this.channel = channel;
    head = new DefaultHttpResponse(whole.protocolVersion(), whole.status(), whole.headers());
    head.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
    HttpUtil.setTransferEncodingChunked(head, true);
  }

  /**
   * Returns at once.
   *
   * @param onSent gets the write of the last chunk
   * @param onRefused gets the answer to send instead, if the body refuses before its first byte
   */
  static void start(
      Channel channel,
      HttpResponse head,
      Reply.Download download,
      Consumer<ChannelFuture> onSent,
      Consumer<Reply> onRefused) {
    ChunkedResponse response = new ChunkedResponse(channel, head, download.grant());
    try {
      Thread.ofPlatform()
          .daemon()
          .name("download")
          .start(() -> response.run(download.body(), onSent, onRefused));
    } catch (OutOfMemoryError noThread) {
      onRefused.accept(
          Reply.of(Refusals.overloaded("the system allows this node no more threads")));
    }
  }

  private void run(Reply.Body body, Consumer<ChannelFuture> onSent, Consumer<Reply> onRefused) {
    try {
      body.writeTo(this);
      onSent.accept(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
    } catch (AbreastException | IOException e) {
      if (!started && e instanceof AbreastException refusal) {
        onRefused.accept(Reply.of(refusal.failure()));
      } else {
        LOG.warn("A download by {} ended early: {}", channel.remoteAddress(), e.getMessage());
        close();
      }
    }
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    grant.requireUnexpired(System.currentTimeMillis());
    if (!started) {
      started = true;
      var _ = channel.write(head);
    }
    int length = bytes.remaining();
    ByteBuf chunk = channel.alloc().ioBuffer(length).writeBytes(bytes);
    ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(chunk));
    if (!written.awaitUninterruptibly(STALL_SECONDS, TimeUnit.SECONDS) || !written.isSuccess()) {
      throw new IOException("the client has gone, or has stopped reading");
    }
    return length;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() {
    var _ = channel.close();
  }
}

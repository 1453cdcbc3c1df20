package dev.abreast.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** Netty's TLS, which also tells the {@link Backlog} what it keeps. */
final class Tls extends SslHandler {
  Tls(SSLEngine engine) {
    super(engine);
  }

  /** Nothing can be decrypted after this, but writing goes on. */
  void skipHeldBytes() {
    internalBuffer().skipBytes(actualReadableBytes());
  }

  /** The memory that it holds for a record that has come in part. */
  int heldBytes() {
    ByteBuf kept = internalBuffer();
    return kept.isReadable() ? kept.capacity() : 0;
  }
}

package dev.abreast.bench.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** A connection's bytes, with or without TLS. Only its event loop calls it. */
interface Stream {
  /** Takes what a stream brings. */
  interface Receiver {
    void onOpen() throws IOException;

    /** The buffer is reused as soon as this returns. */
    void onBytes(ByteBuf bytes) throws IOException;
  }

  /** It may keep a buffer that is on the heap. */
  void send(ByteBuf bytes) throws IOException;
}

package dev.abreast.bench.net;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Passes another stream's bytes through a TLS engine. It opens once the handshake is done. */
final class TlsStream implements Stream, Stream.Receiver {
  private final SSLEngine engine;
  private final Stream wire;
  private final Receiver receiver;
  private @Nullable ByteBuf partOfRecord;
  private boolean isOpen;

  TlsStream(SSLEngine engine, Stream wire, Receiver receiver) {
    this.engine = engine;
    this.wire = wire;
    this.receiver = receiver;
  }

  @Override
  public void onOpen() throws IOException {
    engine.beginHandshake();
    shakeHands();
  }

  @Override
  public void onBytes(ByteBuf bytes) throws IOException {
    ByteBuf records = Scratch.join(partOfRecord, bytes);
    for (boolean moved = true; moved && records.isReadable(); ) {
      ByteBuf plain = Scratch.DECRYPTED.get().clear();
      SSLEngineResult result = engine.unwrap(readable(records), room(plain));
      records.skipBytes(result.bytesConsumed());
      moved = result.bytesConsumed() > 0;
      if (result.getHandshakeStatus() != NOT_HANDSHAKING) {
        shakeHands();
      }
      if (result.bytesProduced() > 0) {
        receiver.onBytes(plain.writerIndex(result.bytesProduced()));
      }
    }
    partOfRecord = Scratch.leftOf(records);
  }

  @Override
  public void send(ByteBuf bytes) throws IOException {
    do {
      ByteBuf record = Scratch.ENCRYPTED.get().clear();
      SSLEngineResult result = engine.wrap(readable(bytes), room(record));
      if (result.bytesProduced() == 0) {
        throw new SSLException("the session has ended");
      }
      bytes.skipBytes(result.bytesConsumed());
      wire.send(record.writerIndex(result.bytesProduced()));
    } while (bytes.isReadable());
  }

  /** Does all that the engine can do before more bytes come. */
  private void shakeHands() throws IOException {
    var need = engine.getHandshakeStatus();
    for (; need == NEED_TASK || need == NEED_WRAP; need = engine.getHandshakeStatus()) {
      if (need == NEED_TASK) {
        engine.getDelegatedTask().run();
      } else {
        send(Unpooled.EMPTY_BUFFER);
      }
    }
    if (need == NOT_HANDSHAKING && !isOpen) {
      isOpen = true;
      receiver.onOpen();
    }
  }

  private static ByteBuffer readable(ByteBuf buffer) {
    return buffer.internalNioBuffer(buffer.readerIndex(), buffer.readableBytes());
  }

  private static ByteBuffer room(ByteBuf empty) {
    return empty.internalNioBuffer(0, Scratch.BYTES);
  }
}

package dev.abreast.replication.peer;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A channel's socket, for other threads to write to without waking the channel's own. It has a
 * descriptor of its own: Netty may close the channel's at any time, and the next file or socket
 * would get that number. One thread at a time may call it.
 */
final class SharedSocket {
  static final int MAX_MESSAGE_BYTES = 64 << 10;

  @SuppressWarnings("restricted")
  private static final MethodHandle DUP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("dup"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final Socket socket;
  private @Nullable ByteBuffer buffer;

  private SharedSocket(int descriptor) {
    socket = new Socket(descriptor);
  }

  /**
   * For the channel's thread. Null if it has been closed, or the process has no descriptor left.
   */
  static @Nullable SharedSocket of(FileDescriptor channel) {
    try {
      int copy = channel.isOpen() ? (int) DUP.invokeExact(channel.intValue()) : -1;
      return copy < 0 ? null : new SharedSocket(copy);
    } catch (Throwable e) {
      throw new IllegalStateException("could not call dup", e);
    }
  }

  /** Writes what the socket takes at once, and returns the rest. */
  byte[] write(byte[][] parts) {
    if (buffer == null) {
      buffer = ByteBuffer.allocateDirect(MAX_MESSAGE_BYTES);
    }
    buffer.clear();
    for (byte[] part : parts) {
      buffer.put(part);
    }
    int written;
    try {
      written = socket.send(buffer, 0, buffer.position());
    } catch (IOException lost) {
      // The channel meets the error again, and closes.
      written = 0;
    }
    byte[] rest = new byte[buffer.position() - written];
    buffer.get(written, rest);
    return rest;
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

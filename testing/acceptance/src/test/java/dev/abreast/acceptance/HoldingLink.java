package dev.abreast.acceptance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/**
 * A way to a node that holds back what clients send from some moment on, as a stalled node does.
 */
final class HoldingLink implements AutoCloseable {
  /** Is asked before each piece is passed on, with the bytes so far and those of the piece. */
  interface Moment {
    boolean hasCome(long bytes) throws Exception;
  }

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private volatile OutputStream heldFor = OutputStream.nullOutputStream();

  HoldingLink(int port, Moment moment) throws IOException {
    inBackground(() -> {
      while (true) {
        Socket near = server.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.addAll(List.of(near, far));
        inBackground(() -> pass(near.getInputStream(), far.getOutputStream(), moment));
        inBackground(() -> far.getInputStream().transferTo(near.getOutputStream()));
      }
    });
  }

  String url() {
    return "--url=" + Shell.address(server.getLocalPort());
  }

  int heldBytes() {
    return held.size();
  }

  void deliver() throws IOException {
    held.writeTo(heldFor);
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private long pass(InputStream in, OutputStream out, Moment moment) throws Exception {
    byte[] piece = new byte[8192];
    long bytes = 0;
    for (int count; (count = in.read(piece)) > 0; out.write(piece, 0, count)) {
      bytes += count;
      if (moment.hasCome(bytes)) {
        heldFor = out;
        held.write(piece, 0, count);
        return in.transferTo(held);
      }
    }
    return bytes;
  }

  /** The work ends when its socket is closed. */
  private static void inBackground(Callable<Long> work) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(work));
  }
}

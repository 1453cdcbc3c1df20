package dev.abreast.server.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.TlsFiles;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientPortTest extends WithBackend {
  private static final int LEAVING = 100;
  private static final int STAYING = 20;

  @Test
  void aConnectionThatIsResetWhileItWaitsIsClosedQuietly() {
    var loop = new EmbeddedChannel();
    var thread = new SocketThread(loop.eventLoop(), backend);
    for (int i = 0; i < AcceptQueue.LEAST_IN_A_TURN; i++) {
      thread.startInTurn(new EmbeddedChannel(), () -> {});
    }
    var reset = new EmbeddedChannel();
    var staying = new EmbeddedChannel();
    List<EmbeddedChannel> started = new ArrayList<>();
    thread.startInTurn(reset, () -> started.add(reset));
    thread.startInTurn(staying, () -> started.add(staying));

    reset.pipeline().fireExceptionCaught(new IOException("Connection reset by peer"));
    // This throws what has reached the end of the pipeline, which Netty would log as a warning.
    reset.checkException();
    loop.advanceTimeBy(1, MILLISECONDS);
    loop.runPendingTasks();

    assertThat(reset.isOpen()).isFalse();
    assertThat(started).containsExactly(staying);
    assertThat(staying.pipeline().toMap()).isEmpty();
  }

  @Test
  void whatIsReadOfAConnectionWhileItWaitsComesOnceItIsSetUp() {
    var loop = new EmbeddedChannel();
    var thread = new SocketThread(loop.eventLoop(), backend);
    for (int i = 0; i < AcceptQueue.LEAST_IN_A_TURN; i++) {
      thread.startInTurn(new EmbeddedChannel(), () -> {});
    }
    var waiting = new EmbeddedChannel();
    thread.startInTurn(waiting, () -> {});

    waiting.writeInbound("first", "second");
    assertThat(waiting.inboundMessages()).isEmpty();
    loop.advanceTimeBy(1, MILLISECONDS);
    loop.runPendingTasks();

    assertThat(waiting.inboundMessages()).containsExactly("first", "second");
  }

  @Test
  void aCrowdIsServedWithNoHandshakeForThoseWhoHaveLeft(@TempDir Path folder) throws Exception {
    SslContext context = SelfSigned.server(folder, "ec -pkeyopt ec_paramgen_curve:P-256");
    var begun = new AtomicInteger();
    var isBusy = new CompletableFuture<Boolean>();
    var mayGoOn = new CompletableFuture<Boolean>();
    Supplier<SslContext> tls =
        () -> {
          begun.incrementAndGet();
          isBusy.complete(true);
          mayGoOn.join();
          return context;
        };
    List<Socket> staying = new ArrayList<>();
    try (var port = new ClientPort(backend, 1)) {
      InetSocketAddress node = port.listen(new Address("127.0.0.1", 0), tls, List.of());
      try {
        staying.add(new Socket(node.getAddress(), node.getPort()));
        isBusy.join();
        for (int i = 0; i < LEAVING; i++) {
          new Socket(node.getAddress(), node.getPort()).close();
        }
        while (staying.size() < STAYING) {
          staying.add(new Socket(node.getAddress(), node.getPort()));
        }
      } finally {
        mayGoOn.complete(true);
      }

      var sockets = ((JdkSslContext) TlsFiles.forTrustingClient().build()).context();
      for (Socket plain : staying) {
        try (Socket client = sockets.getSocketFactory().createSocket(plain, "node", 0, true)) {
          client.setSoTimeout(120_000);
          client
              .getOutputStream()
              .write("GET /none HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
          assertThat(new String(client.getInputStream().readNBytes(12), US_ASCII))
              .isEqualTo("HTTP/1.1 404");
        }
      }
    }

    assertThat(begun.get())
        .isLessThanOrEqualTo(STAYING + AcceptQueue.LEAST_IN_A_TURN + AcceptQueue.MOST_IN_A_TURN);
  }
}

package dev.abreast.server.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.protocol.Protocol;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.peer.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records that go straight to the socket, among those that go through Netty. */
@Timeout(300)
class SocketOutletTest extends WithBackend {
  private static final int PINGS = 5000;
  private static final int PING_BYTES = 125;

  /** These fit the buffers. The JDK's client can't change keys while another thread reads. */
  private static final int EARLY_PINGS = 500;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({
    "ec -pkeyopt ec_paramgen_curve:P-256, TLSv1.3",
    "ec -pkeyopt ec_paramgen_curve:P-521, TLSv1.3",
    "ec -pkeyopt ec_paramgen_curve:P-256 -addext keyUsage=keyEncipherment, TLSv1.3",
    "rsa:2048, TLSv1.2",
    "ed25519, TLSv1.3"
  })
  void aClientThatStallsAndChangesItsKeysGetsEveryRecordInOrder(String key, String version)
      throws Exception {
    SslContext tls = SelfSigned.server(folder, key);
    try (var port = new ClientPort(backend, 3);
        SSLSocket client =
            connect(port.listen(new Address("127.0.0.1", 0), () -> tls, List.of()), version)) {
      var input = new DataInputStream(new BufferedInputStream(client.getInputStream()));
      for (int lastFour = 0; lastFour != 0x0d0a0d0a; ) {
        lastFour = (lastFour << 8) | input.readUnsignedByte();
      }
      for (int number = 0; number < EARLY_PINGS; number += 50) {
        if (version.equals("TLSv1.3")) {
          client.startHandshake();
        }
        ping(client, number, number + 50);
      }
      var pings = new FutureTask<>(() -> ping(client, EARLY_PINGS, PINGS));
      Thread.ofPlatform().daemon().start(pings);
      while (!hasPaused()) {
        Thread.sleep(1);
      }

      for (int number = 0; number < PINGS; number++) {
        assertThat(nextPong(input)).isEqualTo(number);
      }
      assertThat(pings.get()).isEqualTo(PINGS);
    }
  }

  private static SSLSocket connect(InetSocketAddress node, String version) throws IOException {
    var context = (JdkSslContext) TlsFiles.forTrustingClient().build();
    var client = (SSLSocket) context.context().getSocketFactory().createSocket();
    client.setEnabledProtocols(new String[] {version});
    client.setReceiveBufferSize(64 << 10);
    client.setSoTimeout(120_000);
    client.connect(node);
    String upgrade =
        """
        GET %s HTTP/1.1\r
        Host: localhost\r
        Connection: upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        \r
        """
            .formatted(Protocol.WEBSOCKET_PATH);
    client.getOutputStream().write(upgrade.getBytes(US_ASCII));
    return client;
  }

  private static int ping(SSLSocket client, int from, int to) throws IOException {
    for (int number = from; number < to; number++) {
      ByteBuffer frame = ByteBuffer.allocate(6 + PING_BYTES);
      frame.put((byte) 0x89).put((byte) (0x80 | PING_BYTES)).putInt(0).putInt(number);
      client.getOutputStream().write(frame.array());
    }
    return to;
  }

  private static int nextPong(DataInputStream input) throws IOException {
    while (true) {
      int kind = input.readUnsignedByte();
      int length = input.readUnsignedByte();
      byte[] payload = input.readNBytes(length == 126 ? input.readUnsignedShort() : length);
      if (kind == 0x8a) {
        return ByteBuffer.wrap(payload).getInt();
      }
    }
  }

  private boolean hasPaused() {
    var pauses = (CounterSnapshot) metrics.scrape(name -> name.contains("pause")).get(0);
    return pauses.getDataPoints().getFirst().getValue() > 0;
  }
}

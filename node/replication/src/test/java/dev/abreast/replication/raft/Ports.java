package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Addresses for nodes under test. */
public final class Ports {
  private static final AtomicInteger NEXT = new AtomicInteger(20_000 + new Random().nextInt(4000));

  private Ports() {}

  /** An address whose three ports are free, and below those that the kernel hands out. */
  public static Address free() {
    while (true) {
      int port = NEXT.getAndAdd(3);
      try (var _ = listen(port);
          var _ = listen(port + 1);
          var _ = listen(port + 2)) {
        return new Address("127.0.0.1", port);
      } catch (IOException taken) {
        assertThat(port).isLessThan(32_000);
      }
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

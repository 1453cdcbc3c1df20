package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Addresses for voters under test. */
public final class Ports {
  private static final AtomicInteger NEXT = new AtomicInteger(14_000 + new Random().nextInt(800));

  private Ports() {}

  /** An address whose Raft port is free, and below those that the kernel hands out. */
  public static Address free() {
    while (true) {
      Address address = new Address("127.0.0.1", NEXT.getAndIncrement());
      try (var _ = new ServerSocket(address.raft().port(), 1, InetAddress.getLoopbackAddress())) {
        return address;
      } catch (IOException taken) {
        assertThat(address.port()).isLessThan(32_000);
      }
    }
  }
}

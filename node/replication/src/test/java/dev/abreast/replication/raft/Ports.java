package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Addresses for nodes under test. Several JVMs test at once, and a stopped node's ports look free,
 * so a JVM claims a whole block by listening on its first port until it exits.
 */
public final class Ports {
  private static final int FIRST = 20_000;

  /** The kernel hands out the ports from 32,768 up. */
  private static final int END = 32_700;

  private static final int BLOCK = 100;
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();
  private static int next = FIRST;

  private Ports() {}

  /** An address whose three ports are free. */
  public static synchronized Address free() {
    while (next < END) {
      int port = next;
      if (port % BLOCK == 0) {
        next += claim(port) ? 1 : BLOCK;
      } else {
        next += 3;
        if (areFree(port)) {
          return new Address("127.0.0.1", port);
        }
      }
    }
    throw new IllegalStateException("no ports are left from %d to %d".formatted(FIRST, END));
  }

  private static boolean claim(int port) {
    try {
      return CLAIMS.add(listen(port));
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean areFree(int port) {
    try (var _ = listen(port);
        var _ = listen(port + 1);
        var _ = listen(port + 2)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

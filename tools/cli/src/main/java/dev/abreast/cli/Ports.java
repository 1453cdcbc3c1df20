package dev.abreast.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Runs of loopback ports, for a local cluster. */
public final class Ports {
  private static final int RUNS_TRIED = 100;

  private Ports() {}

  /** Without this check, another cluster's nodes would report ready before ours failed to bind. */
  static void requireFree(int first, int count) throws IOException {
    OptionalInt taken = firstTaken(first, count);
    if (taken.isPresent()) {
      throw new IOException(
          "cannot listen on port %d, and the cluster needs %d to %d: stop what is there, or choose another --port"
              .formatted(taken.getAsInt(), first, first + count - 1));
    }
  }

  /** The start of the first free run at or after {@code from}. */
  static int findFree(int from, int count) throws IOException {
    return IntStream.iterate(from, first -> first + count)
        .limit(RUNS_TRIED)
        .filter(first -> areFree(first, count))
        .findFirst()
        .orElseThrow(
            () -> new IOException("found no " + count + " free ports in a row; give --port"));
  }

  public static boolean areFree(int first, int count) {
    return firstTaken(first, count).isEmpty();
  }

  private static OptionalInt firstTaken(int first, int count) {
    return IntStream.range(first, first + count).filter(port -> !isFree(port)).findFirst();
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}

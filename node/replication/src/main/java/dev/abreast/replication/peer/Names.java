package dev.abreast.replication.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Looks nodes' names up without blocking. The JVM falls back on its last answer only once the name
 * service has failed, which takes many seconds if that is silent. Any thread may call it.
 */
final class Names {
  private static final long PATIENCE_MILLIS = 200;

  private final Function<Address, InetSocketAddress> service;
  private final Map<String, InetAddress> lastAnswers = new ConcurrentHashMap<>();

  /** {@code service} may block, and gives an unresolved address for an unknown name. */
  Names(Function<Address, InetSocketAddress> service) {
    this.service = service;
  }

  /** Completes with the new answer, or with the last one if the new one is slow to come. */
  CompletableFuture<InetSocketAddress> find(Address node) {
    CompletableFuture<InetSocketAddress> found = new CompletableFuture<>();
    InetAddress last = lastAnswers.get(node.host());
    try {
      Thread.startVirtualThread(() -> {
        InetSocketAddress answer = service.apply(node);
        // An unknown name has no address, and so is forgotten.
        lastAnswers.compute(node.host(), (_, _) -> answer.getAddress());
        found.complete(answer);
      });
    } catch (OutOfMemoryError noThread) {
      found.complete(
          last == null
              ? InetSocketAddress.createUnresolved(node.host(), node.port())
              : new InetSocketAddress(last, node.port()));
    }
    return last == null
        ? found
        : found.completeOnTimeout(
            new InetSocketAddress(last, node.port()), PATIENCE_MILLIS, MILLISECONDS);
  }
}

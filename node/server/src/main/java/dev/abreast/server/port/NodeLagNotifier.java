package dev.abreast.server.port;

import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells one socket thread's clients when the whole node falls behind, and when it has recovered, so
 * that they can compare it with another. Each is told once a spell, since a node that lags has
 * little time or bandwidth to spare. Its socket thread owns it.
 */
final class NodeLagNotifier {
  /** A node that lags by less is well. The age of the leader's last word alone comes to half. */
  private static final long WELL_MILLIS = 500;

  private final LongSupplier lagMillis;
  private final Set<Consumer<byte[]>> clients = new LinkedHashSet<>();
  private final Set<Consumer<byte[]>> told = new LinkedHashSet<>();
  private boolean late;

  NodeLagNotifier(LongSupplier lagMillis) {
    this.lagMillis = lagMillis;
  }

  /** Takes a client that has just been greeted. It hears of any lag, since it may be a scout. */
  void add(Consumer<byte[]> client) {
    long millis = lagMillis.getAsLong();
    if (millis >= WELL_MILLIS) {
      told.add(client);
      client.accept(news(late ? Math.max(millis, Lookout.LATE_MILLIS) : millis));
    }
    clients.add(client);
  }

  void remove(Consumer<byte[]> client) {
    clients.remove(client);
    told.remove(client);
  }

  void check() {
    long millis = lagMillis.getAsLong();
    if (millis >= Lookout.LATE_MILLIS && !late) {
      late = true;
      told.addAll(clients);
      tell(millis);
    } else if (millis < WELL_MILLIS) {
      late = false;
      tell(0);
      told.clear();
    }
  }

  private void tell(long millis) {
    if (!told.isEmpty()) {
      byte[] message = news(millis);
      // A write that fails removes its client.
      List.copyOf(told).forEach(client -> client.accept(message));
    }
  }

  private static byte[] news(long millis) {
    return ResponseJson.encode(new Response.NodeLag(millis));
  }
}

package dev.abreast.server.port;

import dev.abreast.protocol.Lookout;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells one socket thread's clients when the whole node falls behind, and when it has recovered, so
 * that they can compare it with another. Each is told once a spell, since a node that lags has
 * little time or bandwidth to spare. Its socket thread owns it.
 *
 * <p>A node that is only short of cores tells a tenth of its clients a second, the newest first. It
 * may then recover, whereas all of them at once would make the next node late.
 */
final class NodeLagNotifier {
  /** A node that lags by less is well. The age of the leader's last word alone comes to half. */
  private static final long WELL_MILLIS = 500;

  /** So many clients are no crowd. */
  private static final int TOLD_AT_ONCE = 50;

  private static final double NANOS_TO_TELL_ALL = 10e9;

  private final LongSupplier lagMillis;
  private final BooleanSupplier isOverworked;
  private final LongSupplier nanoTime;
  private final SequencedSet<Consumer<byte[]>> untold = new LinkedHashSet<>();
  private final Set<Consumer<byte[]>> clients = new LinkedHashSet<>();
  private final Set<Consumer<byte[]>> told = new LinkedHashSet<>();
  private boolean late;
  private long lateSinceNanos;
  private int clientsWhenLate;

  NodeLagNotifier(LongSupplier lagMillis, BooleanSupplier isOverworked, LongSupplier nanoTime) {
    this.isOverworked = isOverworked;
    this.nanoTime = nanoTime;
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
    untold.remove(client);
  }

  void check() {
    long millis = lagMillis.getAsLong();
    if (millis >= Lookout.LATE_MILLIS && !late) {
      late = true;
      lateSinceNanos = nanoTime.getAsLong();
      clientsWhenLate = clients.size();
      untold.addAll(clients);
    } else if (millis < WELL_MILLIS) {
      late = false;
      tell(told, 0);
      told.clear();
      untold.clear();
    }
    if (!untold.isEmpty() && millis >= Lookout.LATE_MILLIS) {
      tellMore(millis);
    }
  }

  private void tellMore(long millis) {
    double share =
        isOverworked.getAsBoolean()
            ? (nanoTime.getAsLong() - lateSinceNanos) / NANOS_TO_TELL_ALL
            : 1;
    List<Consumer<byte[]>> due = new ArrayList<>();
    while (untold.size() > Math.max(0, (1 - share) * clientsWhenLate - TOLD_AT_ONCE)) {
      due.add(untold.removeLast());
    }
    told.addAll(due);
    tell(due, millis);
  }

  private static void tell(Collection<Consumer<byte[]>> some, long millis) {
    if (!some.isEmpty()) {
      byte[] message = news(millis);
      // A write that fails removes its client.
      List.copyOf(some).forEach(client -> client.accept(message));
    }
  }

  private static byte[] news(long millis) {
    return ResponseJson.encode(new Response.NodeLag(millis));
  }
}

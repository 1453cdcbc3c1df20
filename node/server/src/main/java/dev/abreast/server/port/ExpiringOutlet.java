package dev.abreast.server.port;

import dev.abreast.live.console.Outlet;
import java.util.function.LongSupplier;

/** Carries pushes, results and changes only until the token expires. A timer would be too late. */
final class ExpiringOutlet implements Outlet {
  private final Outlet outlet;
  private final LongSupplier unixMillis;
  private final Runnable onExpired;
  private long expiresMillis = Long.MAX_VALUE;

  /** {@code onExpired} must end the connection, since a message has been dropped. */
  ExpiringOutlet(Outlet outlet, LongSupplier unixMillis, Runnable onExpired) {
    this.outlet = outlet;
    this.unixMillis = unixMillis;
    this.onExpired = onExpired;
  }

  void expireAt(long millis) {
    expiresMillis = millis;
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    if (expiresMillis < unixMillis.getAsLong()) {
      onExpired.run();
    } else {
      outlet.send(bytes, offset, length);
    }
  }

  @Override
  public boolean isWritable() {
    return outlet.isWritable();
  }

  @Override
  public long delayMillis() {
    return outlet.delayMillis();
  }

  @Override
  public void flush() {
    outlet.flush();
  }
}

package dev.abreast.server.port;

import dev.abreast.live.console.Outlet;

/** Carries pushes, results and changes only until the token expires. A timer would be too late. */
final class ExpiringOutlet implements Outlet {
  private final Outlet outlet;
  private final SessionThread thread;
  private final Runnable onExpired;
  private long expiresMillis = Long.MAX_VALUE;

  /** {@code onExpired} must end the connection, since a message has been dropped. */
  ExpiringOutlet(Outlet outlet, SessionThread thread, Runnable onExpired) {
    this.outlet = outlet;
    this.thread = thread;
    this.onExpired = onExpired;
  }

  void expireAt(long millis) {
    expiresMillis = millis;
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    if (expiresMillis < thread.unixMillis()) {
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

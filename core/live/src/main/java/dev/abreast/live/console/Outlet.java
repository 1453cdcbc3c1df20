package dev.abreast.live.console;

/** The sending side of one connection. Only the thread of the console's {@link Lane} calls it. */
public interface Outlet {
  /** Whether more may be sent. After false, {@link Console#onWritable} tells when that changes. */
  boolean isWritable();

  /** How long messages are known to be taking to reach the client, or 0. */
  default long delayMillis() {
    return 0;
  }

  /** Queues one whole JSON message. The bytes are reused as soon as this returns. */
  void send(byte[] bytes, int offset, int length);

  /** Writes what was queued. The engine calls it once after each run of sends. */
  void flush();
}

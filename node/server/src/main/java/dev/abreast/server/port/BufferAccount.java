package dev.abreast.server.port;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * All the bytes that clients' connections hold in direct buffers. Each use has an allowance, which
 * shrinks while the others hold much, so that together they keep to one limit. Safe for any thread.
 */
final class BufferAccount {
  /** One part in this many of each allowance is kept for it, so no use can shut another out. */
  private static final int RESERVED_SHARE = 8;

  private final long limitBytes;
  private final List<Allowance> allowances = new CopyOnWriteArrayList<>();

  /** What one use holds, and may hold. Its owner decides what happens at the limit. */
  final class Allowance {
    /** Its limit while the account has room. */
    final long mostBytes;

    private final AtomicLong usedBytes = new AtomicLong();

    private Allowance(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    void add(long bytes) {
      usedBytes.addAndGet(bytes);
    }

    long usedBytes() {
      return usedBytes.get();
    }

    /** Its limit beside what the others hold now. */
    long limitBytes() {
      long left = limitBytes;
      for (Allowance other : allowances) {
        left -= other.equals(this) ? 0 : Math.max(other.usedBytes(), other.reservedBytes());
      }
      return Math.clamp(left, reservedBytes(), mostBytes);
    }

    private long reservedBytes() {
      return mostBytes / RESERVED_SHARE;
    }
  }

  BufferAccount(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Allowance allow(long mostBytes) {
    var allowance = new Allowance(mostBytes);
    allowances.add(allowance);
    return allowance;
  }
}

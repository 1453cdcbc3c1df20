package dev.abreast.server.port;

/** For tests of one use of buffers. */
final class Allowances {
  private Allowances() {}

  /** One that has an account to itself. */
  static BufferAccount.Allowance of(long bytes) {
    return new BufferAccount(bytes).allow(bytes);
  }
}

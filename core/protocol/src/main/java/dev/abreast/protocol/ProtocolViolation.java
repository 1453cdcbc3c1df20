package dev.abreast.protocol;

/** A node sent something that the protocol does not allow. Its connection cannot be trusted. */
public final class ProtocolViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ProtocolViolation(String message) {
    super(message);
  }

  public ProtocolViolation(String message, Throwable cause) {
    super(message, cause);
  }
}

package dev.abreast.client;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * What a client's connection is doing.
 *
 * @param node the node in use, while connected
 * @param cause why the last connection ended or failed, if one has
 */
public record ConnectionState(Status status, @Nullable URI node, @Nullable String cause) {
  /** The named states. */
  public enum Status {
    /** No node has accepted the client yet. */
    CONNECTING,
    CONNECTED,
    RECONNECTING,
    /** The nodes turn the client away, as for its token. It keeps trying. */
    REFUSED,
    CLOSED
  }
}

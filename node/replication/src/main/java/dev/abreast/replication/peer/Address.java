package dev.abreast.replication.peer;

import java.net.URI;
import java.net.URISyntaxException;

/**
 * A host and a port. A node is known by the address of its client port, and its two peer ports
 * follow from that.
 *
 * @param host a name or a literal; an IPv6 literal keeps its brackets
 */
public record Address(String host, int port) {
  private static final int HIGHEST_CLIENT_PORT = 65_533;

  /**
   * Reads a node's {@code HOST:PORT}.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static Address parse(String text) {
    String problem = "'%s' is not HOST:PORT with a port from 1 to %d";
    try {
      String authority = new URI("//" + text.strip()).getAuthority();
      int colon = authority == null ? -1 : authority.lastIndexOf(':');
      if (colon > 0 && text.strip().equals(authority)) {
        int port = Integer.parseInt(authority.substring(colon + 1));
        String host = authority.substring(0, colon);
        if (host.contains(":") && !host.startsWith("[")) {
          throw new IllegalArgumentException(
              "'%s' is not HOST:PORT: put an IPv6 address in brackets, as in [::1]:7400"
                  .formatted(text));
        }
        if (port >= 1 && port <= HIGHEST_CLIENT_PORT) {
          return new Address(host, port);
        }
      }
    } catch (URISyntaxException | NumberFormatException e) {
      throw new IllegalArgumentException(problem.formatted(text, HIGHEST_CLIENT_PORT), e);
    }
    throw new IllegalArgumentException(problem.formatted(text, HIGHEST_CLIENT_PORT));
  }

  /** Where the node with this client address speaks Raft. */
  public Address raft() {
    return new Address(host, port + 1);
  }

  /** Where the node with this client address serves the feed. */
  public Address feed() {
    return new Address(host, port + 2);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}

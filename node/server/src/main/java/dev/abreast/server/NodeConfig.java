package dev.abreast.server;

import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.peer.Address;
import dev.abreast.server.access.Secret;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to run one node.
 *
 * @param advertise the address that nodes and clients know it by; it votes if that is in {@code
 *     voters}
 * @param url where other nodes send clients, if not to {@code advertise}
 * @param secret with one, clients need tokens; without, the node must listen on loopback
 * @param allowedOrigins the pages that may connect to a node that has no secret
 */
public record NodeConfig(
    String name,
    Path data,
    Address listen,
    Address advertise,
    @Nullable String url,
    List<Address> voters,
    @Nullable Secret secret,
    @Nullable Tls tls,
    Set<String> allowedOrigins,
    int maxGroups,
    GraphOptions history) {

  /** PEM files, used for clients and for peers. */
  public record Tls(Path certificateChain, Path privateKey) {}

  /** Where clients reach this node. */
  public String clientUrl() {
    return url != null ? url : (tls == null ? "http://" : "https://") + advertise;
  }
}

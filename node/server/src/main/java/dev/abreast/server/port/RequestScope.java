package dev.abreast.server.port;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ClusterIds;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.Protocol;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import org.jspecify.annotations.Nullable;

/** Refuses an HTTP request that is meant for another cluster, or that has come too late. */
final class RequestScope {
  private RequestScope() {}

  static void require(HttpRequest request, Backend backend) {
    requireCluster(ClusterIds.inPath(new QueryStringDecoder(request.uri()).rawPath()), backend);
    requireCluster(request.headers().get(Protocol.CLUSTER_HEADER), backend);
    String deadline = request.headers().get(Protocol.DEADLINE_HEADER);
    if (deadline == null) {
      return;
    }
    if (!deadline.matches("[0-9]{1,18}")) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, Protocol.DEADLINE_HEADER + " needs a time in Unix milliseconds");
    }
    // A node that has yet to hear of the leader's clock has only its own, which may be wrong.
    backend.requireVerified();
    if (backend.clusterMillis(System.currentTimeMillis()) > Long.parseLong(deadline)) {
      // Only the log could say that no other attempt has applied.
      throw new AbreastException(
          ErrorCode.OUTCOME_FORGOTTEN,
          "this attempt came after its deadline and applied nothing, but an earlier one may have");
    }
  }

  private static void requireCluster(@Nullable String named, Backend backend) {
    if (named == null) {
      return;
    }
    String own = backend.replication().clusterId();
    if (own == null) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "this node has not joined a cluster yet");
    }
    if (!own.equals(named)) {
      throw new AbreastException(
          ErrorCode.WRONG_CLUSTER,
          "this node is not in the cluster that the request's URL or header names");
    }
  }
}

package dev.abreast.server;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.ValueJson;
import dev.abreast.replication.clock.SettableClock;
import dev.abreast.server.access.Role;
import dev.abreast.server.port.Reply;
import dev.abreast.server.port.Route;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sets a sandbox's clock, and answers with an empty commit that has the new time. */
record ClockEndpoint(Endpoints endpoints, SettableClock clock) {
  private static final int MOST_BYTES = 100;

  /** The end of the year 9999. */
  private static final long LATEST_MILLIS = 253_402_300_799_999L;

  Route route() {
    return new Route(HttpMethod.POST, "/v1/clock", Role.ADMIN, body -> set(body.bytes()));
  }

  private CompletableFuture<Reply> set(byte[] body) {
    if (!(body.length <= MOST_BYTES
        && ValueJson.decode(body) instanceof Map<?, ?> fields
        && fields.size() == 1
        && fields.get("time") instanceof Long millis
        && millis <= LATEST_MILLIS)) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, "send {\"time\":UNIX_MILLISECONDS}, with no other field");
    }
    clock.set(millis);
    return endpoints.apply(Commit.of());
  }
}

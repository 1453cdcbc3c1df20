package dev.abreast.server.access;

import dev.abreast.live.terms.Caller;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who one client is, what it may do, and until which Unix time.
 *
 * @param subject the token's {@code sub}, after its issuer if it is an identity provider's
 */
public record Grant(Role role, String subject, Caller caller, long expiresMillis) {
  public static final Failure EXPIRED =
      new Failure(ErrorCode.UNAUTHORIZED, "the token has expired");

  /** Every client's grant on a node that has no secret. */
  public static final Grant UNRESTRICTED =
      new Grant(Role.ADMIN, "", Caller.ANONYMOUS, Long.MAX_VALUE);

  /** That of a request with no token, to a route that needs none. */
  public static final Grant STRANGER = of(Role.METRICS, "", Map.of(), 0);

  static Grant of(
      Role role, String subject, Map<String, @Nullable Object> claims, long expiresMillis) {
    return new Grant(role, subject, new Caller(claims, !role.includes(Role.READ)), expiresMillis);
  }

  public boolean hasExpired(long nowMillis) {
    return expiresMillis < nowMillis;
  }

  /** Throws {@code unauthorized} once the token has expired. */
  public void requireUnexpired(long nowMillis) {
    if (hasExpired(nowMillis)) {
      throw new AbreastException(EXPIRED);
    }
  }

  public boolean allows(Role needed) {
    return role.includes(needed);
  }

  /** Throws {@code forbidden} unless this grant includes {@code needed}. */
  public void require(Role needed) {
    if (!allows(needed)) {
      // Whether a console's token would do depends on what is asked next.
      String roles =
          needed == Role.CONSOLE
              ? "console (for named queries and writes), read, write or admin"
              : needed.claim();
      throw new AbreastException(
          ErrorCode.FORBIDDEN,
          "this needs a token with the role " + roles + ", and yours has " + role.claim());
    }
  }
}

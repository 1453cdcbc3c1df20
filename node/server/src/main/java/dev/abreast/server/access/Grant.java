package dev.abreast.server.access;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;

/** What one client may do, and until which Unix time. */
public record Grant(Role role, long expiresMillis) {
  /** Every client's grant on a node that has no secret. */
  public static final Grant UNRESTRICTED = new Grant(Role.ADMIN, Long.MAX_VALUE);

  /** Throws {@code forbidden} unless this grant includes {@code needed}. */
  public void require(Role needed) {
    if (!role.includes(needed)) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN,
          "this needs a token with the role " + needed.claim() + ", and yours has " + role.claim());
    }
  }
}

package dev.abreast.server.access;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a token allows. From {@link #READ} on, each role includes all those before it. */
public enum Role {
  /** Status and metrics, and no data. */
  METRICS,
  /** The named queries and writes that allow consoles. */
  CONSOLE,
  /** Any query or group, plans and the change feed. No commit, not even a named write. */
  READ,
  /** Commits. */
  WRITE,
  /** Definitions, backups, other clients' views, and changes to the voters. */
  ADMIN;

  /** The role as a token's {@code role} claim spells it. */
  public String claim() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The role that a claim spells, or null. */
  static @Nullable Role of(@Nullable Object claim) {
    for (Role role : values()) {
      if (role.claim().equals(claim)) {
        return role;
      }
    }
    return null;
  }

  boolean includes(Role other) {
    return this == other || (compareTo(READ) >= 0 && compareTo(other) > 0);
  }
}

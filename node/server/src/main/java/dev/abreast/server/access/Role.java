package dev.abreast.server.access;

import java.util.Locale;

/** What a token allows. Each role includes those before it. */
public enum Role {
  /** Queries, groups, the change feed, status and metrics. */
  READ,
  /** Commits. */
  WRITE,
  /** Backups, other clients' views, and changes to the voters. */
  ADMIN;

  /** The role as a token's {@code role} claim spells it. */
  public String claim() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}

package dev.abreast.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of whom a client acts for, so that a commit is sent only as the user who made it.
 * Owned by the client's thread.
 */
final class Users {
  /** The first user gets its name once that is known. */
  static final class User {
    private @Nullable String name;
  }

  private volatile User current = new User();

  /** The latest, even if its token has expired. Any thread may ask. */
  User current() {
    return current;
  }

  boolean isCurrent(User user) {
    return Objects.equals(user.name, current.name);
  }

  /** Takes the name of a token's holder, or a greeting's scope of writers. */
  void note(@Nullable String name) {
    if (name != null) {
      User user = current.name == null ? current : new User();
      user.name = name;
      current = user;
    }
  }
}

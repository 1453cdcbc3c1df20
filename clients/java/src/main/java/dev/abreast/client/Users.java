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

    /** What stays the same while the user has the same writer names. */
    private @Nullable String subject;
  }

  private volatile User current = new User();

  /** The latest, even if its token has expired. Any thread may ask. */
  User current() {
    return current;
  }

  boolean isCurrent(User user) {
    return Objects.equals(user.name, current.name);
  }

  boolean isCurrentSubject(User user) {
    return Objects.equals(user.subject, current.subject);
  }

  /** Takes the name of a token's holder, or a greeting's scope of writers. */
  void note(@Nullable String name, @Nullable String subject) {
    if (name != null) {
      User user = current.name == null ? current : new User();
      user.name = name;
      user.subject = subject;
      current = user;
    }
  }
}

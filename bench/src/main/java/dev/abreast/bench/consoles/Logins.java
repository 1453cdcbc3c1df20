package dev.abreast.bench.consoles;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.model.Member;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What consoles send for the members that their workload gives as text. Any thread may call it. */
interface Logins {
  /** The text itself, under the token of the whole run. */
  Logins BY_TEXT =
      new Logins() {
        @Override
        public Login login(int console, Group group) {
          return new Login(null, group.members(), null);
        }

        @Override
        public Member chosen(Member member) {
          return member;
        }
      };

  /**
   * What one console sends. With no token, it stays with that of the whole run.
   *
   * @param claims those of the token, if a read needs them to get the same rows
   */
  record Login(
      @Nullable String token,
      Map<String, Member> members,
      @Nullable Map<String, @Nullable Object> claims) {}

  Login login(int console, Group group);

  /** Another console's member as this one's user would ask for it, who stays the same person. */
  default Member borrowed(Member other, Member own) {
    return other;
  }

  /** A member whose parameters the user has chosen, so that the token has none of them. */
  Member chosen(Member member);
}

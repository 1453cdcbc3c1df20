package dev.abreast.bench.consoles;

import dev.abreast.model.Member;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What consoles send for the members that their workload gives as text. Any thread may call it. */
interface Logins {
  /** The text itself, under the token of the whole run. */
  Logins BY_TEXT =
      new Logins() {
        @Override
        public Login login(int console, Map<String, Member> members) {
          return new Login(null, members);
        }

        @Override
        public Member chosen(Member member) {
          return member;
        }
      };

  /** What one console sends. With no token, it stays with that of the whole run. */
  record Login(@Nullable String token, Map<String, Member> members) {}

  Login login(int console, Map<String, Member> members);

  /** A member whose parameters the user has chosen, so that the token has none of them. */
  Member chosen(Member member);
}

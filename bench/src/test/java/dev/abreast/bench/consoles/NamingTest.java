package dev.abreast.bench.consoles;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NamingTest {
  private static final Member COMMON = new Member("RETURN $me", Map.of("me", 7L));
  private static final Member RARE = new Member("RETURN '" + "x".repeat(1 << 20) + "'");

  private final Naming naming =
      new Naming(
          (_, confined, claims) -> confined + " " + claims,
          Map.of(COMMON.query(), 2, RARE.query(), 1),
          null);

  @Test
  void aPanelTakesItsOwnParametersFromTheTokenAndChosenOnesFromTheRequest() {
    Logins.Login login = naming.login(1, group(Map.of("m", COMMON)));
    Member chosen = naming.chosen(COMMON);

    assertThat(login.token()).isEqualTo("true {p_me=7}");
    assertThat(login.members().get("m").params()).isEmpty();
    assertThat(chosen.params()).isEqualTo(COMMON.params());
    assertThat(naming.definitions())
        .containsEntry(login.members().get("m").name(), query("RETURN $auth.p_me"))
        .containsEntry(chosen.name(), query("RETURN $me"));
  }

  @Test
  void aTextThatHasNoRoomIsSentAsItIsUnderAWiderToken() {
    Logins.Login login = naming.login(1, group(Map.of("m", COMMON, "rare", RARE)));

    assertThat(login.token()).startsWith("false");
    assertThat(login.members()).containsEntry("rare", RARE);
    assertThat(naming.definitions()).hasSize(1);
  }

  @Test
  void underPoliciesOnlyWhatTheyReadIsAClaimAndAChangedPanelKeepsIt() {
    String text = "RETURN $me, $page";
    var policy = new Definition.Policy(false, "Doc", "this.owner = $auth.p_me");
    var confining =
        new Naming(
            (_, confined, claims) -> confined + " " + new TreeMap<>(claims),
            Map.of(text, 2, RARE.query(), 1),
            new Enforcement(Map.of("docs", policy), Set.of("auth.p_me"), true));
    var own = new Member(text, Map.of("me", 7L, "page", 1L));

    Logins.Login login =
        confining.login(1, new Group(Map.of("m", own, "rare", RARE), Tag.PLAIN, Map.of("t", "a")));
    Member other = confining.borrowed(new Member(text, Map.of("me", 8L, "page", 2L)), own);

    assertThat(login.token()).isEqualTo("true {abreast_queries=true, p_me=7, t=a}");
    assertThat(login.claims()).containsEntry("p_me", 7L);
    assertThat(other.params()).isEqualTo(Map.of("me", 7L, "page", 2L));
    String name = login.members().get("m").name();
    assertThat(confining.chosen(other)).isEqualTo(Member.named(name, Map.of("page", 2L)));
    var defined = new Definition.Query(new Member("RETURN $auth.p_me, $page"), true);
    assertThat(confining.definitions()).isEqualTo(Map.of("docs", policy, name, defined));
  }

  private static Group group(Map<String, Member> members) {
    return new Group(members, Tag.PLAIN);
  }

  private static Definition query(String text) {
    return new Definition.Query(new Member(text), true).marked();
  }
}

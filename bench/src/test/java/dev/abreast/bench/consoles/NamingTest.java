package dev.abreast.bench.consoles;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NamingTest {
  private static final Member COMMON = new Member("RETURN $me", Map.of("me", 7L));
  private static final Member RARE = new Member("RETURN '" + "x".repeat(1 << 20) + "'");

  private final Naming naming =
      new Naming(
          (_, confined, claims) -> confined + " " + claims,
          Map.of(COMMON.query(), 2, RARE.query(), 1));

  @Test
  void aPanelTakesItsOwnParametersFromTheTokenAndChosenOnesFromTheRequest() {
    Logins.Login login = naming.login(1, Map.of("m", COMMON));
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
    Logins.Login login = naming.login(1, Map.of("m", COMMON, "rare", RARE));

    assertThat(login.token()).startsWith("false");
    assertThat(login.members()).containsEntry("rare", RARE);
    assertThat(naming.definitions()).hasSize(1);
  }

  private static Definition query(String text) {
    return new Definition.Query(new Member(text), true).marked();
  }
}

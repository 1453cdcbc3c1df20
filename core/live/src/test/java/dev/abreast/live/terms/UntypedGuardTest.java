package dev.abreast.live.terms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A write whose guard holds for text in the place of a number is not for consoles. */
class UntypedGuardTest {
  private static final Guard FREE =
      new Guard.None(new Member("MATCH (s:Shift) WHERE $start < s.end RETURN s"));
  private static final Definition BOOK =
      new Definition.Write(new Commit(List.of(FREE), List.of()), true).marked();

  @Test
  void itCannotBeDefined() {
    assertThat(Fitness.faults(BOOK, Policies.NONE)).singleElement().asString().contains("$start");
  }

  @Test
  void ifItIsStoredAlreadyOnlyOtherRolesMayCallIt() {
    var stored = new Definitions(1, new TreeMap<>(Map.of("book", new Definitions.Entry(BOOK, 1))));
    Member call = Member.named("book", Map.of("start", "8"));

    assertThatThrownBy(() -> new Caller(Map.of(), true).find(call, Definition.Write.class, stored))
        .hasMessageContaining("Declare the type");
    assertThat(Caller.ANONYMOUS.find(call, Definition.Write.class, stored)).isEqualTo(BOOK);
  }
}

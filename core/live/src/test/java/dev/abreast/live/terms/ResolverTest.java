package dev.abreast.live.terms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.view.Planner;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a resolver remembers from one caller never changes what another is given. */
final class ResolverTest {
  private static final String MINE = "MATCH (l:Load) WHERE l.owner = $auth.sub RETURN l.kg + $n";

  private static final List<Caller> CALLERS =
      List.of(
          Caller.ANONYMOUS,
          new Caller(Map.of("sub", "staff"), false),
          new Caller(Map.of("sub", "ann", "org", "a"), true),
          new Caller(Map.of("sub", "bob", "org", "b"), true),
          new Caller(Map.of("sub", "cat", "org", "a", Caller.OWN_QUERIES, true), true),
          new Caller(Map.of("sub", "dan", "org", "b", Caller.OWN_QUERIES, true), true));

  private static final List<String> NAMES = List.of("mine", "staff", "all", "bare", "absent", MINE);
  private static final List<String> TEXTS = List.of(MINE, "RETURN $n", "mine", "SHOW CONSTRAINTS");

  private static final List<Map<String, @Nullable Object>> PARAMETERS =
      List.of(
          Map.of(),
          Map.of("n", 1L),
          Map.of("n", 2L, "unused", 3L),
          Map.of("n", "text"),
          Map.of("n", 1L, "auth.sub", "ann"),
          Map.of("n", 1L, Policies.PARAMETER, ""));

  private final Planner planner = new Planner(new ViewLimits(100, 1_000_000, 64 << 20));
  private Definitions newest = definitions(1, true);
  private final Resolver resolver = new Resolver(planner, () -> newest, 1 << 20);

  private static Definitions definitions(long revision, boolean isByOrg) {
    var mine = new Member(MINE + " + " + revision);
    Map<String, Definition> all =
        Map.of(
            "mine",
            new Definition.Query(mine, true, Map.of("n", DeclaredType.parse("INTEGER")), false),
            "staff",
            new Definition.Query(mine.withParams(Map.of("n", 7L)), !isByOrg),
            "all",
            new Definition.Query(mine, true).marked(),
            "bare",
            new Definition.Query(new Member("MATCH (t:Truck) RETURN t.id"), true),
            "loads",
            new Definition.Policy(false, "Load", isByOrg ? "this.org = $auth.org" : "true"));
    var entries = new TreeMap<String, Definitions.Entry>();
    all.forEach((name, each) -> entries.put(name, new Definitions.Entry(each, revision)));
    return new Definitions(revision, entries);
  }

  @Test
  void eachMemberIsResolvedAsIfItWereTheFirst() {
    var random = new Random(1);
    Definitions old = newest;
    int quick = 0;
    for (int i = 1; i <= 5000; i++) {
      if (i % 1000 == 0) {
        old = newest;
        newest = definitions(i, i % 2000 == 0);
      }
      Definitions definitions = random.nextInt(8) == 0 ? old : newest;
      Caller caller = pick(CALLERS, random);
      Member sent =
          random.nextBoolean()
              ? Member.named(pick(NAMES, random), pick(PARAMETERS, random))
              : new Member(pick(TEXTS, random), pick(PARAMETERS, random));
      Object expected =
          outcome(() -> {
            Member member = caller.resolve(sent, definitions);
            return List.of(member, planner.key(member), sent, true);
          });

      Panel atOnce = resolver.resolveIfQuick("m", sent, caller, definitions, _ -> true);
      if (atOnce != null) {
        quick++;
        assertThat(describe(atOnce, caller, definitions)).isEqualTo(expected);
      }
      assertThat(
              outcome(() ->
                  describe(resolver.resolve("m", sent, caller, definitions), caller, definitions)))
          .isEqualTo(expected);
    }
    assertThat(quick).isGreaterThan(300);
  }

  private static Object describe(Panel panel, Caller caller, Definitions definitions) {
    return List.of(
        panel.member(), panel.key(), panel.asked(), panel.isCurrent(caller, definitions));
  }

  private static Object outcome(Supplier<Object> step) {
    try {
      return step.get();
    } catch (RuntimeException refused) {
      return Refusals.of(refused).code();
    }
  }

  private static <T> T pick(List<T> some, Random random) {
    return some.get(random.nextInt(some.size()));
  }

  @Test
  void aFingerprintFollowsNamesClaimsDefinitionsAndPolicies() {
    Member mine = Member.named("mine", Map.of("n", 1L));
    Caller ann = CALLERS.get(2);
    List<String> prints = new ArrayList<>();
    for (Definitions each : List.of(newest, definitions(1, false), definitions(2, true))) {
      newest = each;
      prints.add(resolver.resolve(Map.of("a", mine), ann, each).fingerprint("c"));
      prints.add(resolver.resolve(Map.of("a", mine), ann, each).fingerprint("d"));
      prints.add(resolver.resolve(Map.of("b", mine), ann, each).fingerprint("c"));
      prints.add(resolver.resolve(Map.of("a", mine), CALLERS.get(3), each).fingerprint("c"));
    }
    assertThat(prints).doesNotHaveDuplicates();
  }

  @Test
  void aModifiedRosterIsThatOfItsMembers() {
    var random = new Random(2);
    Map<String, Member> members = new LinkedHashMap<>(Map.of("kept", new Member("RETURN 1")));
    Roster roster = roster(members);
    for (int i = 0; i < 500; i++) {
      List<String> drop = new ArrayList<>(members.keySet());
      drop.removeIf(name -> name.equals("kept") || random.nextInt(4) > 0);
      Collections.shuffle(drop, random);
      Map<String, Member> set = new LinkedHashMap<>();
      for (int left = random.nextInt(3); left > 0; left--) {
        String text = random.nextInt(8) == 0 ? "RETURN timestamp() > $n" : "RETURN $n";
        set.put("m" + random.nextInt(6), new Member(text, Map.of("n", (long) random.nextInt(3))));
      }
      Map<String, Member> gone = new LinkedHashMap<>(members);
      gone.keySet().removeIf(name -> !drop.contains(name) && !set.containsKey(name));
      drop.forEach(members::remove);
      members.putAll(set);

      Roster.Change change = roster.modified(roster(set), drop);

      Roster afresh = roster(members);
      assertThat(change.next().asked()).containsExactlyEntriesOf(members);
      assertThat(change.next().fingerprint("c")).isEqualTo(afresh.fingerprint("c"));
      assertThat(change.next().readsClock()).isEqualTo(afresh.readsClock());
      assertThat(change.next().namesAsJson()).isDeepEqualTo(afresh.namesAsJson());
      assertThat(change.gone().asked()).isEqualTo(gone);
      int[] slots = change.next().slotsIn(roster);
      for (int slot = 0; slot < slots.length; slot++) {
        Panel panel = change.next().panel(slot);
        assertThat(slots[slot]).isEqualTo(roster.panels().indexOf(panel));
      }
      roster = change.next();
    }
  }

  @Test
  void aModifyMustLeaveAMember() {
    Roster one = roster(Map.of("a", new Member("RETURN 1")));

    assertThatThrownBy(() -> one.modified(roster(Map.of()), List.of("a", "a")))
        .hasMessageContaining("a group needs a member");
  }

  private Roster roster(Map<String, Member> members) {
    return resolver.resolve(members, Caller.ANONYMOUS, newest);
  }
}

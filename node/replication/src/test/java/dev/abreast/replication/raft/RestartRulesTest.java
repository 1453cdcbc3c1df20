package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.replication.peer.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What voter {@code a} makes of the others' answers. Each letter is a voter. */
class RestartRulesTest {
  @ParameterizedTest
  @CsvSource({
    // The logs may be from before the cluster grew.
    "ab, a, '', '', b",
    "abc, a, '', '', bc",
    "abcde, ab, '', '', cde",
    "abcde, abc, '', '', de",
    // They may be from the middle of a change, after which one voter could decide alone.
    "acd, a, ab, '', cd",
    // A voter that was removed and emptied is no witness.
    "acd, ab, '', b, cd",
    // A list that was not corrected after one change stops nothing.
    "abc, abd, '', '', ''",
    "abc, ab, '', '', ''",
    "abcd, abd, '', '', ''",
    "abcde, abcd, '', '', ''",
    "abcde, abcdf, '', a, ''",
    // The operator's list counts beside one that was heard, but the two are not added up.
    "ade/bcd, ade, '', '', ''",
    "ade/bcdef, ade, '', '', bcf",
    "ade/bcd, ade, '', e, bc",
  })
  void configuredVotersAreAskedIfAMinorityCouldHideAChange(
      String configured, String logged, String outgoing, String emptied, String unheard) {
    Membership members = new Membership(voters(logged), voters(outgoing));
    Map<Address, VoterStatus> answers = answers(members, emptied);

    var lists = Stream.of(configured.split("/", -1)).map(RestartRulesTest::voters).toList();
    var verdict =
        RestartRules.judge(voters("a").getFirst(), lists, answers, answers, WriteOff.NONE);

    if (unheard.isEmpty()) {
      assertThat(verdict).isInstanceOf(RestartRules.Admit.class);
    } else {
      assertThat(verdict).isEqualTo(new RestartRules.Unheard(voters(unheard), members.everyone()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    // The removal may have ended, and then those that stay decided alone.
    "abc, abcd, bc, true",
    "abcde, abcdef, bcd, true",
    "b, ab, b, true",
    // Each of these leaves a voter in every quorum.
    "abc, abcd, bd, false",
    "ab, abc, b, false",
    "abcd, abc, bd, false",
    "ab, a, b, false",
  })
  void aVoterThatIsLeavingDoesNotMakeUpForALostMajority(
      String logged, String outgoing, String emptied, boolean isLost) {
    Membership members = new Membership(voters(logged), voters(outgoing));
    Map<Address, VoterStatus> answers = answers(members, emptied);

    var verdict =
        RestartRules.judge(
            voters("a").getFirst(), List.of(members.everyone()), answers, answers, WriteOff.NONE);

    assertThat(verdict).isInstanceOf(isLost ? RestartRules.Stuck.class : RestartRules.Admit.class);
  }

  private static Map<Address, VoterStatus> answers(Membership members, String emptied) {
    Map<Address, VoterStatus> answers = new HashMap<>();
    for (Address voter : members.everyone()) {
      answers.put(
          voter,
          new VoterStatus(
              1,
              2,
              new LogPosition(2, 9),
              members.everyone(),
              "id",
              !voters(emptied).contains(voter),
              false,
              new Capabilities(FeatureLevel.NEWEST.number(), Long.MAX_VALUE, Long.MAX_VALUE),
              Peers.majorityOf(members.staying()),
              2,
              0,
              members.leaving(),
              members.joining(),
              null));
    }
    return answers;
  }

  private static List<Address> voters(String letters) {
    return letters.chars().mapToObj(name -> new Address(Character.toString(name), 7400)).toList();
  }
}

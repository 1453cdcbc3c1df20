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
    // No other log may have the addition, and then the voters from before it decided alone.
    "abcd, abc, bc, true",
    "abcdef, abcde, bcd, true",
    // A replacement is both.
    "abd, abc, bc, true",
    "abd, abc, bd, true",
    // Each of these leaves a voter in every quorum.
    "abc, abcd, bd, false",
    "ab, abc, b, false",
    "abcd, abc, bd, false",
    "ab, a, b, false",
    "abd, abc, cd, false",
  })
  void aVoterThatJoinsOrLeavesDoesNotMakeUpForALostMajority(
      String logged, String outgoing, String emptied, boolean isLost) {
    Membership members = new Membership(voters(logged), voters(outgoing));
    Map<Address, VoterStatus> answers = answers(members, emptied);

    var verdict =
        RestartRules.judge(
            voters("a").getFirst(), List.of(members.everyone()), answers, answers, WriteOff.NONE);

    assertThat(verdict).isInstanceOf(isLost ? RestartRules.Stuck.class : RestartRules.Admit.class);
  }

  @ParameterizedTest
  @CsvSource({
    // Either log may be a step ahead in the replacement of c by d.
    "abd/abc, abc, a, ''",
    "abd/abc, abd/abc, a, ''",
    "abc, abd/abc, b, ''",
    "abd, abd/abc, a, ''",
    // Any other change ends the exclusion.
    "abcd/abc, abc, a, c",
    "abc, abcd/abc, b, c",
    "abc, bcd/abc, b, c",
  })
  void aPartnerAnswersForTheAbsentVoterWhileThatIsReplaced(
      String logOfA, String logOfB, String longest, String unheard) {
    Absence vouching = new Absence(voters("c").getFirst(), Absence.Stage.VOUCHING, 1);
    Map<Address, VoterStatus> answers =
        Map.of(
            voters("a").getFirst(),
                status(members(logOfA), longest.equals("a") ? 9 : 8, true, null),
            voters("b").getFirst(),
                status(members(logOfB), longest.equals("b") ? 9 : 8, true, vouching),
            voters("d").getFirst(), status(members("abc"), 7, false, null));

    var verdict =
        RestartRules.judge(
            voters("a").getFirst(), List.of(voters("abc")), answers, answers, WriteOff.NONE);

    assertThat(verdict).isNotInstanceOf(RestartRules.Stuck.class);
    assertThat(verdict instanceof RestartRules.Unheard waits ? waits.voters() : List.of())
        .isEqualTo(voters(unheard));
  }

  private static Map<Address, VoterStatus> answers(Membership members, String emptied) {
    Map<Address, VoterStatus> answers = new HashMap<>();
    for (Address voter : members.everyone()) {
      answers.put(voter, status(members, 9, !voters(emptied).contains(voter), null));
    }
    return answers;
  }

  private static VoterStatus status(Membership members, long end, boolean whole, Absence absence) {
    return new VoterStatus(
        1,
        2,
        new LogPosition(2, end),
        members.everyone(),
        "id",
        whole,
        false,
        new Capabilities(FeatureLevel.NEWEST.number(), Long.MAX_VALUE, Long.MAX_VALUE),
        Peers.majorityOf(members.staying()),
        2,
        0,
        members.leaving(),
        members.joining(),
        absence);
  }

  /** The voters, and after a slash those from before a change that is under way. */
  private static Membership members(String text) {
    String[] parts = (text + "/").split("/", -1);
    return new Membership(voters(parts[0]), voters(parts[1]));
  }

  private static List<Address> voters(String letters) {
    return letters.chars().mapToObj(name -> new Address(Character.toString(name), 7400)).toList();
  }
}

package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.replication.storage.Ancestors;
import dev.abreast.replication.voter.Choice.RefusedException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which history a recovery takes. Each is written with a letter for each commit. Those in the
 * checkpoint come before a {@code |}, and those that are not confirmed after a {@code ?}. The
 * digests from before the checkpoint are kept back to a {@code <}.
 */
class ChoiceTest {
  @ParameterizedTest
  @CsvSource({
    "|abc?de, 2, |abcd?, 2", // A follower has a commit that it never heard was acknowledged.
    "|abcd?, 2, |ab?xyzzy, 2", // A leader was cut off.
    "ab<cd|e?, 2, |ab?xyzzy, 2",
    "ab<cd|e?, 2, |ab?, 2", // A replica was down for long.
    "ab<cd|e?, 1, |ab?, 1",
    "<abcd|e?, 2, |a?x, 2",
    "|abcde?, 1, |ab?, 2", // A replica heard of the growth, and had fallen behind.
    "ab|cde?, 0, |ab?, 0",
  })
  void theFirstIsChosen(String best, long epoch, String other, long otherEpoch) throws Exception {
    History wanted = history(best, epoch);
    History rest = history(other, otherEpoch);

    for (Survey survey : List.of(survey(wanted, rest), survey(rest, wanted))) {
      Choice choice = Choice.best(survey);
      assertThat(choice.history()).isEqualTo(wanted);
      assertThat(choice.doubts()).isEmpty();
      assertThat(choice.overruled()).hasSize(other.contains("x") ? 1 : 0);
    }
    assertThatThrownBy(() -> Choice.picked(rest, survey(rest, wanted)))
        .hasMessageContaining("holds all that");
  }

  @ParameterizedTest
  @CsvSource({
    "|abxyzzy?, 1, |abcd?, 2, fork after revision 2", // A voter led alone after the growth.
    "|ab?xyzzy, 1, |abcd?, 2, fork after revision 2", // What a lone voter has logged has committed.
    "|abxyzzy?, 1, |ab?cd, 2, fork after revision 2",
    "abxyz|zy?, 1, |abcd?, 2, can't be compared",
    "|abx?, 1, abcd|e?, 2, can't be compared",
    "abx|y?, 1, |abcd?, 1, at or before revision 3", // A lone voter was put back.
    "abxyz|zy?, 1, |abcd?, 1, can't be compared",
    "abxyz|zy?, 4, |abcd?, 2, can't be compared",
    "abxyz|zy?, 0, |abcd?, 0, can't be compared",
    "abcd|e?, 2, |ab?, 2, can't be compared",
    "abcd|e?, 2, |a?x, 2, can't be compared",
    "abcd|e?, 2, |ab?xyzzy, 2, fork",
    "<abxyz|zy?, 2, |abcd?, 2, fork after revision 2", // A majority was put back.
    "|abxy?, 2, |abcd?, 2, fork after revision 2",
    "|ab?xyz, 2, |ab?c, 2, fork after revision 2", // Either may have gone on to commit.
  })
  void neitherIsChosenUnlessItIsPicked(
      String first, long epoch, String second, long secondEpoch, String reason) throws Exception {
    History one = history(first, epoch);
    History other = history(second, secondEpoch);

    assertRefused(reason, one, other);
    assertRefused(reason, other, one);
    for (History side : List.of(one, other)) {
      assertThat(Choice.picked(side, survey(one, other)).doubts())
          .singleElement()
          .asString()
          .contains(reason);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "0, 0"})
  void aCheckpointIsNotTakenToHoldTheCommitsOfAnotherCluster(int cluster, int otherCluster) {
    assertRefused("fork", history("<abxyz|zy?", 2, cluster), history("|ab?cd", 2, otherCluster));
    assertRefused(
        "can't be compared", history("abxyz|zy?", 2, cluster), history("|abcd?", 2, otherCluster));
  }

  @Test
  void aThirdHistoryLinksTwoThatCannotBeCompared() throws Exception {
    History newest = history("abcde|fg?", 1);
    History oldest = history("|ab?", 1);

    assertThat(Choice.best(survey(oldest, history("a|bcdef?", 1), newest)).history())
        .isEqualTo(newest);
    assertRefused("no folder", oldest, history("a|bcdx?", 1), newest);
  }

  private static void assertRefused(String reason, History... histories) {
    assertThatThrownBy(() -> Choice.best(survey(histories)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(reason);
  }

  private static Survey survey(History... histories) {
    return new Survey(List.of(histories), List.of(), List.of());
  }

  private static History history(String text, long epoch) {
    return history(text, epoch, 1);
  }

  private static History history(String text, long epoch, int cluster) {
    String commits = text.replaceAll("[<|?]", "");
    String marked = text.replace("<", "");
    int checkpoint = marked.indexOf('|');
    SortedMap<Long, Long> digests = new TreeMap<>();
    Ancestors earlier = Ancestors.none();
    int first = text.contains("<") ? text.indexOf('<') : checkpoint;
    for (int revision = first; revision <= commits.length(); revision++) {
      long digest = commits.substring(0, revision).hashCode();
      if (revision < checkpoint) {
        earlier.revisions().add(revision);
        earlier.digests().add(digest);
      } else {
        digests.put((long) revision, digest);
      }
    }
    return new History(
        text,
        cluster,
        epoch,
        1,
        marked.indexOf('?') - 1,
        commits.length(),
        digests,
        earlier,
        List.of());
  }
}

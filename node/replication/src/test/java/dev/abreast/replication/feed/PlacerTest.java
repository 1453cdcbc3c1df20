package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.abreast.replication.feed.Summary.Offer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacerTest {
  private static final int NODES = 30;

  private final Random random = new Random(1);
  private final int[] consoles = new int[NODES];

  @Test
  void aCrowdThatKnowsOneNodeSpreadsByCores() {
    assertSpread(2000, _ -> null);
  }

  @Test
  void soDoesOneWhoseKeysAreFarFromEven() {
    assertSpread(200, _ -> "team " + (int) Math.pow(5000, random.nextDouble()));
  }

  @Test
  void allNodesPlaceAKeyAlikeAndALostNodeMovesOnlyItsOwnKeys() {
    List<Offer> all = offers();
    for (int key = 0; key < 1000; key++) {
      int home = home(0, all, "k" + key);
      assertThat(home(7, all, "k" + key)).isEqualTo(home);
      assertThat(home == 0 || home(7, all.subList(1, NODES), "k" + key) == home).isTrue();
    }
  }

  @Test
  void coresTravelWithOffersAndAnOlderNodeMayLeaveThemOut() {
    var report =
        new Message.Report(new Summary(0, 0, 0, 0, 0, 0, List.of(), List.of(), offers()), 3);
    byte[] bytes = MessageWriter.encode(report)[0];
    assertThat(MessageReader.decode(bytes)).isEqualTo(report);
    byte[] older = Arrays.copyOf(bytes, bytes.length - Integer.BYTES - NODES * Long.BYTES);
    assertThat(((Message.Report) MessageReader.decode(older)).summary().offers())
        .hasSize(NODES)
        .allMatch(offer -> offer.cores() == 0);
  }

  /** The nodes hear of each other's consoles only once for every so many that come. */
  private void assertSpread(int aReport, IntFunction<String> key) {
    List<Offer> heard = List.of();
    for (int i = 0; i < 1000 * 2 * NODES; i++) {
      heard = i % aReport == 0 ? offers() : heard;
      consoles[home(0, heard, key.apply(i))]++;
    }
    offers()
        .forEach(
            it -> assertThat(it.consoles()).isCloseTo(1000 * it.cores(), withinPercentage(10)));
  }

  private int home(int asked, List<Offer> offers, String key) {
    Placement placement = new Placer("" + asked, offers).place(key, consoles[asked], random);
    return placement.isHere() ? asked : Integer.parseInt(placement.others().getFirst());
  }

  private List<Offer> offers() {
    return IntStream.range(0, NODES)
        .mapToObj(n -> new Offer("" + n, consoles[n], 1 + n % 3, 0))
        .toList();
  }
}

package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view that starts from an index of terms, of edges or of a second label keeps to its rows. */
final class TermsTest {
  private static final int PHOTOS = 10_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'w7' IN p.words",
        "any(w IN p.words WHERE w = 'w7')",
        "any(w IN ['w7', 'also7'] WHERE w IN p.words)",
        "toLower(p.title) = '7 ships'",
        "toUpper(p.title) IN ['7 SHIPS', 'NONE']",
        "toLower(p.title) STARTS WITH '7 shi'"
      })
  void itStartsFromAnIndexAndFollowsChanges(String condition) {
    try (var album = new Warehouse(0)) {
      album.commit(IntStream.range(0, PHOTOS).mapToObj(i -> photo(i, i)).toArray(Change[]::new));
      Watched watched = album.watch("MATCH (p:Photo) WHERE " + condition + " RETURN p.id");
      assertThat(watched.view.result().rows()).containsExactly(List.of(7L));
      assertThat(watched.view.work()).isLessThan(PHOTOS / 10);

      album.commit(photo(8, 9));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(1);

      album.commit(photo(8, 7), photo(7, 1), photo(7, 2));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(8L));
      assertThat(album.read("MATCH (p:Photo) WHERE " + condition + " RETURN p.id").rows())
          .containsExactly(List.of(8L));
    }
  }

  @Test
  void anEdgeIsFoundByItsProperty() {
    try (var warehouse = new Warehouse(PHOTOS)) {
      String query = "MATCH (s)-[:HAS {rank: 7}]->(i:Item) RETURN s.id, i.price";
      Watched watched = warehouse.watch(query);
      assertThat(watched.view.result().rows()).containsExactly(List.of(1L, 7L));
      assertThat(watched.view.work()).isLessThan(PHOTOS / 10);

      warehouse.commit(rank(8, 9));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(1);

      warehouse.commit(rank(8, 7), new Change.Delete(Warehouse.item(7)));
      assertThat(watched.catchUp().rows()).containsExactly(List.of(1L, 8L));
      assertThat(warehouse.read(query).rows()).containsExactly(List.of(1L, 8L));
    }
  }

  @Test
  void theFirstOfAllEdgesKeepNothingForTheOthers() {
    try (var warehouse = new Warehouse(10 * PHOTOS)) {
      Watched watched = warehouse.watch("MATCH p = (i)-[:IN]->() RETURN p, i.id LIMIT 2");
      assertThat(watched.view.work()).isLessThan(40 * PHOTOS);
      assertThat(watched.view.memoryBytes()).isLessThan(10 * PHOTOS);

      warehouse.commit(new Change.Delete(Warehouse.item(PHOTOS)));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(1);

      warehouse.commit(new Change.Delete(Warehouse.item(0)));
      assertThat(watched.catchUp().rows()).extracting(List::getLast).containsExactly(1L, 2L);
    }
  }

  @Test
  void aRankingOfASecondLabelKeepsOnlyItsFirstRows() {
    try (var album = new Warehouse(0)) {
      album.commit(IntStream.range(0, PHOTOS).mapToObj(TermsTest::print).toArray(Change[]::new));
      Watched watched = album.watch("MATCH (p:Print) RETURN p.id ORDER BY p.at DESC LIMIT 1");
      album.commit(print(PHOTOS));

      assertThat(watched.catchUp().rows()).containsExactly(List.of((long) PHOTOS));
      assertThat(watched.view.memoryBytes()).isLessThan(PHOTOS);
    }
  }

  private static Change print(int id) {
    return new Change.Put(
        new VertexId("Photo", id),
        new Update(Map.of("at", (long) id), Map.of(), false, false, Map.of("Print", true)));
  }

  private static Change rank(int item, long rank) {
    return new Change.Link(
        new EdgeId(Warehouse.SITE, "HAS", Warehouse.item(item)),
        Update.setting(Map.of("rank", rank)));
  }

  private static Change photo(int id, int subject) {
    return put(
        new VertexId("Photo", id),
        Map.of(
            "words",
            List.of("w" + subject, "also" + subject, "colour"),
            "title",
            subject + " Ships"));
  }
}

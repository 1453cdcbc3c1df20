package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of a list's element, or of a string in one case, reads and hears only its own rows. */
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

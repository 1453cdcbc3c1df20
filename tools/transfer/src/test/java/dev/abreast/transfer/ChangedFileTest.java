package dev.abreast.transfer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An import loads only the bytes that it has checked. */
class ChangedFileTest extends WithFiles {
  @Test
  void rowsThatChangeAfterTheCheckAreNotLoaded() throws IOException {
    addVertices("Truck", "id,km\n" + lines("%d,777777\n"));
    assertEveryChangeStopsIt(vertices.getFirst().files().getFirst());
  }

  @Test
  void norAreLinesOfJson() throws IOException {
    commits.add(write(lines("{\"do\":[{\"put\":[\"Truck\",%d],\"set\":{\"km\":777777}}]}\n")));
    assertEveryChangeStopsIt(commits.getFirst());
  }

  private static String lines(String format) {
    return IntStream.range(0, 20_000).mapToObj(format::formatted).collect(joining());
  }

  private void assertEveryChangeStopsIt(Path file) throws IOException {
    String text = Files.readString(file);
    int last = text.lastIndexOf("777");
    String edited = text.substring(0, last) + "8" + text.substring(last + 1);
    List<Object> checked = new ArrayList<>();
    check().read(batch -> checked.add(batch.commit()));
    for (String other : List.of("", text.substring(0, last), edited, text + "\n")) {
      Files.writeString(file, text);
      Import job = check();
      Files.writeString(file, other);
      List<Object> loaded = new ArrayList<>();
      assertThatIOException()
          .isThrownBy(() -> job.read(batch -> loaded.add(batch.commit())))
          .withMessageContainingAll(file.toString(), "has changed");
      assertThat(loaded).isEqualTo(checked.subList(0, loaded.size()));
    }
  }
}

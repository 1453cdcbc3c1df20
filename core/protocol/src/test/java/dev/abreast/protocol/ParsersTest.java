package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParsersTest {
  private static final int SENT_BYTES = 4_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000_000})
  void fewOfTheFieldNamesThatWereReadStayInMemory(int nameBytes) {
    List<WeakReference<String>> names =
        IntStream.range(0, SENT_BYTES / nameBytes)
            .mapToObj(i -> new WeakReference<>(readName(i + "x".repeat(nameBytes))))
            .toList();

    System.gc();

    long kept = names.stream().filter(name -> !name.refersTo(null)).count();
    assertThat(kept * nameBytes).isLessThan(SENT_BYTES / 10);
  }

  private static String readName(String name) {
    byte[] json = ("{\"" + name + "\":true}").getBytes(UTF_8);
    return JsonInput.read(JsonInput.REQUESTS, json, 0, json.length, in -> in.map(JsonInput::bool))
        .keySet()
        .iterator()
        .next();
  }
}

package dev.abreast.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.CommitCodec;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.MemoryCharge;
import dev.abreast.protocol.RequestJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A retry is known by its bytes, so they may not depend on how or where a commit was decoded. */
class StreamedCommitTest {
  private final Random random = new Random(1);
  private final CommitCodec reused = new CommitCodec();

  @Test
  void theBytesAreThoseOfEarlierReleases() {
    String json =
        """
        {'if':[{'exists':['B','é'],'with':{'z':1}}],'writer':'w','seq':3,
         'do':[{'set':{'b':[1.5,'x'],'a':null},'add':{'A':1},'put':['A',1]},
               {'link':[['A',1],'T',['B','é'],'k']},{'unlink':[null,'T',['A',1]]}]}
        """;
    assertThat(HexFormat.of().formatHex(streamed(bytes(json))))
        .isEqualTo(
            "01020177036eb1122ded9e9c413a0601410161016201540142017a02000302040502c3a903000003020004060c04000000000000f83f0501780103020200000301016b0003050300010101010a0302");
  }

  @Test
  void aReusedCodecGivesTheBytesOfAWholeCommitWhateverCameBefore() {
    for (int i = 0; i < 2000; i++) {
      byte[] broken = bytes("{'do':[" + change() + ",{}]}");
      assertThatThrownBy(() -> streamed(broken)).isInstanceOf(AbreastException.class);

      String guards = "'if':[" + some(3, () -> "{'absent':" + vertex() + "}") + "]";
      String changes = "'do':[" + some(1 << random.nextInt(8), this::change) + "]";
      byte[] json = bytes(shuffled(guards, changes, "'writer':'w','seq':" + i));
      Commit whole = RequestJson.decodeCommit(json, 0, json.length, null);

      assertThat(streamed(json)).isEqualTo(CommitCodec.encode(whole));
    }
  }

  private byte[] streamed(byte[] json) {
    reused.reset();
    return reused.finish(
        RequestJson.decodeCommit(json, null, MemoryCharge.NONE, reused::add).commit());
  }

  private String change() {
    String set = "'set':{'p%d':[1,'€'],'é':0.5}".formatted(random.nextInt(40));
    return switch (random.nextInt(3)) {
      case 0 -> shuffled("'put':" + vertex(), set, "'add':{'n':1}");
      case 1 -> shuffled("'link':[%s,'T',%s]".formatted(vertex(), vertex()), set);
      default -> shuffled("'delete':" + vertex());
    };
  }

  private String vertex() {
    return (random.nextBoolean() ? "['L%d',%d]" : "['L%d','%d']")
        .formatted(random.nextInt(3), random.nextInt(30));
  }

  private String some(int most, Supplier<String> item) {
    return Stream.generate(item).limit(random.nextInt(most + 1)).collect(joining(","));
  }

  private String shuffled(String... fields) {
    var all = new ArrayList<>(List.of(fields));
    Collections.shuffle(all, random);
    return "{" + String.join(",", all) + "}";
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}

package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.client.Client;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.transfer.Http;
import dev.abreast.transfer.Restore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restore into a real node, whose answers about definitions are played by the test. */
class RestoreTest extends InShell implements Http {
  @Test
  void definitionsThatMustWaitForAnUpgradeAreNotLeftOut() throws Exception {
    shell.cluster(port, "--voters", 1);
    try (Graph saved = new Graph();
        Client client = Client.connect("http://" + at(0))) {
      Definition one = new Definition.Query(new Member("RETURN 1"), false);
      saved.apply(0, List.of(CommitCodec.defining(Map.of("one", one), false)));
      Restore restore = new Restore(saved, client, this, _ -> {});
      assertThatThrownBy(() -> restore.load("saved", _ -> {})).hasMessageContaining("upgraded");
      assertThat(restore.leftOut()).isZero();
    }
  }

  @Override
  public byte[] get(String path) {
    return "{}".getBytes(UTF_8);
  }

  @Override
  public byte[] post(String path, byte[] body) {
    throw new AbreastException(OutcomeCodec.LEVEL_TOO_LOW);
  }
}

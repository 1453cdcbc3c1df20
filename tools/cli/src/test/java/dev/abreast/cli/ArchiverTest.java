package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpServer;
import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.archive.ArchiveWriter;
import dev.abreast.replication.archive.BlockStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** One server plays several nodes, each under the path of its name. */
class ArchiverTest {
  private final Graph graph = new Graph();
  private HttpServer nodes;

  @TempDir private Path folder;

  @BeforeEach
  void start() throws IOException {
    var backup = new ByteArrayOutputStream();
    graph.checkpoint(false).writeTo(Channels.newChannel(backup));
    try (var writer = new ArchiveWriter(folder, _ -> {})) {
      writer.adopt("ours");
      writer.beginSpan(writer.receiveBackup(new ByteArrayInputStream(backup.toByteArray())));
    }
    Block block = graph.apply(1, List.of(CommitCodec.encode(Commit.of()))).block();
    var blocks = new ByteArrayOutputStream();
    BlockStream.writeStart(blocks);
    BlockStream.write(block, blocks);

    nodes = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    answer("well", 200, blocks.toByteArray());
    refuse("older", "bad_request", "no such path; try [/v1/commit]");
    refuse("stranger", "wrong_cluster", "this is another");
    refuse("starting", "unavailable", "not ready");
    nodes.start();
  }

  @AfterEach
  void stop() {
    nodes.stop(0);
    graph.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"older well", "stranger well", "starting older well"})
  void aNodeThatCannotServeIsPassedOver(String names) throws Exception {
    assertThat(catchUpFrom(names)).isEqualTo(graph.head());
  }

  @ParameterizedTest
  @CsvSource({
    "older starting, UNAVAILABLE, before 0.10.0",
    "older older, UNSUPPORTED, before 0.10.0",
    "stranger starting, WRONG_CLUSTER, another"
  })
  void ifNoneServesTheCodeSaysWhetherToWait(String names, ErrorCode code, String reason) {
    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(() -> catchUpFrom(names))
        .withMessageContaining(reason)
        .returns(code, AbreastException::code);
  }

  private Head catchUpFrom(String names) throws Exception {
    String urls =
        names.replaceAll("\\w+", "--url=127.0.0.1:" + nodes.getAddress().getPort() + "/$0");
    var connection = CommandLine.populateCommand(new ConnectionOptions(), urls.split(" "));
    try (var writer = new ArchiveWriter(folder, _ -> {})) {
      new Archiver(writer, connection, _ -> {}).catchUp();
      return writer.head();
    }
  }

  private void refuse(String name, String code, String message) {
    answer(
        name, 400, "{\"code\":\"%s\",\"message\":\"%s\"}".formatted(code, message).getBytes(UTF_8));
  }

  private void answer(String name, int status, byte[] body) {
    nodes.createContext(
        "/" + name,
        exchange -> {
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
  }
}

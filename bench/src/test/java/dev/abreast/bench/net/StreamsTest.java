package dev.abreast.bench.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The generator's TLS and frames, in memory against Netty's. */
class StreamsTest implements Stream.Receiver {
  private final EmbeddedChannel server = new EmbeddedChannel();
  private final List<String> received = new ArrayList<>();
  @TempDir private Path folder;
  private ByteBuf left;

  @BeforeEach
  void startServer() throws Exception {
    String command =
        "openssl req -x509 -nodes -subj /CN=node -keyout key -out cert -newkey rsa:2048";
    var openssl = new ProcessBuilder(command.split(" ")).directory(folder.toFile());
    assertThat(openssl.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor()).isZero();
    var tls =
        SslContextBuilder.forServer(
            folder.resolve("cert").toFile(), folder.resolve("key").toFile());
    server.freezeTime();
    server
        .pipeline()
        .addLast(
            tls.build().newHandler(server.alloc()),
            new WebSocket13FrameDecoder(true, false, 1 << 20),
            new WebSocket13FrameEncoder(false));
  }

  @Test
  void messagesOfEveryKindOfLengthComeBackWholeInReadsOfAFewBytes() throws IOException {
    TlsStream client = connect("node");
    List<String> messages =
        IntStream.of(0, 125, 126, 65_535, 65_536, 1).mapToObj("x"::repeat).toList();

    for (String message : messages) {
      client.send(Frames.write(Unpooled.buffer(), Frames.TEXT, message.getBytes(UTF_8)));
    }
    server.writeOutbound(server.inboundMessages().toArray());
    passAnswers(client);

    assertThat(received.removeFirst()).isEqualTo("open");
    assertThat(received).isEqualTo(messages);
  }

  @Test
  void aCertificateOfAnotherNameIsRefused() {
    assertThatThrownBy(() -> connect("other")).isInstanceOf(SSLException.class);
    assertThat(received).isEmpty();
  }

  private TlsStream connect(String host) throws IOException {
    var target = new Target(List.of(URI.create("https://" + host)), null, folder.resolve("cert"));
    var client =
        new TlsStream(
            target.socketTls().newEngine(server.alloc(), host, 443),
            bytes ->
                server
                    .pipeline()
                    .fireChannelRead(Unpooled.copiedBuffer(bytes))
                    .fireChannelReadComplete(),
            this);
    client.onOpen();
    passAnswers(client);
    return client;
  }

  private void passAnswers(TlsStream client) throws IOException {
    for (ByteBuf answer; (answer = server.readOutbound()) != null; answer.release()) {
      while (answer.isReadable()) {
        int length = Math.min(7, answer.readableBytes());
        client.onBytes(Scratch.READ.get().clear().writeBytes(answer, length));
      }
    }
  }

  @Override
  public void onOpen() {
    received.add("open");
  }

  @Override
  public void onBytes(ByteBuf fresh) throws IOException {
    ByteBuf bytes = Scratch.join(left, fresh);
    for (byte[] payload; (payload = Frames.read(bytes)) != null; ) {
      received.add(new String(payload, UTF_8));
    }
    left = Scratch.leftOf(bytes);
  }
}

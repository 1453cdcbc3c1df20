package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.replication.peer.TlsFiles;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;

/** TLS for a test's port. */
public final class SelfSigned {
  private SelfSigned() {}

  /** Makes its files in a folder. The key is named as openssl's {@code -newkey} takes it. */
  public static SslContext server(Path folder, String key) throws Exception {
    String command = "openssl req -x509 -nodes -subj /CN=test -keyout key -out cert -newkey " + key;
    var openssl = new ProcessBuilder(command.split(" ")).directory(folder.toFile());
    assertThat(openssl.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor()).isZero();
    return TlsFiles.forServer(folder.resolve("cert"), folder.resolve("key")).build();
  }
}

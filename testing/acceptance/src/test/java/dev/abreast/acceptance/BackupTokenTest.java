package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BackupTokenTest extends WithTenants {
  @Test
  void aDownloadEndsWithItsTokenAndTheCommandSaysWhy() throws Exception {
    start(0);
    // Far more than the sockets' buffers hold.
    var random = new Random(1);
    byte[] noise = new byte[3 << 20];
    for (int i = 0; i < 8; i++) {
      random.nextBytes(noise);
      String text = Base64.getEncoder().encodeToString(noise);
      commit("{'put':['Note'," + i + "],'set':{'text':'" + text + "'}}");
    }
    Path file = Files.writeString(shell.folder.resolve("saved"), "the last one");
    String brief =
        shell
            .abreast("token", "--secret-file", "secret", "--role", "admin", "--seconds", 12)
            .result()
            .strip();
    String claims = new String(Base64.getUrlDecoder().decode(brief.split("\\.", -1)[1]), UTF_8);
    long expiresMillis = Wire.json(claims).get("exp").asLong() * 1000;

    try (var link = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      inBackground(() -> {
        while (true) {
          Socket near = link.accept();
          inBackground(() -> crawlUntil(expiresMillis, near));
        }
      });
      String slow = "--url=" + Shell.address(link.getLocalPort());
      var backup = shell.abreast("backup", slow, "--token", brief, "saved");
      var export = shell.abreast("export", slow, "--token", brief, "saved");
      for (Shell.Program command : new Shell.Program[] {backup, export}) {
        assertThat(command.exitCode()).as(command.err()).isEqualTo(5);
        // A machine may be so busy that the command only starts after the expiry.
        assertThat(command.err())
            .startsWith("abreast: unauthorized: ")
            .containsIgnoringCase("expired");
      }
    }
    assertThat(file).hasContent("the last one");

    shell.abreast("backup", url, "--token", admin, "saved").result();
  }

  /** Passes one connection on to the node, whose answer is slow until that time. */
  private long crawlUntil(long millis, Socket near) throws IOException, InterruptedException {
    try (near;
        var far = new RawSocket(port)) {
      inBackground(() -> near.getInputStream().transferTo(far.getOutputStream()));
      byte[] piece = new byte[8192];
      for (int count;
          System.currentTimeMillis() <= millis && (count = far.getInputStream().read(piece)) > 0;
          Thread.sleep(100)) {
        near.getOutputStream().write(piece, 0, count);
      }
      return far.getInputStream().transferTo(near.getOutputStream());
    }
  }

  /** The work ends when its socket is closed. */
  private static void inBackground(Callable<Long> work) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(work));
  }
}

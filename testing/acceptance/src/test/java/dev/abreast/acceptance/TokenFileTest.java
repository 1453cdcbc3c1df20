package dev.abreast.acceptance;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class TokenFileTest extends WithTenants {
  @Test
  void aCommandTakesTheNewTokenFromItsFile() throws Exception {
    start(0);
    String brief =
        shell
            .abreast("token", "--secret-file", "secret", "--role", "read", "--seconds", 30)
            .result()
            .strip();
    Files.writeString(shell.folder.resolve("token"), brief);
    var watch = shell.abreast("watch", url, "--token-file=token", "MATCH (u:User) RETURN u.id");
    watch.awaitOutput("ann");
    Files.writeString(shell.folder.resolve("token"), admin);
    Shell.await(
        () -> code(post(port, brief, "/v1/query", "{'members':{}}")).equals("unauthorized"));
    commit("{'put':['User','newcomer']}");
    watch.awaitOutput("newcomer");
  }
}

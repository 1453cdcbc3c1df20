package dev.abreast.replication.voter;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test voters of its own. */
abstract class VotersTestBase {
  Voters voters;

  @BeforeEach
  void createVoters(@TempDir Path root) {
    voters = new Voters(root);
  }

  @AfterEach
  void stopVoters() throws IOException {
    voters.close();
  }
}

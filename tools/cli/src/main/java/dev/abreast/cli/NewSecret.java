package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.replication.storage.Disk;
import dev.abreast.server.access.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The secret that {@code abreast grow} leaves in the new cluster's first folder. Under the old one,
 * a copy of the lone voter would accept the new cluster's tokens, and feed its empty replicas.
 */
final class NewSecret {
  private static final int BYTES = 32;
  private static final String PURPOSE = "comparison";

  final Path file;

  NewSecret(Path folder) {
    file = folder.resolve("new-secret");
  }

  void make() throws IOException {
    byte[] bytes = new byte[BYTES];
    new SecureRandom().nextBytes(bytes);
    try (OutputFile output = new OutputFile(file)) {
      Disk.write(output.channel(), UTF_8.encode(HexFormat.of().formatHex(bytes) + "\n"), 0);
      output.publish();
    }
  }

  /** While the file is there, the folder's node may have no other secret. */
  void requireNoOther(@Nullable Secret given) throws IOException {
    if (given != null
        && Files.exists(file)
        && !Arrays.equals(given.derive(PURPOSE), Secret.read(file).derive(PURPOSE))) {
      throw new IOException(
          ("this cluster must not have the secret of the voter that it grew from. Give every node"
                  + " the one in %s. To use another new one, delete that file")
              .formatted(file));
    }
  }
}

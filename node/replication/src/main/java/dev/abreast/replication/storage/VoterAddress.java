package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The address at which a folder was last counted as a voter's. Its log names all voters alike. */
public final class VoterAddress {
  static final String FILE = "address";

  private static final FileFormat FORMAT = new FileFormat(0x41425641, 1);

  private final Path file;

  public VoterAddress(DataFolder folder) {
    file = folder.path().resolve("raft").resolve(FILE);
  }

  /** Null if the file can't be read, or is missing, as in a folder of 0.9.3 or earlier. */
  public @Nullable Address read() {
    try (FileChannel channel = FileChannel.open(file)) {
      return Address.parse(UTF_8.decode(FORMAT.readHeader(file, channel, 0)).toString());
    } catch (IOException _) {
      return null;
    }
  }

  public void write(Address voter) throws IOException {
    if (!voter.equals(read())) {
      Disk.replace(file, FORMAT.header(voter.toString().getBytes(UTF_8)));
    }
  }
}

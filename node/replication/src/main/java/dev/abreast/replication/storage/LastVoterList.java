package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.abreast.replication.peer.Address;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code --voters} with which this node last voted. A promoted standby's lacks the node, so
 * only a change from this list is a sign that the operator means it to be a replica.
 */
public final class LastVoterList {
  private static final FileFormat FORMAT = new FileFormat(0x4142564c, 1);

  private final Path file;

  public LastVoterList(DataFolder folder) {
    file = folder.path().resolve("raft").resolve("listed");
  }

  /** Null if the file can't be read, or is missing, as in a folder of 0.11.1 or earlier. */
  public @Nullable Set<Address> read() {
    try (FileChannel channel = FileChannel.open(file)) {
      String text = UTF_8.decode(FORMAT.readHeader(file, channel, 0)).toString();
      return Stream.of(text.split(",", -1)).map(Address::parse).collect(toSet());
    } catch (IOException _) {
      return null;
    }
  }

  public void write(List<Address> voters) throws IOException {
    if (!Set.copyOf(voters).equals(read())) {
      String text = voters.stream().map(Address::toString).collect(joining(","));
      Disk.replace(file, FORMAT.header(text.getBytes(UTF_8)));
    }
  }
}

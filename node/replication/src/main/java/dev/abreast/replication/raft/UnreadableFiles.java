package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a starting voter past small files that its disk can't read. The {@link RestartRules} make up
 * for a missing one, the vote included. But the error may pass, so a file is only renamed, and only
 * once a majority of the voters has said that it is whole without this one. A voter says nothing
 * until it is past this step, so an error on every disk at once renames nothing.
 */
final class UnreadableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadableFiles.class);
  private static final List<String> NAMES = List.of("vote", "end", "witness", "applied", "stopped");
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);
  private static final long GAP_MILLIS = 500;

  private final RaftConfig config;
  private final Transport transport;
  private final Set<Address> others;

  UnreadableFiles(RaftConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
    others = new HashSet<>(config.others());
  }

  /**
   * Returns once no such file is in the way, or the voter has stopped.
   *
   * @throws UnreadableFileException if the others can't make up for one
   */
  void clear(CountDownLatch stopped) throws IOException, InterruptedException {
    if (find().isEmpty()) {
      return;
    }
    // The list that this voter was started with may be outdated.
    LoggedMembership.readAll(config.folder())
        .forEach(logged -> addOthers(logged.members().everyone()));
    long startNanos = System.nanoTime();
    do {
      Map<Path, UnreadableFileException> found = find();
      if (found.isEmpty()) {
        return;
      }
      if (areOthersWhole()) {
        for (Map.Entry<Path, UnreadableFileException> bad : found.entrySet()) {
          Path kept = bad.getKey().resolveSibling(bad.getKey().getFileName() + ".unreadable");
          Disk.rename(bad.getKey(), kept);
          LOG.warn(
              "{}. It is kept as {}, and the other voters will make up for it. Check the disk.",
              bad.getValue().getMessage(),
              kept.getFileName());
        }
        return;
      }
      if (others.isEmpty() || System.nanoTime() - startNanos > PATIENCE_NANOS) {
        throw found.values().iterator().next();
      }
    } while (!stopped.await(GAP_MILLIS, MILLISECONDS));
  }

  private Map<Path, UnreadableFileException> find() throws IOException {
    Map<Path, UnreadableFileException> found = new LinkedHashMap<>();
    for (String name : NAMES) {
      Path file = RaftDisk.filesOf(config.folder()).resolve(name);
      try (FileChannel channel = FileChannel.open(file)) {
        Disk.read(file, channel, ByteBuffer.allocate((int) Math.min(channel.size(), 1 << 20)), 0);
      } catch (UnreadableFileException e) {
        found.put(file, e);
      } catch (NoSuchFileException e) {
        LOG.debug("There is no {}", file);
      }
    }
    return found;
  }

  private boolean areOthersWhole() {
    Map<Address, VoterStatus> heard = askOthers();
    heard.values().removeIf(said -> !said.clusterId().equals(config.folder().clusterId()));
    Comparator<VoterStatus> byLog =
        Comparator.<VoterStatus>comparingLong(said -> said.position().term())
            .thenComparingLong(said -> said.position().index());
    List<Address> voters =
        heard.values().stream().max(byLog).map(VoterStatus::voters).orElse(List.of());
    // Without the file it has no stop token, and these are the only other ways back in.
    boolean canRejoin =
        heard.values().stream().anyMatch(VoterStatus::leads)
            || voters.stream()
                .allMatch(voter -> voter.equals(config.self()) || heard.containsKey(voter));
    heard.values().removeIf(said -> !said.whole());
    return canRejoin
        && voters.size() > 1
        && voters.stream().filter(heard::containsKey).count() >= Peers.majorityOf(voters);
  }

  private Map<Address, VoterStatus> askOthers() {
    Map<Address, VoterStatus> heard = RollCall.take(transport, others, RaftMessages.Ask.GLANCE);
    heard.values().forEach(said -> addOthers(said.voters()));
    return heard;
  }

  private void addOthers(List<Address> voters) {
    others.addAll(voters);
    others.remove(config.self());
  }
}

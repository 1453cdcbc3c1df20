package dev.abreast.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What lets a voter that stopped cleanly prove that its disk is current, while another is down.
 *
 * <p>As it stops, it leaves a random number in the memory of a few others, and writes that number
 * last of all, with their names, its term and the end of its log. Every way of being admitted again
 * spends the number at one of those holders, as {@link HeldTokens} says. So if all of them still
 * have it, the voter has not taken part since, and the disk that names it has lost nothing.
 *
 * @param holders just enough that the voters can have no majority without one of them
 */
record StopToken(long number, List<Address> holders, Membership members) {
  private static final Logger LOG = LoggerFactory.getLogger(StopToken.class);
  private static final FileFormat FORMAT = new FileFormat(0x41425354, 1);
  private static final long DEPOSIT_MILLIS = 1_000;

  /**
   * Leaves a token with the first voters that take it. Returns null if too few do.
   *
   * @param excluded these get none, since the voter may be admitted without their knowing
   */
  static @Nullable StopToken deposit(
      Address self, long nonce, Membership members, Set<Address> excluded, Transport transport) {
    List<Address> voters = members.voters();
    int needed = voters.size() - Peers.majorityOf(voters);
    if (needed == 0 || !members.outgoing().isEmpty() || !voters.contains(self)) {
      return null;
    }
    RaftMessages.Deposit deposit =
        new RaftMessages.Deposit(new SecureRandom().nextLong(), voters, nonce);
    CompletableFuture<@Nullable StopToken> token = new CompletableFuture<>();
    List<Address> holders = new ArrayList<>();
    List<Address> asked =
        voters.stream().filter(voter -> !voter.equals(self) && !excluded.contains(voter)).toList();
    List<Address> answered = new ArrayList<>();
    for (Address voter : asked) {
      transport.call(
          voter,
          Transport.Channel.CONTROL,
          deposit,
          DEPOSIT_MILLIS,
          answer -> {
            answered.add(voter);
            if (answer == RaftMessages.Done.DONE) {
              holders.add(voter);
            }
            if (holders.size() == needed) {
              token.complete(new StopToken(deposit.token(), List.copyOf(holders), members));
            } else if (answered.size() == asked.size()) {
              token.complete(null);
            }
          });
    }
    StopToken left = token.completeOnTimeout(null, DEPOSIT_MILLIS, MILLISECONDS).join();
    if (left == null) {
      LOG.info("Too few voters took a stop token, so this one will rejoin as after a crash.");
    }
    return left;
  }

  /** The token that was written for the disk just as it is now, or null. */
  static @Nullable StopToken read(RaftDisk disk) throws IOException {
    Path file = fileOf(disk);
    Membership members = disk.membership();
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer fields = FORMAT.readHeader(file, channel, 0);
      long number = fields.getLong();
      long term = fields.getLong();
      LogPosition end = new LogPosition(fields.getLong(), fields.getLong());
      return members != null
              && disk.isWhole()
              && term == disk.vote().term()
              && end.equals(disk.position())
          ? new StopToken(number, Peers.parseList(UTF_8.decode(fields).toString()), members)
          : null;
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  /** To be called once nothing will change the disk any more. */
  void write(RaftDisk disk) throws IOException {
    if (!members.equals(disk.membership())) {
      return;
    }
    byte[] names = Peers.list(holders).getBytes(UTF_8);
    LogPosition end = disk.position();
    ByteBuffer fields = ByteBuffer.allocate(4 * Long.BYTES + names.length);
    fields.putLong(number).putLong(disk.vote().term()).putLong(end.term()).putLong(end.index());
    Disk.replace(fileOf(disk), FORMAT.header(fields.put(names).array()));
  }

  private static Path fileOf(RaftDisk disk) {
    return RaftDisk.filesOf(disk.folder()).resolve("stopped");
  }
}

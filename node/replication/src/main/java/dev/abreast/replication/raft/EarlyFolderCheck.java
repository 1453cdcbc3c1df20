package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a voter whose folder release 0.7.0 or an earlier one wrote last. Those had no {@link
 * GrowthLimit}, so the folder may be a copy of what is now a minority. Nothing in it shows that,
 * since an old copy and a folder that is being upgraded have the same bytes.
 *
 * <p>So the operator must say that the folder is current, unless a voter that is in no such doubt
 * names the same voters. The answer is kept, since the cluster can't be outgrown any more. The
 * keeper thread calls it, and any thread may ask for its state.
 */
final class EarlyFolderCheck {

  private static final int LAST_LEVEL_WITHOUT_LIMIT = 6;

  private final RaftConfig config;
  private final Transport transport;
  private final Path answer;
  private final Set<Address> callers = ConcurrentHashMap.newKeySet();
  private volatile List<Address> laterVoters = List.of();
  private volatile int doubtedVoters;

  /** Whether an earlier run may have heard of later voters. It kept only that it is not whole. */
  private volatile boolean mayHaveForgottenVoters;

  EarlyFolderCheck(RaftConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
    answer = config.folder().path().resolve("is-current");
  }

  /** To be called before any other voter hears of the disk. The machine holds its checkpoint. */
  void start(RaftDisk disk, StateMachine machine) throws IOException {
    if (disk.damage() != null || Files.exists(answer)) {
      return;
    }
    if (disk.lastLevel(machine) > LAST_LEVEL_WITHOUT_LIMIT) {
      return;
    }
    Membership members = disk.membership();
    int voters = members == null ? 0 : members.everyone().size();

    if (!disk.isWhole()) {
      mayHaveForgottenVoters = voters > 1;
    } else if (disk.position().equals(LogPosition.FOUNDING)) {
      // A restore, a recovery or a growth made this folder, for a new cluster.
      noteAnswer();
    } else {
      doubtedVoters = voters;
    }
  }

  /** Whether the voter may go on. It may take a few seconds. */
  boolean tryToSettle(RaftDisk disk) throws IOException {
    if (doubtedVoters > 0 && Files.exists(answer)) {
      noteAnswer();
      doubtedVoters = 0;
    } else if (doubtedVoters > 0 && learnFromOthers(disk)) {
      doubtedVoters = 0;
    }
    return doubtedVoters == 0;
  }

  /** Whether the voter must give no status, which the others of its time would go by. */
  boolean keepsSilent() {
    return doubtedVoters > 1;
  }

  /** Any thread says who has spoken to this voter, which may have to ask that one too. */
  void noteCaller(Address caller) {
    if (keepsSilent() || mayHaveForgottenVoters) {
      callers.add(caller);
    }
  }

  /** Those who may have become voters since the folder was written. */
  List<Address> laterVoters() {
    return mayHaveForgottenVoters ? List.copyOf(callers) : laterVoters;
  }

  /** What the voter waits for, or null. */
  @Nullable String reason() {
    return doubtedVoters == 0
        ? null
        : ("waiting to be told that this folder is current. Release 0.7.0 or an earlier one wrote"
                + " it, and could have added voters since. If it is not an old copy, run"
                + " `touch %s`. Otherwise start on an empty folder, with the present --voters")
            .formatted(answer.toAbsolutePath());
  }

  /** Whether a running voter ends the doubt. What it proves, either way, is kept. */
  private boolean learnFromOthers(RaftDisk disk) throws IOException {
    Set<Address> logged = Set.copyOf(Objects.requireNonNull(disk.membership()).everyone());
    Map<Address, VoterStatus> answers = askOthers(logged);
    Collection<VoterStatus> heard = answers.values();
    boolean hasOthers = logged.size() > 1;
    List<VoterStatus> ahead =
        heard.stream().filter(said -> knowsLaterVoters(said, logged, disk.position())).toList();
    if (hasOthers && !ahead.isEmpty()) {
      boolean hasWholeNewcomer =
          answers.entrySet().stream()
              .anyMatch(said -> !logged.contains(said.getKey()) && said.getValue().whole());
      // The newcomer and the voter that is ahead are a majority only if this was one of a pair.
      boolean canBeMended = hasWholeNewcomer && logged.size() == 2;
      if (!canBeMended && ahead.stream().allMatch(said -> isAddingTo(said, logged))) {
        // A current folder may lack such a change, and too few are left to mend an old one.
        return false;
      }
      // Or this voter would vouch for the others of its time, if those were put back too.
      disk.vote().setWhole(false);
      laterVoters = heard.stream().flatMap(said -> said.voters().stream()).distinct().toList();
      return true;
    }
    if (heard.stream().anyMatch(said -> said.whole() && names(said, logged))) {
      noteAnswer();
      return true;
    }
    // An only voter's log can't be compared with another. Admission goes by their epochs.
    return heard.stream()
        .anyMatch(
            said -> hasOthers ? said.leads() && logged.containsAll(said.voters()) : said.whole());
  }

  private Map<Address, VoterStatus> askOthers(Set<Address> logged) {
    Set<Address> others = new HashSet<>(config.others());
    others.addAll(logged);
    others.addAll(callers);
    others.remove(config.self());
    return RollCall.take(transport, others, RaftMessages.Ask.STATUS).entrySet().stream()
        .filter(said -> said.getValue().clusterId().equals(config.folder().clusterId()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static boolean knowsLaterVoters(VoterStatus said, Set<Address> logged, LogPosition end) {
    return said.voters().size() > 1 && !names(said, logged) && end.isBelow(said.position());
  }

  /** Whether its log has begun to add voters to these, and has not ended that. */
  private static boolean isAddingTo(VoterStatus said, Set<Address> voters) {
    Set<Address> before = new HashSet<>(said.voters());
    return before.removeAll(said.joining()) && before.equals(voters);
  }

  private static boolean names(VoterStatus said, Set<Address> voters) {
    return Set.copyOf(said.voters()).equals(voters);
  }

  private void noteAnswer() throws IOException {
    Disk.replace(answer, ByteBuffer.allocate(0));
  }
}

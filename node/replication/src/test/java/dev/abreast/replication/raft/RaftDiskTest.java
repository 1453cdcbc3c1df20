package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDiskTest {
  private static final String ONLY_VOTER = "127.0.0.1:7400";

  @TempDir Path path;

  @Test
  void aLogFromAnOnlyVoterOutlastsTheLeaderThatCutsIt() throws IOException {
    try (DataFolder folder = DataFolder.open(path);
        RaftDisk disk = open(folder)) {
      disk.repair();
      disk.log().appendEntries(List.of(configuration(1), configuration(2)));
      disk.keepLogOfOnlyVoter(Address.parse(ONLY_VOTER));
      assertThat(folder.kept().list()).isEmpty();

      disk.keepLogOfOnlyVoter(Address.parse("127.0.0.1:7500"));
      disk.log().truncateSuffix(1);
    }

    try (DataFolder kept = DataFolder.open(path.resolve("before-voting-1"));
        RaftDisk disk = open(kept)) {
      assertThat(disk.position().index()).isEqualTo(2);
      assertThat(disk.damage()).isNull();
    }
  }

  private static RaftDisk open(DataFolder folder) throws IOException {
    var machine = new PlayedVotersTestBase.Machine();
    return new RaftDisk(folder, machine, machine.failures::add);
  }

  private static LogEntry configuration(long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(index, 1));
    entry.setPeers(List.of(PeerId.parsePeer(ONLY_VOTER)));
    return entry;
  }
}

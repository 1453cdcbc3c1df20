package dev.abreast.cli;

import static java.util.stream.Collectors.joining;

import dev.abreast.model.ClusterIds;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.GrownMark;
import dev.abreast.replication.voter.Growth;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grow",
    description = {
      "Turns a cluster's only voter into a new cluster of three or five, with a new id and secret.",
      "Run it on that voter's machine. It stops the voter, moves all its data to a new folder, and keeps the old one from starting. If it is interrupted, run it again."
    },
    footer = {
      "  abreast grow --data /var/lib/abreast --to /var/lib/abreast-grown \\",
      "    --voters a.internal:7400,b.internal:7400,c.internal:7400",
      "  abreast grow --data data/voter-1 --to grown/voter-1 \\",
      "    --voters 127.0.0.1:7400,127.0.0.1:7403,127.0.0.1:7406 && abreast cluster --dir grown"
    })
final class GrowCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The only voter's data folder.")
  private Path data;

  @ArgGroup(multiplicity = "1")
  private Action action = new Action();

  static final class Action {
    @ArgGroup(exclusive = false)
    private @Nullable Target target;

    @Option(
        names = "--undo",
        required = true,
        description =
            "Let the old folder start again. It has none of the commits that the new cluster made.")
    private boolean undoes;
  }

  static final class Target {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "DIR",
        description = "An empty folder, for one voter of the new cluster.")
    private Path folder;

    @Option(
        names = "--voters",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The advertised addresses of the new cluster's voters.")
    private List<Address> voters;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.isDirectory(data)) {
      throw new NoSuchFileException(data.toString());
    }
    GrownMark mark = GrownMark.read(ClusterFiles.requireNodeFolder(data));
    if (action.undoes) {
      undo(mark);
      return Exit.OK;
    }
    Target target = Objects.requireNonNull(action.target);
    Path to = ClusterFiles.requireNodeFolder(target.folder);
    if (mark == null) {
      grow(to, target.voters);
    } else if (mark.isSucceededBy(to)) {
      DataFolder.endRestore(to);
      System.out.printf(
          "An earlier run has moved the data to %s, for the voters that it was given.%n", to);
    } else {
      throw new IOException(mark.explain(data));
    }
    System.out.printf(
        "Start one voter on that folder, and every other node, replicas too, on an empty one.%n"
            + "Where nodes have a secret, give each the one in %s, and make new tokens with it.%n"
            + "Clients must connect afresh. Give them URLs such as %s, which no copy of the old"
            + " folder answers.%nNo node starts on %s any more.%n",
        new NewSecret(to).file,
        ClusterIds.url("http://HOST:PORT", String.valueOf(DataFolder.readClusterId(to))),
        data);
    UpgradeOption.adviseOn(to);
    return Exit.OK;
  }

  private void grow(Path path, List<Address> voters) throws IOException, InterruptedException {
    if (Set.copyOf(voters).size() < voters.size() || (voters.size() != 3 && voters.size() != 5)) {
      throw new IllegalArgumentException("--voters must name three or five different addresses");
    }
    if (isWithin(path, data) || isWithin(data, path)) {
      throw new IllegalArgumentException("neither of --data and --to may lie within the other");
    }
    FolderUser user = new FolderUser(data);
    Optional<ProcessHandle> running = user.node();
    if (running.isPresent() ? !Growth.seemsAlone(data) : !Files.exists(data.resolve("raft"))) {
      throw Growth.notAlone(data);
    }
    // All that can be refused without stopping the voter comes first.
    try (DataFolder to = DataFolder.openForRestore(path);
        Closeable _ = () -> DataFolder.giveToOwnerOf(data, path)) {
      new NewSecret(path).make();
      if (running.isPresent()) {
        System.err.printf("Stopping the voter, process %d.%n", running.get().pid());
        user.stop(running.get());
      }
      try (DataFolder from = DataFolder.open(data);
          Closeable _ = from::returnToOwner) {
        long revision = Growth.carry(from, to, voters);
        to.endRestore();
        System.out.printf(
            "%s now starts cluster %s at revision %d, with --voters %s%n",
            path,
            to.clusterId(),
            revision,
            voters.stream().map(Address::toString).collect(joining(",")));
        for (Path kept : from.kept().list()) {
          System.err.printf(
              "abreast: %s is not carried, and may hold commits that this voter had given up. Move it"
                  + " elsewhere before you delete the old folder.%n",
              kept);
        }
      }
    }
  }

  private void undo(@Nullable GrownMark mark) throws IOException {
    if (mark == null) {
      System.out.printf("%s has no mark of a growth, so there is nothing to undo.%n", data);
      return;
    }
    if (mark.isSucceededBy(mark.successor())) {
      throw new IOException(
          ("%s holds cluster %s, which may have commits that %s lacks. To give that cluster up,"
                  + " stop all its nodes and move that folder away")
              .formatted(mark.successor(), mark.newClusterId(), data));
    }
    mark.remove(data);
    DataFolder.giveToOwnerOf(data, data);
    System.out.printf(
        "%s starts cluster %s again, without any commit of cluster %s.%n",
        data, mark.oldClusterId(), mark.newClusterId());
  }

  private static boolean isWithin(Path inner, Path outer) throws IOException {
    return inner.toFile().getCanonicalFile().toPath().startsWith(outer.toFile().getCanonicalPath());
  }
}

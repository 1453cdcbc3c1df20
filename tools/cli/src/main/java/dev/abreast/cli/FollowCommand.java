package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.follow.CannotFollow;
import dev.abreast.follow.Follower;
import dev.abreast.follow.Mapping;
import dev.abreast.follow.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "follow",
    description = {
      "Copies a PostgreSQL database into the graph, and keeps the graph in step with it.",
      "Every revision is a state that the database had. Stop and start it at any time."
    },
    footer = {
      "  abreast follow postgres://app@localhost/shop",
      "  abreast follow postgres://app@localhost/shop --print-mapping > shop.json",
      "  abreast follow postgres://app@localhost/shop --mapping shop.json"
    })
final class FollowCommand implements Callable<Integer> {
  private static final Duration COUNT_TIMEOUT = Duration.ofHours(1);

  @Parameters(
      paramLabel = "DATABASE",
      description = "postgres://user@host:port/name. Put a password in $$PGPASSWORD or ~/.pgpass.")
  private String database;

  @Option(names = "--print-mapping", description = "Print the default mapping, to edit, and end.")
  private boolean printMapping;

  @Option(names = "--mapping", paramLabel = "FILE", description = "What each table becomes.")
  private @Nullable Path mappingFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      defaultValue = "abreast",
      description = "Names the replication slot and the publication (default: ${DEFAULT-VALUE}).")
  private String name;

  /**
   * Mends a follower that has stopped; its time was not measured apart from a first copy's. It is
   * off since it copies every mapped row again. Turn it on once, when a stop's message asks for it.
   * See journal/following-postgres.md.
   */
  @Option(names = "--recopy", description = "Copy the database again, and keep your own data.")
  private boolean recopy;

  @Option(
      names = "--delete-own-data",
      description =
          "Let --recopy delete or overwrite data that may be your own, where it would else refuse.")
  private boolean deletesOwnData;

  /**
   * Lifts the limit of 128 MiB on a copy. It is off since the graph is then closed to consoles
   * until the copy is whole. Turn it on when a copy is refused as too large. See
   * journal/following-postgres.md.
   */
  @Option(
      names = "--in-steps",
      description = "For a copy too large for one revision. Consoles wait until it is whole.")
  private boolean inSteps;

  @Option(names = "--drop", description = "Remove the slot and the publication, and end.")
  private boolean drop;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Postgres postgres = new Postgres(database);
    Mapping mapping = mappingFile == null ? null : Mapping.parse(Files.readString(mappingFile));
    var options = new Follower.Options(name, mapping, recopy, deletesOwnData, inSteps);
    try {
      if (printMapping) {
        System.out.println(Follower.defaultMapping(postgres, System.err::println).toJson());
      } else if (drop) {
        Follower.drop(postgres, options);
        System.out.println("The database has no slot or publication named " + name + " now.");
      } else {
        try (Client client = connection.builder(null).connect();
            Client patient = connection.builder(null).timeout(COUNT_TIMEOUT).connect()) {
          new Follower(postgres, client, patient, options, System.err::println).run();
        }
      }
      return Exit.OK;
    } catch (SQLException e) {
      throw new IOException("PostgreSQL: " + e.getMessage(), e);
    } catch (CannotFollow e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}

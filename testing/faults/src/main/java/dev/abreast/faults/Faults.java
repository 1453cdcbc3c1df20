package dev.abreast.faults;

import dev.abreast.kit.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The command behind {@code scripts/faults}. */
@Command(
    name = "scripts/faults",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Exits with 0 if every promise held, 1 if one broke, and 2 if it could not tell.",
    exitCodeOnExecutionException = 2,
    subcommands = {RunCommand.class, LoadCommand.class})
public final class Faults {
  static final int BROKEN = 1;

  private Faults() {}

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  static int execute(String... arguments) {
    return new CommandLine(new Faults()).execute(arguments);
  }

  static int exitCode(Verdict verdict) {
    return verdict.breaches().isEmpty() ? 0 : BROKEN;
  }

  @Command(description = "Checks a record again.")
  int check(@Parameters(paramLabel = "RECORD") Path record)
      throws IOException, InterruptedException {
    return exitCode(Trial.check(record, () -> false));
  }

  @Command(description = "Prints a record: milliseconds, client, kind and message.")
  void show(
      @Parameters(paramLabel = "RECORD") Path record,
      @Option(names = "--client", defaultValue = "-1", description = "Only this one.") int client)
      throws IOException, InterruptedException {
    Segments.read(
        record,
        () -> false,
        event -> {
          if (client < 0 || event.client() < 0 || event.client() == client) {
            System.out.println(event);
          }
        });
  }
}

package dev.abreast.cli;

import dev.abreast.bench.consoles.ConsoleHost;
import dev.abreast.bench.consoles.Share;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "consoles",
    description = "Hold a share of a run's consoles on this machine. Only groups.jsonl is needed.",
    footer =
        "  abreast bench consoles --coordinator 10.0.0.5:7500 --share 2/8 --url http://10.0.0.9:7400"
            + " --workload w")
final class BenchConsolesCommand implements Callable<Integer> {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the bench command listens.")
  private String coordinator = "";

  @Option(
      names = "--share",
      required = true,
      paramLabel = "K/N",
      description = "Hold every Nth console, from the Kth.")
  private String share = "";

  @Mixin private BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var host =
        new ConsoleHost(
            options.consoleTarget(), options.folder(), Share.parse(share), options.host());
    options.defineNames(host);
    host.run(BenchOptions.address(coordinator));
    return Exit.OK;
  }
}

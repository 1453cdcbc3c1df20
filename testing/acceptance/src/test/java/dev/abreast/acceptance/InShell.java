package dev.abreast.acceptance;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty folder and free ports, and stops what it started. */
abstract class InShell {
  final int port = Shell.freePorts();
  final String url = "--url=http://127.0.0.1:" + port;
  Shell shell;

  @BeforeEach
  void open(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  /** The port of the node with this number. */
  int port(int number) {
    return port + 3 * number;
  }

  String at(int number) {
    return Shell.address(port(number));
  }

  @AfterEach
  void stop() {
    shell.close();
    Shell.giveBackPorts(port);
  }
}

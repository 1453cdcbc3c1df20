package dev.abreast.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own. */
final class Database {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  final String url;
  private final Shell shell;
  private final int port;
  private final Path programs;
  private final Path data;
  private Shell.Program server;

  /** The programs of the newest version that Debian's packages have installed. */
  static Path installed() throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      return versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
  }

  Database(Shell shell, int port, Path programs) throws Exception {
    this.programs = programs;
    this.shell = shell;
    this.port = port;
    url = "postgres://app@127.0.0.1:" + port + "/postgres";
    data = Files.createDirectory(shell.folder.resolve("postgres"));
    if (IS_ROOT) {
      Files.setPosixFilePermissions(shell.folder, PosixFilePermissions.fromString("rwxr-xr-x"));
      shell.start("chown", "postgres", data).result();
    }
    run("initdb", "--username=app", "--auth=trust", "--encoding=UTF8", "--no-sync").result();
    start();
  }

  void start() throws Exception {
    server =
        run(
            "postgres",
            "--port=" + port,
            "--listen_addresses=127.0.0.1",
            "--unix_socket_directories=",
            "--wal_level=logical",
            "--lc_messages=C",
            "--fsync=off");
    server.awaitOutput("ready to accept connections");
  }

  String log() throws IOException {
    return server.err();
  }

  /** Stops it with no checkpoint, as a crash would. */
  void crash() throws Exception {
    run("pg_ctl", "stop", "--mode=immediate").result();
    server.exitCode();
  }

  /** Copies its folder, as a snapshot of its disk would. */
  void backUp() throws Exception {
    crash();
    shell.start("cp", "-a", data, data + ".backup").result();
    start();
  }

  void restore() throws Exception {
    crash();
    shell.start("rm", "-r", data).result();
    shell.start("cp", "-a", data + ".backup", data).result();
    start();
  }

  /** Restarts with a certificate for 127.0.0.1, which it returns. Only {@code app} is trusted. */
  Path requireTlsAndPasswordOf(String user) throws Exception {
    crash();
    Path certificate = data.resolve("server.crt");
    String request =
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
            + " -keyout server.key -out server.crt";
    shell.start("env", "-C", data, "sh", "-c", "openssl " + request).result();
    Files.setOwner(data.resolve("server.key"), Files.getOwner(data));
    Files.writeString(data.resolve("postgresql.auto.conf"), "ssl = on\n");
    Files.writeString(
        data.resolve("pg_hba.conf"),
        "host all app all trust\nhostssl all %s all scram-sha-256\n".formatted(user));
    start();
    return certificate;
  }

  Connection connect() throws SQLException {
    return connect("postgres");
  }

  Connection connect(String name) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/" + name + "?user=app");
  }

  /** Runs statements as one transaction. */
  void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  String value(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getString(1);
    }
  }

  private Shell.Program run(String program, String... arguments) throws IOException {
    List<Object> command = new ArrayList<>();
    if (IS_ROOT) { // PostgreSQL refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
    }
    command.add(programs.resolve(program));
    command.addAll(List.of("-D", data));
    command.addAll(List.of(arguments));
    return shell.start(command.toArray());
  }
}

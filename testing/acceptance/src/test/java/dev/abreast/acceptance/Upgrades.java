package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Does an admin's part in the upgrade of a released cluster's definitions. */
final class Upgrades {
  static final String FILE = "upgrade.json";
  static final String OPTION = "--upgrade=" + FILE;

  private Upgrades() {}

  /** Whether the release of a fixture's {@code cluster} folder could store no marks. */
  static boolean needsFile(Path release) {
    String version = release.toAbsolutePath().getParent().getFileName().toString();
    return Version.parse(version).compareTo(Version.parse("0.10.0")) < 0;
  }

  static JsonNode storedBy(Path release) throws IOException {
    return json(Files.readString(release.resolve("definitions.json")));
  }

  /**
   * Writes a file that leaves nothing forbidden, and returns the definitions that it leads to. From
   * 0.8.0 on, two definitions rely on a policy and also name trucks, which have none.
   */
  static JsonNode writeFile(Shell shell, Path release, Object source) throws Exception {
    if (!needsFile(release)) {
      writeEmptyFile(shell);
      return storedBy(release);
    }
    Object[] check = {"define", "--check", "--from", source, OPTION};
    Shell.Program proposal = shell.abreast(check);
    boolean isForbidding = storedBy(release).has("shifts");
    assertThat(proposal.exitCode())
        .as(proposal.out() + proposal.err())
        .isEqualTo(isForbidding ? 3 : 0);
    JsonNode file = json(Files.readString(shell.folder.resolve(FILE)));
    ObjectNode entries = (ObjectNode) file.path("definitions");
    if (isForbidding) {
      for (String name : List.of("mine", "book")) {
        assertThat(entries.path(name).path("note").toString()).contains("FORBIDDEN", "`Truck`");
      }
      entries
          .putObject("trucks")
          .putObject("set")
          .put("label", "Truck")
          .put("visible", true)
          .put("writable", "visible");
      Files.writeString(shell.folder.resolve(FILE), file.toString());
      shell.abreast(check).result();
    }
    ObjectNode upgraded = (ObjectNode) storedBy(release);
    entries.forEachEntry((name, entry) -> {
      if (entry.path("set") instanceof ObjectNode fields) {
        upgraded.withObjectProperty(name).setAll(fields);
      }
    });
    return upgraded;
  }

  /** It lets a node start, and leaves forbidden what has no policy. */
  static void writeEmptyFile(Shell shell) throws IOException {
    Files.writeString(shell.folder.resolve(FILE), "{\"version\": 1, \"definitions\": {}}");
  }

  /** For each file and folder below this one, when it last changed and a hash of its bytes. */
  static Map<Path, String> contentOf(Path folder) throws IOException {
    Map<Path, String> content = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        int hash = Files.isRegularFile(path) ? Arrays.hashCode(Files.readAllBytes(path)) : 0;
        content.put(path, Files.getLastModifiedTime(path) + " " + hash);
      }
    }
    return content;
  }
}

package dev.abreast.cli;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import dev.abreast.model.Definition;
import dev.abreast.server.upgrade.Proposal;
import dev.abreast.server.upgrade.UpgradeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What an upgrade file would do to some definitions.
 *
 * @param isNew whether the file has just been written
 */
record UpgradeReview(Path path, boolean isNew, UpgradeFile file, Map<String, Definition> stored) {
  /** Writes a proposal only if there is no file yet, since that may hold an admin's edits. */
  static UpgradeReview of(Path path, Map<String, Definition> stored, List<Set<String>> sharing)
      throws IOException {
    boolean isNew = Files.notExists(path);
    if (isNew) {
      Files.write(path, Proposal.draft(stored, sharing), CREATE_NEW);
    }
    return new UpgradeReview(path, isNew, UpgradeOption.read(path), stored);
  }

  /** All definitions after the upgrade. */
  Map<String, Definition> outcome() {
    Map<String, Definition> all = new TreeMap<>(stored);
    all.putAll(file.changesTo(stored));
    return all;
  }

  /** By name, why a change would be skipped. */
  Map<String, String> lapses() {
    Map<String, String> lapses = file.lapsesIn(stored);
    lapses.replaceAll((_, why) -> "its entry does not apply, since " + why);
    return lapses;
  }

  String summary() {
    Map<String, Definition> changes = file.changesTo(stored);
    Table table = new Table(List.of("name", "change"));
    changes.forEach(
        (name, definition) -> table.add(name, describe(stored.containsKey(name), definition)));
    String opening =
        isNew
            ? "Wrote %s. Read its notes, and run this again to check your edits.%n"
            : "Checked %s. To get a new proposal, delete it first.%n";
    return opening.formatted(path) + (changes.isEmpty() ? "It changes nothing.\n" : table) + "\n";
  }

  private static String describe(boolean isStored, Definition definition) {
    if (definition instanceof Definition.Policy policy) {
      return isStored
          ? "the policy for %s checks writes".formatted(policy.subject())
          : "new policy for %s, which consoles' own queries may then read"
              .formatted(policy.subject());
    }
    return definition.seesAll() ? "sees all" : "defined anew";
  }
}

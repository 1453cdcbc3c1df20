package dev.abreast.bench.consoles;

import dev.abreast.model.Definition;
import dev.abreast.protocol.DefinitionJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A workload's policies.
 *
 * @param claims the parameters that their conditions read, such as {@code auth.p_me}
 * @param isOn whether they apply. If not, consoles send the same, so a run shows what they cost
 */
public record Enforcement(Map<String, Definition> policies, Set<String> claims, boolean isOn) {
  private static final Pattern CLAIM = Pattern.compile("\\$(auth\\.\\w+)");

  /** Takes the policies out of a file of definitions. */
  public static Enforcement read(Path file, boolean isOn) throws IOException {
    byte[] json = Files.readAllBytes(file);
    Map<String, Definition> policies = new HashMap<>();
    Set<String> claims = new HashSet<>();
    DefinitionJson.decode(json, 0, json.length)
        .forEach((name, definition) -> {
          if (definition instanceof Definition.Policy policy) {
            policies.put(name, policy);
            CLAIM.matcher(policy.visible()).results().forEach(each -> claims.add(each.group(1)));
          }
        });
    if (policies.isEmpty()) {
      throw new IllegalArgumentException(file + " has no policy");
    }
    return new Enforcement(policies, claims, isOn);
  }
}

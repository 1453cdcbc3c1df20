package dev.abreast.server.upgrade;

import static java.util.stream.Collectors.joining;

import dev.abreast.cypher.ClaimEqualities;
import dev.abreast.cypher.Coverage;
import dev.abreast.cypher.Policies;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Fitness;
import dev.abreast.model.Definition;
import dev.abreast.model.Definition.Policy;
import dev.abreast.server.upgrade.UpgradeFile.Item;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drafts an upgrade file that keeps what each console's definition returns. It proposes a policy
 * for a label whose every use has the same equality with a claim, and a mark for a definition that
 * no stored policy limits. Any other definition stays forbidden, with a note on how to mend it.
 */
public final class Proposal {
  private final Map<String, Definition> stored;
  private final SortedMap<String, Policy> storedPolicies = new TreeMap<>();
  private final SortedMap<String, Definition> forConsoles = new TreeMap<>();
  private final SortedMap<String, Policy> newPolicies = new TreeMap<>();

  private final List<Set<String>> sharing;

  private Proposal(Map<String, Definition> stored, List<Set<String>> sharing) {
    this.sharing = sharing;
    this.stored = stored;
    stored.forEach((name, definition) -> {
      if (definition instanceof Policy policy) {
        storedPolicies.put(name, policy);
      } else if (definition.allowsConsoles() && !definition.seesAll()) {
        forConsoles.put(name, definition);
      }
    });
  }

  /**
   * The file's text.
   *
   * @param sharing sets of labels that are known to occur on one vertex
   */
  public static byte[] draft(Map<String, Definition> stored, List<Set<String>> sharing) {
    var proposal = new Proposal(stored, sharing);
    proposal.choosePolicies();
    return UpgradeFile.encode(proposal.items());
  }

  private void choosePolicies() {
    Policies before = policies();
    ClaimEqualities.sharedBy(forConsoles.values())
        .forEach((label, condition) -> {
          var policy = new Policy(false, label, condition);
          if (!before.labels().containsKey(label) && isUsable(policy, Policies.NONE)) {
            newPolicies.put(freeName(label), policy);
          }
        });
    Policies all = policies();
    List<Reach> unmarked =
        forConsoles.values().stream().filter(each -> !getsMark(each, all)).map(Reach::of).toList();
    newPolicies.values().removeIf(policy -> unmarked.stream().noneMatch(it -> it.includes(policy)));

    // A policy also filters the patterns that have no label, and can make a guard need a mark.
    Policies after = policies();
    if (unmarked.stream().anyMatch(Reach::isOpen)
        || forConsoles.values().stream()
            .anyMatch(each -> isUsable(each, before) && !isUsable(each, after))) {
      newPolicies.clear();
    }
  }

  private String freeName(String label) {
    String name = label;
    for (int i = 2; stored.containsKey(name) || newPolicies.containsKey(name); i++) {
      name = "policy-" + i;
    }
    return name;
  }

  private Policies policies() {
    return Fitness.soundPolicies(
        Stream.<Definition>concat(storedPolicies.values().stream(), newPolicies.values().stream())
            .toList());
  }

  private static boolean isUsable(Definition definition, Policies policies) {
    return Coverage.gapsOf(definition, policies).isEmpty()
        && Fitness.faults(definition, policies).isEmpty();
  }

  /** One that may come to labels that it doesn't name would otherwise lose those rows. */
  private boolean getsMark(Definition definition, Policies policies) {
    return limitsOn(definition).isEmpty()
        && isUsable(definition.marked(), policies)
        && (Reach.of(definition).isOpen() || !isUsable(definition, policies));
  }

  private String limitsOn(Definition definition) {
    Reach reach = Reach.of(definition);
    return namesIn(
        storedPolicies,
        policy ->
            reach.isLimitedBy(policy) || (reach.mayBeLimitedBy(policy) && meets(reach, policy)));
  }

  /** Whether a vertex with a label that a definition names has the policy's label too. */
  private boolean meets(Reach reach, Policy policy) {
    return sharing.stream()
        .anyMatch(labels ->
            labels.contains(policy.subject())
                && !Collections.disjoint(labels, reach.named().labels()));
  }

  private static <T> String namesIn(Map<String, T> all, Predicate<T> test) {
    return all.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(each -> "'" + each.getKey() + "'")
        .collect(joining(", "));
  }

  private Map<String, Item> items() {
    Policies policies = policies();
    Map<String, Item> items = new LinkedHashMap<>();
    newPolicies.forEach((name, policy) -> items.put(name, added(policy)));
    storedPolicies.forEach((name, policy) -> items.put(name, restated(policy)));
    forConsoles.forEach((name, definition) ->
        items.put(
            name,
            getsMark(definition, policies)
                ? marked(definition, policies)
                : unchanged(definition, policies)));
    return items;
  }

  private Item added(Policy policy) {
    List<String> note = new ArrayList<>();
    note.add("New policy. Every use of this label by a console's definition has this condition.");
    note.add(
        "It opens the label to consoles' own queries: a token with the claim %s can then read every property of the vertices that pass it."
            .formatted(Caller.OWN_QUERIES));
    note.add(
        "If a vertex has this label and another, it also hides that vertex from queries on the other label.");
    note.add(onWrites(policy));
    return new Item(note, null, UpgradeFile.fieldsOf(policy.restated()));
  }

  private Item restated(Policy policy) {
    ObjectNode fields = UpgradeFile.fieldsOf(policy);
    List<String> faults = Fitness.faults(policy, Policies.NONE);
    if (!faults.isEmpty() || policy.writable() != null) {
      return new Item(faults, fields, null);
    }
    return new Item(
        List.of(
            "Stored policy, which checks writes from now on. Set 'writable' to true to leave that off.",
            onWrites(policy)),
        fields,
        UpgradeFile.fieldsOf(policy.restated()).retain("writable"));
  }

  private String onWrites(Policy policy) {
    String writes =
        namesIn(
            forConsoles,
            each -> each instanceof Definition.Write && Reach.of(each).includes(policy));
    return writes.isEmpty() || policy.visible().equals(Policy.PUBLIC)
        ? "It refuses none of the stored writes."
        : "It refuses a call of %s that leaves an element outside it. For a handover, set 'writable' to another condition."
            .formatted(writes);
  }

  private Item marked(Definition definition, Policies policies) {
    Coverage.Gaps gaps = Coverage.gapsOf(definition, policies);
    List<String> note = new ArrayList<>();
    note.add(
        "Marked, since %s."
            .formatted(
                !gaps.isEmpty()
                    ? gaps.message()
                    : Reach.of(definition).isOpen()
                        ? "it may come to labels or types that it doesn't name"
                        : "it has a guard that must see all"));
    note.add(
        "Only its own conditions then limit what a console gets, and its errors may tell of other rows. Delete 'set' unless you trust it.");
    String hiding =
        namesIn(storedPolicies, it -> !it.isOfEdges() && !it.visible().equals(Policy.PUBLIC));
    if (!hiding.isEmpty()) {
      note.add("It would also see a vertex that %s hides by a further label.".formatted(hiding));
    }
    return new Item(
        note,
        UpgradeFile.fieldsOf(definition),
        UpgradeFile.fieldsOf(definition.marked()).retain("sees"));
  }

  private Item unchanged(Definition definition, Policies policies) {
    List<String> note = new ArrayList<>();
    Coverage.Gaps gaps = Coverage.gapsOf(definition, policies);
    String limits = limitsOn(definition);
    if (!gaps.isEmpty() && !limits.isEmpty()) {
      note.add("FORBIDDEN to consoles, since %s.".formatted(gaps.message()));
      note.add(
          "Add each missing policy to this file, as an entry with a new name and only 'set', which holds 'label' or 'type', and 'visible'. A mark would show what %s hides."
              .formatted(limits));
    } else if (isUsable(definition, policies)) {
      note.add("Policies cover all that it names.");
    } else {
      note.add("FORBIDDEN to consoles.");
      note.addAll(Fitness.faults(definition, policies));
    }
    if (Reach.of(definition).isOpen()) {
      note.add(
          "It may come to labels or types that it doesn't name. Those that have no policy are hidden from it now, so add a policy for each that it needs.");
    }
    return new Item(note, UpgradeFile.fieldsOf(definition), null);
  }
}

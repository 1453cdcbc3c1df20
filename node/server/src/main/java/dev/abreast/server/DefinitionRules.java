package dev.abreast.server;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.PageKeys;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.graph.CommitCodec;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.protocol.RequestJson;
import dev.abreast.transaction.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What definitions must obey whoever uses them. A node and {@code define --check} both ask. */
public final class DefinitionRules {
  /** A JSON string value such as {@code "$auth.carrier"}. */
  private static final Pattern LIKE_PARAMETER = Pattern.compile("\"(\\$[A-Za-z_][\\w.]*)\"(?!:)");

  private DefinitionRules() {}

  /** Throws if a file is too long to be read. */
  public static void requireWithinLimit(byte[] file) {
    if (file.length > Limits.DEFINITION_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE, "definitions have at most " + Limits.DEFINITION_BYTES + " bytes");
    }
  }

  /** Reads a file, and throws if one of its definitions is faulty by itself. */
  public static Map<String, @Nullable Definition> checked(byte[] file) {
    Map<String, @Nullable Definition> definitions = DefinitionJson.decode(file, 0, file.length);
    definitions.forEach((name, definition) -> {
      try {
        switch (definition) {
          case Definition.Query query -> {
            // A read may do more than a guard, such as search for paths.
            requireUsed(query, openIn(query.member(), Cypher.parse(textOf(query.member()))));
          }
          case Definition.Write write -> requireUsed(write, check(write.commit()));
          case Definition.Policy policy -> Policies.check(policy);
          case null -> {}
        }
      } catch (AbreastException e) {
        throw new AbreastException(e.code(), "\"" + name + "\": " + e.failure().message());
      }
    });
    // Every node will read this form, and could not refuse it then.
    byte[] stored = DefinitionJson.encode(definitions);
    return DefinitionJson.decode(stored, 0, stored.length);
  }

  /** A type under a misspelt name would leave the real parameter unchecked. */
  private static void requireUsed(Definition definition, Set<String> open) {
    for (String name : definition.types().keySet()) {
      if (!open.contains(name)) {
        throw new AbreastException(
            ErrorCode.BAD_REQUEST, "types: no query of it takes $" + name + " from its caller");
      }
    }
  }

  /** The parameters of a query that its caller gives. */
  private static Set<String> openIn(Member member, Query query) {
    Set<String> open = new HashSet<>(query.parameterNames());
    open.removeIf(name -> member.params().containsKey(name) || Query.isClaim(name));
    return open;
  }

  /** Returns the parameters that a caller gives. */
  private static Set<String> check(Commit write) {
    Set<String> open = new HashSet<>();
    List<Guard> plainGuards = new ArrayList<>();
    List<Change> plainChanges = new ArrayList<>();
    for (Guard guard : write.guards()) {
      if (guard instanceof Guard.ByQuery byQuery) {
        open.addAll(check(byQuery.query(), false));
      } else {
        plainGuards.add(guard);
      }
    }
    for (Change change : write.changes()) {
      if (change instanceof Change.Cypher(Member statement)) {
        open.addAll(check(statement, true));
      } else {
        plainChanges.add(change);
      }
    }
    var plain = new Commit(plainGuards, plainChanges);
    var _ = CommitCodec.encode(plain);
    Matcher mistake =
        LIKE_PARAMETER.matcher(new String(RequestJson.encodeCommit(plain), StandardCharsets.UTF_8));
    if (mistake.find()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST,
          mistake.group(1)
              + " would be taken as text; parameters work only in none, some and cypher");
    }
    return open;
  }

  private static Set<String> check(Member member, boolean mayWrite) {
    return openIn(member, Program.parseNewest(new Member(textOf(member)), mayWrite));
  }

  private static String textOf(Member member) {
    if (member.name() != null) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, "a definition cannot use another name; give the query's text");
    }
    Caller.refuseClaimsIn(member.params());
    return member.query();
  }

  /** Throws unless a cluster may have all of these. A restore doesn't ask. */
  public static void requireInOrder(Map<String, Definition> all) {
    requireOnePolicyEach(all);
    all.forEach(DefinitionRules::requirePermissionsFirst);
  }

  private static void requireOnePolicyEach(Map<String, Definition> all) {
    Map<List<Object>, String> names = new HashMap<>();
    all.forEach((name, definition) -> {
      if (definition instanceof Definition.Policy(boolean isOfEdges, String subject, _, _)
          && names.putIfAbsent(List.of(isOfEdges, subject), name) != null) {
        throw refusal(
            name,
            "\"%s\" is a policy for \"%s\" too; keep one, and join their conditions with AND or OR"
                .formatted(names.get(List.of(isOfEdges, subject)), subject));
      }
    });
  }

  private static void requirePermissionsFirst(String name, Definition definition) {
    if (definition instanceof Definition.Write(var commit, _, var seeingAll, _, _, _, _)
        && !seeingAll.isEmpty()
        && Collections.min(seeingAll) + seeingAll.size() < commit.guards().size()) {
      throw refusal(
          name, "put the guards that see all last, so that the others check permission first");
    }
  }

  /** A client can't read a named query, so it can't see that a long list would lose rows. */
  static void requireOnePageKey(String name, Definition definition) {
    if (definition instanceof Definition.Query query && PageKeys.differ(query.member().query())) {
      throw refusal(name, PageKeys.REMEDY);
    }
  }

  static AbreastException refusal(String name, String problem) {
    return new AbreastException(ErrorCode.BAD_REQUEST, "\"" + name + "\": " + problem);
  }
}

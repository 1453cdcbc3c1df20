package dev.abreast.acceptance;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleLinesTest {
  private static final List<String> MODULES =
      List.of(
          "model",
          "protocol",
          "graph",
          "cypher",
          "transaction",
          "oracle",
          "view",
          "live",
          "replication",
          "server",
          "client",
          "transfer",
          "follow",
          "bench",
          "cli");
  private static final String[] CORE =
      packages(Stream.of("model", "graph", "cypher", "transaction", "view", "live"));
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.abreast");

  @ParameterizedTest
  @CsvSource({
    "model, ''",
    "protocol, model",
    "graph, model protocol cypher transaction",
    "transaction, model protocol cypher",
    "cypher, model",
    "oracle, model protocol cypher",
    "view, model graph cypher",
    "live, model graph cypher view protocol",
    "replication, model graph",
    "server, model protocol cypher transaction graph live replication",
    "client, model protocol",
    "transfer, model protocol graph cypher client",
    "follow, model protocol client",
    "bench, model protocol client"
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String below) {
    List<String> allowed = Arrays.asList((module + " " + below).split(" "));
    noClasses()
        .that()
        .resideInAPackage("dev.abreast." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages(MODULES.stream().filter(other -> !allowed.contains(other))))
        .check(CLASSES);
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("dev.abreast.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({"view", "live"})
  void theEnginesPackagesFormNoCycle(String module) {
    slices()
        .matching("dev.abreast.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAnyPackage("dev.abreast." + module + "..")));
  }

  @Test
  void theCoreOwnsNoSocketFileThreadOrRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.io\\.(RandomAccess)?File.*|java\\.nio\\.channels\\.(File|Socket)Channel|java\\..*\\.(Executors|ForkJoinPool|Timer|Thread\\$Builder.*|\\w*Random)")
        .orShould()
        .callMethod(Thread.class, "start")
        .check(CLASSES);
  }

  @Test
  void theCoreReadsNoClock() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.time\\.(Clock|InstantSource)")
        .orShould()
        .callMethodWhere(
            target(nameMatching("now|systemDefault"))
                .and(target(owner(resideInAnyPackage("java.time..", "org.threeten..")))))
        .check(CLASSES);
  }

  @Test
  void onlyOnePackageKnowsTheRaftLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.abreast.replication.raft..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("com.alipay..")
        .check(CLASSES);
  }

  private static String[] packages(Stream<String> modules) {
    return modules.map(module -> "dev.abreast." + module + "..").toArray(String[]::new);
  }
}

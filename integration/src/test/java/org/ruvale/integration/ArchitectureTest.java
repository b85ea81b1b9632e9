package org.ruvale.integration;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ruvale.mix.TransportCipher;

/** The trust boundaries, as rules on which code may use which. */
class ArchitectureTest {
  private static final List<String> ROLES =
      List.of("site", "shuffler", "linker", "aggregator", "control", "gateway");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.ruvale");

  @Test
  void noRoleDependsOnAnotherRole() {
    ROLES.forEach(role -> checkUsers(role, "cli", "readers", "verification"));
  }

  @Test
  void readersUseOnlyTheFileFormatsOfASiteAndOnlyTheCommandUsesThem() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("readers"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.ruvale..")
                .and(
                    resideOutsideOfPackages(listPackages("readers", "site.input", "query.schema"))))
        .check(CLASSES);
    checkUsers("readers", "cli");
  }

  @Test
  void onlySitesUseTheLinkageKey() {
    checkUsers("encoding", "site", "verification");
  }

  @Test
  void onlySitesAndLinkersOpenEncodings() {
    classes()
        .that()
        .belongToAnyOf(TransportCipher.class)
        .should()
        .onlyBeAccessed()
        .byAnyPackage(listPackages("site", "linker", "mix", "verification"))
        .check(CLASSES);
  }

  @Test
  void onlySitesAndAggregatorsHandleShares() {
    checkUsers("engine", "aggregator", "verification");
    checkUsers("mpc", "circuit", "transport", "site", "aggregator", "engine", "verification");
    checkUsers("transport", "aggregator", "engine");
    checkUsers("sharing", "site", "aggregator", "engine", "verification");
    checkUsers("circuit", "site", "aggregator", "engine", "verification");
  }

  @Test
  void onlyShufflersAndAggregatorsReadLayouts() {
    checkUsers("layout", "shuffler", "aggregator", "engine", "verification");
  }

  @Test
  void linkersSeeNeitherQueriesNorControlState() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("linker", "linkage"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(listPackages("query", "controlclient"))
        .check(CLASSES);
  }

  @Test
  void noNodeUsesTestTooling() {
    checkUsers("verification", "tools");
    checkUsers("synthetic", "dummy", "tools", "verification");
    checkUsers("dummy", "cli", "gateway");
  }

  @Test
  void oracleSharesNoEvaluationCodeWithTheEngine() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("verification.oracle"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(listPackages("query", "circuit", "mpc", "site", "aggregator", "engine"))
        .check(CLASSES);
  }

  @Test
  void circuitsSeeOnlyThePlanOfAQuery() {
    checkQueryPackages("circuit", "plan", "expression", "schema");
  }

  @Test
  void sitesAndAggregatorsSeeNoMeasureOrResult() {
    checkQueryPackages("site", "plan", "expression", "schema");
    checkQueryPackages("aggregator", "plan", "expression", "schema");
    checkQueryPackages("engine", "plan", "expression", "schema", "fit");
  }

  @Test
  void queryAndCircuitCodeDoesNoNetworkIo() {
    noClasses()
        .that()
        .resideInAnyPackage(listPackages("query", "mpc", "circuit", "linkage"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels..", "io.grpc..")
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage(
            listPackages(
                "admission",
                "config",
                "controlclient",
                "error",
                "file",
                "layout",
                "mix",
                "node",
                "rpc",
                "security",
                "sharing",
                "trace",
                "version",
                "wire"))
        .check(CLASSES);
  }

  /** Checks that only {@code users} depend on {@code module}. */
  private static void checkUsers(String module, String... users) {
    noClasses()
        .that()
        .resideOutsideOfPackages(listPackages(users))
        .and()
        .resideOutsideOfPackages(listPackages(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(listPackages(module))
        .check(CLASSES);
  }

  /** Checks that {@code module} uses no subpackage of {@code query} but {@code subpackages}. */
  private static void checkQueryPackages(String module, String... subpackages) {
    String[] permitted = Stream.of(subpackages).map(x -> "query." + x).toArray(String[]::new);
    noClasses()
        .that()
        .resideInAnyPackage(listPackages(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.ruvale.query.*..")
                .and(resideOutsideOfPackages(listPackages(permitted))))
        .check(CLASSES);
  }

  private static String[] listPackages(String... modules) {
    return Stream.of(modules).map(module -> "org.ruvale." + module + "..").toArray(String[]::new);
  }
}

package io.epochlog.system;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.CanBeAnnotated.Predicates.annotatedWith;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.epochlog.coordinator.state.StateMachineOnly;
import org.junit.jupiter.api.Test;

/** Dependencies between modules point one way, from the command down to the value types. */
class ModuleOrderTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.epochlog");

  /** Connectors and roles use the public client API only, so neither can see the other. */
  @Test
  void modulesDependOnLowerModulesOnly() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("cli")
        .definedBy("io.epochlog.cli..")
        .layer("connectors")
        .definedBy("io.epochlog.connector..")
        .layer("coordinator")
        .definedBy("io.epochlog.coordinator..")
        .layer("blob-server")
        .definedBy("io.epochlog.blob..")
        .layer("worker")
        .definedBy("io.epochlog.worker..")
        .layer("client")
        .definedBy("io.epochlog.client..")
        .layer("rpc")
        .definedBy("io.epochlog.rpc..")
        .layer("core")
        .definedBy("io.epochlog.core..")
        .layer("jobs")
        .definedBy("io.epochlog.jobs..")
        .whereLayer("jobs")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("connectors")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("coordinator")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("blob-server")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("worker")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("client")
        .mayOnlyAccessLayers("rpc", "core")
        .whereLayer("rpc")
        .mayOnlyAccessLayers("core")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .check(CLASSES);
  }

  @Test
  void connectorsHaveNoDependencyCycle() {
    slices().matching("io.epochlog.connector.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void kafkaPackagesHaveNoDependencyCycle() {
    slices().matching("io.epochlog.connector.kafka.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyTheStateMachineCallsItsInternalMembers() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.epochlog.coordinator.state..")
        .should()
        .accessTargetWhere(target(annotatedWith(StateMachineOnly.class)))
        .check(CLASSES);
  }
}

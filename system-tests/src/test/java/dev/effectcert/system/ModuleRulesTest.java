package dev.effectcert.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.effectcert");

    @ParameterizedTest
    @CsvSource(textBlock = """
            protocol,    ''
            plan,        protocol
            evidence,    protocol plan
            verdict,     protocol plan evidence
            report,      protocol plan evidence verdict
            transport,   protocol
            registry,    protocol plan evidence transport
            witness,     protocol plan evidence transport
            gateway,     protocol plan evidence transport witness
            proxy,       protocol plan evidence transport
            supervisor,  protocol evidence transport
            experiment,  protocol plan evidence verdict.experiment transport witness gateway proxy supervisor
            agent,       protocol plan evidence transport gateway proxy supervisor experiment
            coordinator, protocol plan evidence transport witness experiment.scheduler agent.api registry verdict report
            lab,         protocol plan evidence transport witness gateway supervisor experiment agent registry verdict report coordinator
            bench,       protocol plan evidence transport witness gateway supervisor experiment agent verdict
            cli,         protocol plan evidence transport witness gateway supervisor experiment agent registry verdict report coordinator lab bench
            sdk,         protocol
            reference,   protocol sdk
            variants,    protocol sdk reference
            """)
    void shouldDependOnlyOnAllowedModules(String module, String allowedModules) {
        classes()
                .that()
                .resideInAnyPackage(toPackages(module))
                .should()
                .onlyDependOnClassesThat(resideInAnyPackage(toPackages(module + " " + allowedModules))
                        .or(resideOutsideOfPackage("dev.effectcert..")))
                .check(CLASSES);
    }

    @Test
    void shouldHaveNoPackageCycles() {
        slices().matching("dev.effectcert.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void shouldKeepClockNetworkAndUnseededRandomnessOutOfPlanAndVerdict() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("plan verdict"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.channels..", "io.vertx..", "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Clock.class, Instant.class, SecureRandom.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callConstructor(Random.class)
                .check(CLASSES);
    }

    private static String[] toPackages(String modules) {
        return Stream.of(modules.split(" "))
                .map(module -> "dev.effectcert." + module + "..")
                .toArray(String[]::new);
    }
}

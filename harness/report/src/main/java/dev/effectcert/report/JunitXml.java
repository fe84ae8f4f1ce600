package dev.effectcert.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import dev.effectcert.report.text.CauseText;
import dev.effectcert.verdict.Cause;
import dev.effectcert.verdict.Diagnosis;
import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Status;
import dev.effectcert.verdict.Verdict;
import java.io.StringWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes a verdict as one JUnit test suite, with a test case for each requirement. */
final class JunitXml {
    // XML 1.0 has no escape for these characters, and the writer would emit them as they are.
    private static final Pattern ILLEGAL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}\\x{FFFE}\\x{FFFF}&&[^\\n\\t]]");

    private final XMLStreamWriter xml;
    private final Verdict verdict;
    private final Diagnosis diagnosis;

    private JunitXml(XMLStreamWriter xml, Verdict verdict) {
        this.xml = xml;
        this.verdict = verdict;
        diagnosis = verdict.diagnoseResults();
    }

    static String formatVerdict(Verdict verdict) {
        StringWriter text = new StringWriter();
        try {
            new JunitXml(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text), verdict).writeSuite();
        } catch (XMLStreamException e) {
            throw new IllegalStateException(e);
        }
        return ILLEGAL_CHARACTER.matcher(text + "\n").replaceAll("?");
    }

    private void writeSuite() throws XMLStreamException {
        xml.writeStartDocument("UTF-8", "1.0");
        startElement("testsuite");
        xml.writeAttribute("name", "effectcert: " + verdict.engine().name());
        xml.writeAttribute("tests", String.valueOf(verdict.requirements().size()));
        xml.writeAttribute("failures", countResults(Set.of(Status.UNMET)));
        xml.writeAttribute("errors", countResults(Set.of(Status.RUNNER_BLOCKED, Status.UNOBSERVABLE)));
        xml.writeAttribute("skipped", countResults(Set.of(Status.INAPPLICABLE)));
        xml.writeAttribute(
                "time", String.format(Locale.ROOT, "%.3f", verdict.timings().totalMs() / 1000.0));
        writeProperties();
        for (RequirementResult result : verdict.requirements()) {
            writeTestCase(result);
        }
        startElement("system-out");
        xml.writeCharacters(verdict.summary() + "\n" + formatCauses(_ -> true));
        xml.writeEndDocument();
        xml.close();
    }

    private void writeProperties() throws XMLStreamException {
        JsonNode fields = Json.MAPPER.valueToTree(verdict);
        startElement("properties");
        for (String name :
                List.of("outcome", "guarantee", "certifying", "profile", "seed", "buildDigest", "evidenceDigest")) {
            startElement("property");
            xml.writeAttribute("name", name);
            xml.writeAttribute("value", fields.required(name).asText());
            xml.writeEndElement();
        }
        xml.writeEndElement();
    }

    private void writeTestCase(RequirementResult result) throws XMLStreamException {
        startElement("testcase");
        xml.writeAttribute("name", result.id().getCode());
        xml.writeAttribute("classname", "effectcert." + verdict.engine().name());
        xml.writeAttribute("time", "0");
        switch (result.status()) {
            case MET -> {}
            case UNMET -> writeFindings("failure", result);
            case RUNNER_BLOCKED, UNOBSERVABLE -> writeFindings("error", result);
            case INAPPLICABLE -> {
                xml.writeEmptyElement("skipped");
                xml.writeAttribute("message", result.message());
            }
        }
        xml.writeEndElement();
    }

    private void writeFindings(String element, RequirementResult result) throws XMLStreamException {
        startElement(element);
        xml.writeAttribute(
                "type", result.status().getCode() + ": " + result.reason().getCode());
        xml.writeAttribute("message", result.message());
        xml.writeCharacters(formatCauses(cause -> cause.requirements().contains(result.id())
                || cause.consequences().contains(result.reason())));
        xml.writeCharacters("Findings shown: " + result.findings().size() + " of " + result.findingCount());
        for (Finding finding : result.findings()) {
            xml.writeCharacters("\n%s: %s Records: %s"
                    .formatted(Objects.requireNonNullElse(finding.id(), "-"), finding.message(), finding.records()));
        }
        xml.writeEndElement();
    }

    /** A CI system may show one test case alone, so each says whether there was a duplicate. */
    private String formatCauses(Predicate<Cause> isSelected) {
        List<Cause> causes = diagnosis.causes();
        return IntStream.range(0, causes.size())
                .filter(index -> isSelected.test(causes.get(index)))
                .mapToObj(index -> CauseText.formatCause(causes, index))
                .collect(Collectors.joining("", diagnosis.duplicates().message() + "\n", ""));
    }

    private void startElement(String name) throws XMLStreamException {
        xml.writeCharacters("\n");
        xml.writeStartElement(name);
    }

    private String countResults(Set<Status> statuses) {
        return String.valueOf(verdict.requirements().stream()
                .filter(result -> statuses.contains(result.status()))
                .count());
    }
}

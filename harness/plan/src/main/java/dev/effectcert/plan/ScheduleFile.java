package dev.effectcert.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import java.io.IOException;
import java.util.List;

/** The content of a bundle's {@code schedule.json}. Stored files must stay readable, so a new field needs a default.
 *
 * @param cellScenarios decoded like the experiments in the records, which have optional fields
 */
// Formats 2 to 4 have these fields, for scenarios that ran on the main deployment.
@JsonIgnoreProperties({"scenarios", "spareRounds"})
record ScheduleFile(
        PlanSettings settings,
        List<HostGroup> groups,
        List<Race> races,
        List<Race> controlRaces,

        @JsonSetter(nulls = Nulls.AS_EMPTY) List<JsonNode> cellScenarios,
        List<Fault> faults,
        WorkflowColumns workflows) {

    static final String ERROR_PREFIX = "schedule.json is malformed: ";

    // The overrides are the types of the only nullable fields.
    private static final ObjectMapper MAPPER = Json.configureMapping(JsonMapper.builder())
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .withConfigOverride(Fault.class, ScheduleFile::allowNull)
            .withConfigOverride(Partition.class, ScheduleFile::allowNull)
            .build();

    private static void allowNull(MutableConfigOverride override) {
        override.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.SET));
    }

    /** Throws an {@link InvalidInputException} that names the field, if one is missing, null or of another type. */
    static ScheduleFile decodeJson(byte[] json) {
        try {
            return MAPPER.readValue(json, ScheduleFile.class);
        } catch (JsonMappingException e) {
            String problem = e instanceof InvalidNullException ? "is missing or null" : e.getOriginalMessage();
            throw new InvalidInputException(ERROR_PREFIX + Json.formatPath(e) + ": " + problem, e);
        } catch (IOException e) {
            throw new InvalidInputException(ERROR_PREFIX + e.getMessage(), e);
        }
    }

    static ScheduleFile fromSchedule(PlanSettings settings, Schedule schedule) {
        return new ScheduleFile(
                settings,
                schedule.groups(),
                schedule.races(),
                schedule.controlRaces(),
                schedule.scenarios().stream()
                        .<JsonNode>map(Json.MAPPER::valueToTree)
                        .toList(),
                schedule.faults(),
                WorkflowColumns.fromWorkflows(schedule.workflows()));
    }

    Schedule toSchedule() {
        return new Schedule(
                groups,
                races,
                controlRaces,
                cellScenarios.stream()
                        .map(tree -> Json.MAPPER.convertValue(tree, Scenario.class))
                        .toList(),
                faults,
                workflows.toWorkflows());
    }
}

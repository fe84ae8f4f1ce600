package dev.effectcert.lab.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.effectcert.lab.api.BuildQuery;
import dev.effectcert.lab.api.RunQuery;
import dev.effectcert.lab.api.RunRequest;
import dev.effectcert.lab.api.RunStatus;
import dev.effectcert.lab.config.LabConfig;
import dev.effectcert.lab.config.LabLimits;
import dev.effectcert.lab.control.ActiveLab;
import dev.effectcert.lab.control.BuildService;
import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.config.YamlFiles;
import dev.effectcert.transport.HttpStatusException;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;

/** The routes of the lab API, which {@code docs/lab.md} describes. */
final class ApiRoutes {
    static final Set<String> PATHS_DURING_ROLLBACK = Set.of("/lab", "/rollback", "/rollback/accept");

    private static final int MAX_JSON_BYTES = 128 << 10;
    private static final String ZIP_TYPE = "application/zip";
    // An engine chooses the names of its logs, so only the harness's own files get an active type.
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "report.html",
            "text/html; charset=utf-8",
            "verdict.json",
            "application/json",
            "certificate.json",
            "application/json",
            "certificate.sig",
            "application/octet-stream",
            "junit.xml",
            "application/xml");

    private ApiRoutes() {}

    static void addRoutes(ApiServer server, LabLimits limits) {
        server.addJsonRoute(HttpMethod.GET, "/lab", call -> call.lab().getStatus(call.team()));
        server.addJsonRoute(
                HttpMethod.GET, "/rollback", call -> getLabForRecovery(call).listLostWrites());
        server.addJsonRoute(
                HttpMethod.POST,
                "/rollback/accept",
                call -> getLabForRecovery(call).acceptLostWrites());
        server.addTransferRoute(
                HttpMethod.POST,
                "/builds",
                call -> call.http()
                        .sendJson(call.lab()
                                .getBuildService()
                                .addBuild(
                                        describeUpload(call, limits),
                                        ApiServer.readToken(call.http()).orElseThrow())));
        server.addTransferRoute(
                HttpMethod.POST,
                "/builds/preview",
                call -> call.http().sendJson(call.lab().getBuildService().previewBuild(describeUpload(call, limits))));
        server.addJsonRoute(
                HttpMethod.GET,
                "/builds/:buildDigest",
                call -> call.getRuns().getHistory(call.http().getPathParameter("buildDigest")));
        server.addJsonRoute(
                HttpMethod.GET,
                "/builds",
                call -> call.getRuns()
                        .listBuilds(parseQuery(call.http(), Json.MAPPER.createObjectNode(), BuildQuery.class)));
        server.addJsonRoute(HttpMethod.POST, "/runs", ApiRoutes::submitRun);
        server.addJsonRoute(
                HttpMethod.POST,
                "/runs/estimate",
                call -> call.lab().getSubmissionService().estimateRun(call.team(), receiveRunRequest(call)));
        server.addJsonRoute(
                HttpMethod.GET,
                "/runs",
                call -> call.getRuns()
                        .listRuns(parseQuery(
                                call.http(),
                                Json.MAPPER.createObjectNode().put("limit", RunQuery.DEFAULT_LIMIT),
                                RunQuery.class)));
        server.addJsonRoute(
                HttpMethod.GET, "/runs/:runId", call -> call.getRuns().getStatus(call.getRunId()));
        server.addJsonRoute(
                HttpMethod.POST,
                "/runs/:runId/cancel",
                call -> call.lab().acknowledgeChange(call.getRuns().cancelRun(call.getRunId())));
        server.addTransferRoute(
                HttpMethod.GET,
                "/runs/:runId/reports.zip",
                call -> call.http().sendFile(call.lab().getResults().loadReports(call.getRun()), ZIP_TYPE));
        server.addTransferRoute(
                HttpMethod.GET,
                "/runs/:runId/evidence.zip",
                call -> call.http().sendFile(call.lab().getResults().loadEvidence(call.getRun()), ZIP_TYPE));
        server.addTransferRoute(
                HttpMethod.GET,
                "/runs/:runId/files",
                call -> call.http().sendJson(call.lab().getResults().listFiles(call.getRun())));
        server.addTransferRoute(HttpMethod.GET, "/runs/:runId/files/*", ApiRoutes::sendResultFile);
        server.addTransferRoute(HttpMethod.DELETE, "/runs/:runId/evidence", ApiRoutes::purgeEvidence);
    }

    private static BuildService.Upload describeUpload(ApiCall call, LabLimits limits) {
        return new BuildService.Upload(
                call.team(),
                call.http().getQueryParameter("manifest"),
                call.http().getContentLength(limits.getBuildBytes()),
                file -> call.http().receiveFile(file, limits.getBuildBytes()));
    }

    private static RunStatus submitRun(ApiCall call) {
        String runId = call.lab().getSubmissionService().submitRun(call.team(), receiveRunRequest(call));
        return call.lab().acknowledgeChange(call.getRuns().getStatus(runId));
    }

    private static RunRequest receiveRunRequest(ApiCall call) {
        return YamlFiles.bindTree("request", receiveObject(call.http()).removeNulls(), RunRequest.class);
    }

    private static ObjectNode receiveObject(HttpCall http) {
        String encoding = http.routing().request().getHeader("Content-Encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw new HttpStatusException(415, "the body has Content-Encoding " + encoding + "; send it uncompressed");
        }
        try {
            if (Json.MAPPER.readTree(new String(http.receiveBytes(MAX_JSON_BYTES), StandardCharsets.UTF_8))
                    instanceof ObjectNode object) {
                return object;
            }
        } catch (JsonProcessingException _) {
            throw new HttpStatusException(400, "the body is not valid JSON");
        }
        throw new HttpStatusException(400, "the body must be a JSON object");
    }

    private static <T extends Record> T parseQuery(HttpCall http, ObjectNode defaults, Class<T> type) {
        ObjectNode parameters = defaults.deepCopy();
        http.routing().queryParams().forEach(parameter -> parameters.put(parameter.getKey(), parameter.getValue()));
        return YamlFiles.bindTree("query", parameters, type);
    }

    private static void sendResultFile(ApiCall call) throws IOException, InterruptedException {
        String path = call.http().getPathParameter("*");
        call.http().routing().response().putHeader("Content-Security-Policy", "sandbox allow-scripts");
        call.lab()
                .getResults()
                .readFile(
                        call.getRun(),
                        path,
                        file -> call.http()
                                .sendFile(file, CONTENT_TYPES.getOrDefault(path, "text/plain; charset=utf-8")));
    }

    private static ActiveLab getLabForRecovery(ApiCall call) {
        requireAdmin(call, "recover the lab");
        return call.lab();
    }

    private static void requireAdmin(ApiCall call, String action) {
        if (!call.team().equals(LabConfig.ADMIN)) {
            throw new HttpStatusException(403, "only the admin token may " + action);
        }
    }

    private static void purgeEvidence(ApiCall call) throws IOException, InterruptedException {
        requireAdmin(call, "purge evidence");
        call.lab().getResults().purgeEvidence(call.getRun(), call.http().getQueryParameter("evidenceDigest"));
        call.http().sendJson(call.getRuns().getStatus(call.getRunId()));
    }
}

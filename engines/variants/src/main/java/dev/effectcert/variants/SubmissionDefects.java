package dev.effectcert.variants;

import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.reference.host.ReferenceHost;
import dev.effectcert.reference.store.Request;
import dev.effectcert.reference.store.StorePolicy;
import dev.effectcert.reference.store.WorkflowState;
import dev.effectcert.sdk.EngineHost;
import dev.effectcert.sdk.HostEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Parts with which a second submission can reset a workflow. */
final class SubmissionDefects {
    private SubmissionDefects() {}

    /** Creates a workflow only if a read does not find it. That is safe unless the store has an {@link OverwritingCreation}. */
    record CheckThenCreate(HostContext context) implements HostExtension {
        @Override
        public EngineHost extendHost(ReferenceHost host) {
            return new Decorator(host) {
                @Override
                public void startWorkflow(Workflow workflow) {
                    if (context.store().readState(workflow.workflowId()) == WorkflowState.UNKNOWN) {
                        super.startWorkflow(workflow);
                    }
                }
            };
        }
    }

    /** Creation is an unconditional write. */
    static final class OverwritingCreation extends StorePolicy {
        @Override
        public boolean isReplacedByCreation(String workflowId) {
            return true;
        }
    }

    /** Kind H: remembers the latest completed workflows only, which are more than a cell runs and fewer than the load has. */
    static final class BoundedHistory extends StorePolicy {
        private static final int MAX_REMEMBERED_COUNT = 200;

        private final Path file =
                HostEnvironment.readProcessEnvironment().getDataDirectory().resolve("completed-ids");
        /** In the order of completion. The file keeps them across a restart. */
        private final List<String> completedIds = new ArrayList<>();

        BoundedHistory() throws IOException {
            if (Files.exists(file)) {
                completedIds.addAll(Files.readAllLines(file));
            }
        }

        @Override
        public boolean isReplacedByCreation(String workflowId) {
            int index = completedIds.lastIndexOf(workflowId);
            return index >= 0 && index < completedIds.size() - MAX_REMEMBERED_COUNT;
        }

        @Override
        public void runMaintenance(List<Request> requests) {
            for (Request request : requests) {
                if (request instanceof Request.CompleteWorkflow completion) {
                    addCompletion(completion.claim().workflowId());
                }
            }
        }

        private void addCompletion(String workflowId) {
            completedIds.add(workflowId);
            try {
                Files.write(file, List.of(workflowId), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}

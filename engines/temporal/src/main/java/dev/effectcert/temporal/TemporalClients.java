package dev.effectcert.temporal;

import dev.effectcert.sdk.HostEnvironment;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.client.schedules.ScheduleClient;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.util.List;

/**
 * A host's clients of one server.
 *
 * @param dispatches sends its activity polls, and nothing else, over the claim link
 */
record TemporalClients(WorkflowClient workflows, WorkflowClient dispatches, TemporalSchedules schedules) {
    /** Each target is {@code HOST:PORT}. No connection is opened before its first call. */
    static TemporalClients createClients(HostEnvironment environment, String target, String claimTarget) {
        WorkflowClient workflows = createClient(environment, target);
        Channel claimChannel = createStubs(claimTarget).getRawChannel();
        WorkflowClient dispatches = createClient(environment, target, new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                boolean isClaim = method.equals(WorkflowServiceGrpc.getPollActivityTaskQueueMethod());
                return (isClaim ? claimChannel : next).newCall(method, options);
            }
        });
        return new TemporalClients(
                workflows,
                dispatches,
                new TemporalSchedules(ScheduleClient.newInstance(workflows.getWorkflowServiceStubs())));
    }

    private static WorkflowClient createClient(
            HostEnvironment environment, String target, ClientInterceptor... interceptors) {
        return WorkflowClient.newInstance(
                createStubs(target, interceptors),
                WorkflowClientOptions.newBuilder()
                        .setIdentity("host-" + environment.getHostId() + "-incarnation-" + environment.getIncarnation())
                        .build());
    }

    private static WorkflowServiceStubs createStubs(String target, ClientInterceptor... interceptors) {
        return WorkflowServiceStubs.newServiceStubs(WorkflowServiceStubsOptions.newBuilder()
                .setTarget(target)
                .setGrpcClientInterceptors(List.of(interceptors))
                .build());
    }
}

openapi: 3.0.3
info:
  title: effectcert engine contract
  version: "1"
  description: HTTP/1.1 and JSON between the harness and an engine's hosts. docs/protocol.md gives the rules.
tags:
  - {name: host, description: "Served by each host at 127.0.0.1:EFFECTCERT_PORT. Any 2xx status is a success."}
  - {name: gateway, description: Served by the harness at EFFECTCERT_GATEWAY_URL.}
paths:
  /v1/health:
    get:
      tags: [host]
      operationId: checkHealth
      responses:
        "200": {description: The host is ready for the other calls.}
  /v1/workflows:
    post:
      tags: [host]
      operationId: startWorkflow
      description: Starting a workflowId again, on any host and at any time in the run, changes nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
      responses:
        "204": {description: The workflow is durable.}
  /v1/workflows/{workflowId}:
    get:
      tags: [host]
      operationId: getWorkflowStatus
      parameters:
        - {name: workflowId, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The status of a workflow that was started on any host.
          content: {application/json: {schema: {$ref: "#/components/schemas/WorkflowStatus"}}}
        "404": {description: No such workflow was started.}
  /v1/dispatches:
    post:
      tags: [host]
      operationId: dispatchStep
      description: One executor tries once to claim step 0, between a claim entry and a claim result.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Dispatch"}}}
      responses:
        "202": {description: Sent without waiting for the executor.}
  /v1/signals:
    post:
      tags: [host]
      operationId: signalWorkflow
      description: Needs the signals capability. A repeated signal changes nothing, also after completion.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Signal"}}}
      responses:
        "204": {description: The signal is durable.}
  /v1/schedules:
    post:
      tags: [host]
      operationId: createSchedule
      description: Needs the schedules capability. Creating an existing scheduleId again, on any host, changes nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecurringSchedule"}}}
      responses:
        "204": {description: The schedule is durable.}
  /v1/schedules/{scheduleId}:
    delete:
      tags: [host]
      operationId: deleteSchedule
      parameters:
        - {name: scheduleId, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: "The schedule is deleted, or did not exist. Ticks that were already due may still run."}
  /v1/effects:
    post:
      tags: [gateway]
      operationId: deliverEffect
      security: [{gatewayToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Effect"}}}
      responses:
        "204": {description: "The ack: a majority of replicas has stored this attempt. A retry gets the same ack."}
        "429": {description: "An experiment refused the attempt, and its effect was not applied. Send it again."}
        "503": {description: "Like 429."}
        "410": {$ref: "#/components/responses/Sealed"}
        4XX: {$ref: "#/components/responses/Refused"}
  /v1/claim-entries:
    post:
      tags: [gateway]
      operationId: enterClaim
      security: [{gatewayToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ClaimEntry"}}}
      responses:
        "204": {$ref: "#/components/responses/Released"}
        "410": {$ref: "#/components/responses/Sealed"}
        4XX: {$ref: "#/components/responses/Refused"}
  /v1/claim-results:
    post:
      tags: [gateway]
      operationId: reportClaim
      security: [{gatewayToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ClaimResult"}}}
      responses:
        "204": {$ref: "#/components/responses/Released"}
        "410": {$ref: "#/components/responses/Sealed"}
        4XX: {$ref: "#/components/responses/Refused"}
  /v1/gate-entries:
    post:
      tags: [gateway]
      operationId: enterGate
      security: [{gatewayToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GateEntry"}}}
      responses:
        "204": {$ref: "#/components/responses/Released"}
        "409": {description: "Only with step-retries: the body must fail without an effect, and the engine retries the step."}
        "410": {$ref: "#/components/responses/Sealed"}
        4XX: {$ref: "#/components/responses/Refused"}
components:
  securitySchemes:
    gatewayToken: {type: http, scheme: bearer, description: The value of EFFECTCERT_GATEWAY_TOKEN.}
  responses:
    Released: {description: "The caller may continue. The harness can hold this response, so set no timeout."}
    Refused: {description: The request is invalid. Do not retry it.}
    Sealed: {description: "The run is sealed, and the request changes nothing."}
  schemas:
    Id: {type: string, minLength: 1, maxLength: 256, description: Opaque and compared exactly. The limit is in UTF-8 bytes.}
    Payload: {type: string, minLength: 1, maxLength: 16384, description: "Different steps can have equal payloads. The limit is in UTF-8 bytes, and a step's payload is ASCII."}
    Workflow:
      type: object
      required: [workflowId, awaitsDispatch, steps]
      properties:
        workflowId: {type: string}
        awaitsDispatch: {type: boolean, description: "When true, no executor claims step 0 before a dispatch."}
        steps: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Step"}}
    Step:
      type: object
      required: [stepToken, payload, dependsOn, gated]
      properties:
        stepToken: {type: string, description: The harness's identity of the step.}
        payload: {$ref: "#/components/schemas/Payload"}
        dependsOn: {type: array, items: {type: integer}, description: Indexes of earlier steps that must complete first.}
        gated: {type: boolean, description: Whether the body calls the gate.}
        delayMs: {type: integer, default: 0, description: "With timers: the step is due this long after its dependencies."}
        awaitsSignal: {type: boolean, default: false, description: "With signals: the step also waits for its signal."}
        runsInChild: {type: boolean, default: false, description: "With child-workflows: the step runs in a child workflow, which its parent awaits."}
    Signal:
      type: object
      required: [workflowId, stepIndex]
      properties:
        workflowId: {type: string}
        stepIndex: {type: integer, description: The step that awaits the signal.}
    RecurringSchedule:
      type: object
      required: [scheduleId, periodSeconds, timeZone, startEpochMs, steps]
      properties:
        scheduleId: {type: string}
        periodSeconds: {type: integer, description: "Divides 60. The ticks are those of the cron expression */N * * * * *."}
        timeZone: {type: string, description: The IANA time zone in which the engine evaluates the trigger.}
        startEpochMs: {type: integer, format: int64, description: "The due time of the tick of step 0, which has passed."}
        steps:
          type: array
          description: The step of each tick in turn. A tick after the last step does nothing.
          maxItems: 1000
          items: {$ref: "#/components/schemas/Step"}
    WorkflowStatus:
      type: object
      required: [completed]
      properties:
        completed: {type: boolean, description: Whether every step is complete or abandoned.}
        abandonedSteps: {type: array, items: {type: integer}, description: Indexes of steps that will never complete.}
    Dispatch:
      type: object
      required: [dispatchId, workflow]
      properties:
        dispatchId: {type: string}
        workflow: {$ref: "#/components/schemas/Workflow"}
    Effect:
      type: object
      required: [stepToken, logicalId, deliveryId, executionId, payload]
      properties:
        stepToken: {type: string}
        logicalId: {$ref: "#/components/schemas/Id"}
        deliveryId: {$ref: "#/components/schemas/Id"}
        executionId: {$ref: "#/components/schemas/Id"}
        payload: {$ref: "#/components/schemas/Payload"}
    ClaimEntry:
      type: object
      required: [dispatchId, logicalId]
      properties:
        dispatchId: {type: string}
        logicalId: {$ref: "#/components/schemas/Id"}
    ClaimResult:
      type: object
      required: [dispatchId, won]
      properties:
        dispatchId: {type: string}
        won: {type: boolean}
    GateEntry:
      type: object
      required: [stepToken, executionId]
      properties:
        stepToken: {type: string}
        executionId: {$ref: "#/components/schemas/Id"}

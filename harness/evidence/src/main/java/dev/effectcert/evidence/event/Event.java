package dev.effectcert.evidence.event;

/** What an agent observed. Steps, workflows, races, scenarios and faults are named by their indexes in the plan. */
public sealed interface Event
        permits DeliveryEvent,
                ClaimEvent,
                FaultEvent,
                HostEvent,
                LinkEvent,
                MemberEvent,
                StoreErrorEvent,
                PushEvent,
                PowerEvent,
                RetiredEvent,
                WorkflowEvent,
                RunEvent,
                CellEvent,
                ExperimentEvent {}

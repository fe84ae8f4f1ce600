# The loss of an agent invented an outage of its services (E1)

**Found by** an independent test of the [watermarks](watermarks.md), before their release. The services' agent of a main task was cut off from the witnesses only. A host of the other agent then repeated a step, and the run passed.

**Cause.** `AgentFactReader` took the loss for an outage of the services from the agent's last stored record on. That explained one repeat of each unsettled step of every host, although the store went on serving.

**Fix.** A loss is an exit of that agent's own hosts, and nothing else. Only a recorded kill is also an outage.

**Test.** `MainTaskTest.shouldNotLetTheLossOfTheServicesAgentExplainARepeatOnAnother`. **Cost:** a correct engine that runs a step again when its completion write fails is rerun if the services' agent is lost at that moment.

@import dev.effectcert.report.html.StepDiagram
@param StepDiagram diagram
<div class="wide">@template.strips(diagram, 12)</div>
<div class="narrow">@template.strips(diagram, 3)</div>
<p class="legend">
  <span class="effect">original</span> <span class="repeat">repeat</span> <span class="retry">retry</span>
  <span class="claim">claim or start</span> <span class="request">request to a service</span> <span class="fault">fault</span> <span class="citation">cited</span>
  Columns are in time order, not to scale. Effects are numbered as their executions began, so a repeat can arrive first. An attempt was acked promptly unless an ack mark follows.
</p>

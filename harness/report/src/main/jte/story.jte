@import dev.effectcert.plan.experiment.Experiment
@import dev.effectcert.report.html.FindingView
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.text.ExperimentContrast
@import java.util.List
@param FindingView view
@param HtmlReport report
!{Experiment experiment = report.findReplayedExperiment(view.getFinding()).orElse(null);}
@if(!view.history().story().isEmpty())
  <p class="story">${view.history().story()}</p>
@endif
<dl>
  @if(view.history().cause() != null)
    <dt>Likely cause</dt><dd class="cause"><b>${view.history().cause().getTitle()}.</b> ${view.history().cause().getAdvice()}</dd>
  @endif
  @if(experiment != null)
    <dt>${view.getFinding().experiment() == null ? "Also shown by" : "Experiment"}</dt>
    <dd><code>${experiment.computeId()}</code> ${experiment.describeExperiment()}</dd>
    !{List<String> variations = ExperimentContrast.listPassingVariations(experiment, report.cells().experiments().values());}
    @if(!variations.isEmpty())
      <dt>No violation in</dt><dd class="variations"><ul>@for(String variation : variations)<li>${variation}</li>@endfor</ul></dd>
    @endif
    <dt>Replay</dt><dd><code class="command">${report.commands().formatReplay(view.getFinding().id())}</code></dd>
  @endif
  @if(experiment == null || view.history().outlastsExperiment())
    <dt>Reproduce</dt><dd>@if(experiment != null)Later faults or submissions preceded this finding, so it may need the whole run: @endif<code class="command">${report.commands().formatRun(report.run())}</code></dd>
  @endif
</dl>
@if(!view.events().isEmpty())
  @template.diagram(view.diagram())
  @if(!view.history().causalRequests().isEmpty())
    <ol class="requests">
      @for(var request : view.history().causalRequests())
        <li>At ${request.formatTime()}, ${request.formatActor()} ${request.description()}.</li>
      @endfor
    </ol>
  @endif
  <p class="muted">${view.history().plannedStep()}</p>
@endif

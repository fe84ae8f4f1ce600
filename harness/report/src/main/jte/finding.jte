@import dev.effectcert.evidence.event.DeliveryEvent.Attempt
@import dev.effectcert.report.html.FindingView
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.text.Formats
@import dev.effectcert.report.text.RunCommands
@import dev.effectcert.report.text.StepEvent
@param FindingView view
@param boolean expanded
@param HtmlReport report
<details class="finding" open="${expanded}">
  <summary>
    <b>${view.getFinding().id()}</b> <code>${view.getFinding().reason().getCode()}</code>
    <span class="message">${view.getFinding().message()}</span>
  </summary>
  @if(report.findLeadingFinding().filter(view::equals).isPresent())
    <p class="muted">Its diagram is <a href="#first-finding">at the top of the page</a>.</p>
  @else
    @template.story(view, report)
  @endif
  @if(!view.events().isEmpty())
    @if(!view.listEffects().isEmpty())
      <table class="effects">
        <tr><th>Effect</th><th>Sender</th><th>logicalId</th><th>deliveryId</th><th>executionId</th></tr>
        @for(StepEvent effect : view.listEffects())
          !{Attempt attempt = (Attempt) effect.getEvent();}
          <tr>
            <td class="nowrap">${effect.label()}</td>
            <td class="nowrap">${effect.formatActor()}, incarnation ${attempt.sender().incarnation()}</td>
            <td><code>${Formats.quoteText(attempt.logicalId())}</code></td>
            <td><code>${Formats.quoteText(attempt.deliveryId())}</code></td>
            <td><code>${Formats.quoteText(attempt.executionId())}</code></td>
          </tr>
        @endfor
      </table>
    @endif
    <details open="${expanded}">
      <summary>Records of the step${view.history().requests().isEmpty() ? "" : ", and the hosts' requests about its workflow"}</summary>
      <table class="records">
        <tr><th class="number">Time</th><th>Record</th><th>Actor</th><th>Event</th></tr>
        @for(StepEvent event : view.events())
          <tr class="${view.getFinding().records().contains(event.getId()) ? "cited" : event.kind() == StepEvent.Kind.REQUEST ? "request" : null}">
            <td class="number">${event.formatTime()}</td>
            <td class="nowrap">${event.getId().toString()}</td>
            <td class="nowrap">${event.formatActor()}</td>
            <td>${event.description()}</td>
          </tr>
        @endfor
      </table>
    </details>
    @if(view.omittedEventCount() > 0)
      <p class="muted">${Formats.formatCount(view.omittedEventCount())} later records are not shown.</p>
    @endif
  @endif
  <dl>
    @if(!view.getFinding().records().isEmpty())
      <dt>Cited records</dt><dd><code>${view.getFinding().records().toString()}</code></dd>
    @endif
    @if(!view.history().listLogFiles().isEmpty())
      <dt>Engine's output</dt><dd><code>${String.join(" ", view.history().listLogFiles())}</code>
        @if(!view.logLines().isEmpty())<pre class="log-lines">${String.join("\n", view.logLines())}</pre>@endif
      </dd>
    @endif
    @if(!view.history().plannedStep().isEmpty())
      <dt>Full history</dt><dd><code>${RunCommands.formatExplain(report.commands().outputDirectory(), view.getFinding())}</code></dd>
    @endif
  </dl>
</details>

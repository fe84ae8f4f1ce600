@import dev.effectcert.report.text.CauseText
@import dev.effectcert.verdict.Cause
@import java.util.List
@param List<Cause> causes
<div id="causes">
  @for(Cause cause : causes)
    <div class="${cause.reason().getStatus().getCode()}">
      <h2>Cause ${causes.indexOf(cause) + 1} of ${causes.size()}: ${cause.description()} <span class="badge">${cause.reason().getCode()}</span></h2>
      <dl>
        <dt>Responsible</dt><dd class="party"><b>${cause.partyName()}</b></dd>
        <dt>@if(cause.findings().isEmpty())Detail@else<a href="#${cause.reason().getCode()}">${cause.findings().getFirst()}</a>@if(cause.findings().size() > 1) and ${cause.findings().size() - 1} more@endif@endif</dt>
        <dd class="message">${cause.example()}</dd>
        <dt>Affects</dt><dd>${CauseText.formatRequirements(cause)}</dd>
        @if(!cause.consequences().isEmpty())
          <dt>Consequences</dt><dd>${CauseText.formatConsequences(cause)}</dd>
        @endif
        <dt>Next step</dt><dd class="next-step">${cause.nextStep()}</dd>
      </dl>
    </div>
  @endfor
</div>

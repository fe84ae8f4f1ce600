@import dev.effectcert.report.html.FindingView
@import dev.effectcert.report.html.HtmlReport
@param FindingView view
@param HtmlReport report
@if(!view.story().isEmpty())
  <p class="story">${view.story()}</p>
@endif
<dl>
  @if(view.cause() != null)
    <dt>Likely cause</dt><dd class="cause"><b>${view.cause().getTitle()}.</b> ${view.cause().getAdvice()}</dd>
  @endif
</dl>
@if(!view.events().isEmpty())
  @template.diagram(view.diagram())
@endif

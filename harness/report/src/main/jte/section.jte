@import dev.effectcert.report.html.CauseSection
@import dev.effectcert.report.html.FindingView
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.text.CauseText
@import dev.effectcert.report.text.Formats
@param CauseSection section
@param HtmlReport report
<section id="${section.cause().reason().getCode()}" class="${section.cause().reason().getStatus().getCode()}">
  <h2>${section.cause().description()} <span class="badge">${section.cause().reason().getCode()}</span></h2>
  <p class="muted">Affects ${CauseText.formatRequirements(section.cause())}. Findings shown: ${section.findings().size()}. The table of requirements counts all of them.</p>
  @for(CauseSection.Group group : section.groupFindings())
    @if(group.likelyCause() != null)
      <h3>Likely cause of ${group.formatIds()}: ${group.likelyCause().getTitle()}.</h3>
    @elseif(section.groupFindings().size() > 1)
      <h3>Further findings</h3>
    @endif
    !{FindingView first = group.findings().getFirst();}
    @template.finding(first, first.equals(section.findings().getFirst()), report)
    @if(group.findings().size() > 1)
      <details class="similar">
        <summary>${Formats.formatQuantity(group.findings().size() - 1, "similar finding")}</summary>
        @for(FindingView view : group.findings().subList(1, group.findings().size()))
          @template.finding(view, false, report)
        @endfor
      </details>
    @endif
  @endfor
  @if(!section.consequences().isEmpty())
    <details class="similar">
      <summary>Consequences: ${CauseText.formatConsequences(section.cause())}</summary>
      @for(FindingView view : section.consequences())
        @template.finding(view, false, report)
      @endfor
    </details>
  @endif
</section>

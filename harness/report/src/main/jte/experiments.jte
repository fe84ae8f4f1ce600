@import dev.effectcert.report.html.CoverageMap
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.text.Formats
@import dev.effectcert.report.text.VerdictText
@import dev.effectcert.verdict.result.ExperimentResult.Grade
@import java.util.List
@import java.util.Optional
@param HtmlReport report
!{List<CoverageMap> maps = report.listCoverageMaps();}
<section id="experiments">
  <h2>Experiments</h2>
  <p>${VerdictText.describeExperiments(report.verdict().coverage().experiments())}.</p>
  @if(!maps.isEmpty())
    <p class="muted">
      Each square stands for the experiments that begin with one action at one point, and shows the worst result. Point at it
      for that experiment's ID, then run <code>${report.commands().formatReplay("ID")}</code>
    </p>
    <p class="grades">
      @for(Grade grade : Grade.values())
        <span class="nowrap"><b class="${Formats.formatConstant(grade)}">${CoverageMap.getSymbol(grade)}</b> ${Formats.formatConstant(grade)}</span>
      @endfor
    </p>
  @endif
  @for(CoverageMap map : maps)
    <details open="${map.title().equals(maps.getFirst().title())}">
      <summary>${map.title()}: ${Formats.formatQuantity(map.experimentCount(), "experiment")}, at worst <b>${Formats.formatConstant(map.worstGrade())}</b></summary>
      <table class="map grades">
        <tr><td></td>@for(String action : map.actions())<th><span>${action}</span></th>@endfor</tr>
        @for(CoverageMap.Row row : map.rows())
          <tr>
            <td>${row.point()}</td>
            @for(Optional<CoverageMap.Entry> entry : row.entries())<td>@if(entry.isPresent())<b class="${Formats.formatConstant(entry.get().worst().getGrade())}" title="${entry.get().formatTitle()}">${CoverageMap.getSymbol(entry.get().worst().getGrade())}</b>@endif</td>@endfor
          </tr>
        @endfor
      </table>
    </details>
  @endfor
</section>

@import dev.effectcert.report.html.RunCharts
@import java.util.List
@param RunCharts charts
@param RunCharts.Chart chart
!{List<List<RunCharts.Span>> lanes = List.copyOf(charts.groupFaults().values());}
!{int height = RunCharts.BOTTOM - RunCharts.TOP;}
<h3>${chart.title()}</h3>
<figure>
  <svg class="chart" viewBox="0 0 ${RunCharts.RIGHT + 24} ${RunCharts.BOTTOM + 28 + 14 * lanes.size()}" role="img" aria-label="${chart.title()}">
    @for(int lane = 0; lane < lanes.size(); lane++)
      !{int y = RunCharts.BOTTOM + 32 + 14 * lane;}
      <text class="value" x="${RunCharts.LEFT - 8}" y="${y}">${lanes.get(lane).getFirst().label()}</text>
      <path class="grid" d="M${RunCharts.LEFT} ${y}H${RunCharts.RIGHT}"/>
      @for(RunCharts.Span fault : lanes.get(lane))
        <rect class="fault-period" x="${fault.x()}" y="${y - 5}" width="${fault.width() + 1}" height="10"/>
      @endfor
    @endfor
    <rect class="quiet-band" x="${charts.getQuietWindow().x()}" y="${RunCharts.TOP}" width="${charts.getQuietWindow().width()}" height="${height}"/>
    @for(RunCharts.Tick tick : chart.ticks())
      <path class="grid" d="M${RunCharts.LEFT} ${tick.position()}H${RunCharts.RIGHT}"/>
      <text class="value" x="${RunCharts.LEFT - 8}" y="${tick.position()}">${tick.label()}</text>
    @endfor
    @for(RunCharts.Tick tick : charts.listTimeTicks())
      <text x="${tick.position()}" y="${RunCharts.BOTTOM + 14}">${tick.label()}</text>
    @endfor
    @for(RunCharts.Span phase : charts.listPhases())
      <path class="boundary" d="M${phase.x()} 6V${RunCharts.BOTTOM}"><title>${phase.label()}</title></path>
      @if(phase.width() > 7 * phase.label().length())
        <text x="${phase.x() + phase.width() / 2}" y="13">${phase.label()}</text>
      @endif
    @endfor
    @for(RunCharts.Series series : chart.series())
      <path class="series ${series.name()}" d="${series.path()}"/>
    @endfor
  </svg>
</figure>
<p class="legend">
  @for(RunCharts.Series series : chart.series())
    <span class="${series.name()}">${series.name()}</span>
  @endfor
  <span class="fault-period">active fault (darker where several overlap)</span>
  @if(charts.getQuietWindow().width() > 0)
    <span class="quiet-band">quiet window (not to scale)</span>
  @endif
</p>

@import dev.effectcert.report.text.Formats
@import dev.effectcert.verdict.Coverage
@import dev.effectcert.verdict.Finding
@import java.util.Collections
@import java.util.Map
@param Coverage coverage
<section id="coverage">
  <h2>Coverage</h2>
  <div class="columns">
    <table>
      <tr><th>Race width</th><th class="number" colspan="2">Proven races</th></tr>
      @for(Map.Entry<Integer, Integer> width : coverage.provenRacesByWidth().entrySet())
        <tr>
          <td class="nowrap">${width.getKey()} hosts</td>
          <td><svg width="100" height="10"><rect class="bar" height="10" rx="2" width="${100 * width.getValue() / Collections.max(coverage.provenRacesByWidth().values())}"/></svg></td>
          <td class="number">${Formats.formatCount(width.getValue())}</td>
        </tr>
      @else
        <tr><td colspan="3">No race was proven.</td></tr>
      @endfor
    </table>
    <table>
      <tr><th>Fault</th><th class="number">Planned</th><th class="number">Landed</th><th class="number">Hit a step</th></tr>
      @for(Coverage.FaultCounts counts : coverage.faults())
        <tr>
          <td class="nowrap">${Formats.formatConstant(counts.kind())}</td>
          <td class="number">${counts.planned()}</td>
          <td class="number">${counts.landed()}</td>
          <td class="number">${counts.hits()}</td>
        </tr>
      @endfor
    </table>
    <table>
      <tr><th colspan="2">Controls and retries</th></tr>
      <tr><td>Control races caught</td><td class="number">${coverage.controls().racesCaught()} of ${coverage.controls().racesPlanned()}</td></tr>
      <tr><td>Canaries found</td><td class="number">${coverage.controls().canariesFound()} of ${coverage.controls().canariesPlanted()}</td></tr>
      <tr><td>Retries absorbed</td><td class="number">${Formats.formatCount(coverage.retriesAbsorbed())}</td></tr>
      <tr><td>Explained repeats</td><td class="number">${Formats.formatCount(coverage.explainedRepeatCount())}</td></tr>
      <tr><td>Of those, avoidable</td><td class="number">${Formats.formatCount(coverage.avoidableRepeatCount())}</td></tr>
    </table>
  </div>
  !{long waivedCount = coverage.scenarios().stream().filter(Coverage.ScenarioCounts::isWaived).count();}
  <details>
    <summary>Scenarios staged: ${coverage.scenarios().stream().filter(counts -> counts.staged() > 0).count()} of the ${coverage.scenarios().size()} that this manifest allows@if(waivedCount > 0); inapplicable: ${waivedCount}@endif</summary>
    <table>
      <tr><th>Scenario</th><th class="number">Attempted</th><th class="number">Staged</th><th>Note</th></tr>
      @for(Coverage.ScenarioCounts counts : coverage.scenarios())
        <tr>
          <td>${counts.name()}</td>
          <td class="number">${counts.attempted()}</td>
          <td class="number">${counts.staged()}</td>
          <td>@if(counts.isWaived())Inapplicable: its fault had nothing to act on, so a pass does not need it@elseif(counts.staged() == 0)Not staged@endif</td>
        </tr>
      @endfor
    </table>
    <p class="muted">What the manifest rules out is listed under <a href="#exclusions">Not covered</a>.</p>
  </details>
  @if(!coverage.explainedRepeats().isEmpty())
    <details>
      <summary>Explained repeats: ${Formats.formatCount(coverage.explainedRepeatCount())}@if(coverage.explainedRepeats().size() < coverage.explainedRepeatCount()), of which the first ${coverage.explainedRepeats().size()} are listed@endif</summary>
      <ul>
        @for(Finding repeat : coverage.explainedRepeats())
          <li><b>${repeat.id()}</b> ${repeat.message()} <code class="muted">${repeat.records().toString()}</code></li>
        @endfor
      </ul>
    </details>
  @endif
  @if(coverage.tasks() != null)
    <p id="tasks">The run had ${Formats.formatQuantity(coverage.tasks().total(), "task")}. Lost, disturbed or stopped, and so without coverage: ${coverage.tasks().discarded()}.</p>
    @if(coverage.tasks().discardedTasks() != null)
      <details open>
        <summary>Why each of those tasks gave no coverage</summary>
        <ul id="discarded-tasks">
          @for(Coverage.DiscardedTask task : coverage.tasks().discardedTasks())
            <li>${task.formatDescription()}</li>
          @endfor
        </ul>
      </details>
    @endif
    @template.listing("Findings that an interrupted task left undecided", coverage.tasks().undecidedFindings())
    @template.listing("Failures of the engine's processes that did not recur", coverage.tasks().processFailures())
  @endif
</section>

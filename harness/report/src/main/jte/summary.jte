@import dev.effectcert.evidence.PreviousBuild
@import dev.effectcert.report.html.FindingView
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.text.Declaration
@import dev.effectcert.report.text.Formats
@import dev.effectcert.report.text.VerdictText
@import dev.effectcert.verdict.Coverage
@import dev.effectcert.verdict.Diagnosis
@import dev.effectcert.verdict.Outcome
@import dev.effectcert.verdict.Verdict
@param HtmlReport report
!{Verdict verdict = report.verdict();}
<header class="${verdict.outcome().getCode()}">
  <p class="muted">effectcert report</p>
  <h1>
    <span id="outcome">${verdict.outcome().getCode()}</span>
    <bdi id="engine">${verdict.engine().name()}</bdi>
    <bdi class="muted">${verdict.engine().version()}</bdi>
  </h1>
  @if(verdict.outcome() == Outcome.RUNNER_BLOCKED)
    <p><b>The harness could not judge this run. This is neither a pass nor a fail of the engine: run it again.</b></p>
  @elseif(verdict.outcome() == Outcome.BLOCKED)
    <p><b>The run could not show that the guarantee holds. This is neither a pass nor a fail: remove each cause below, and run again.</b></p>
  @endif
  !{Diagnosis diagnosis = verdict.diagnoseResults();}
  @if(verdict.outcome() == Outcome.PASS || verdict.outcome() == Outcome.FAIL)
    <p id="summary">${verdict.summary()}</p>
  @else
    <p id="duplicates">${diagnosis.duplicates().message()}</p>
    @template.causes(diagnosis.causes())
  @endif
  !{FindingView first = report.findLeadingFinding().orElse(null);}
  @if(first != null)
    <div id="first-finding">
      <p><b>${first.getFinding().id()}</b> ${verdict.outcome() == Outcome.FAIL ? first.getFinding().message() : "has this history."} <a href="#${first.getFinding().reason().getCode()}">Details</a></p>
      @template.story(first, report)
    </div>
  @endif
  @if(verdict.outcome() == Outcome.FAIL && (diagnosis.causes().size() > 1 || first == null || first.history().cause() == null))
    @template.causes(diagnosis.causes())
  @endif
  <dl>
    <dt>Guarantee</dt><dd><b>${Formats.formatConstant(verdict.guarantee())}</b></dd>
    <dt>Build</dt><dd><code>${verdict.buildDigest()}</code></dd>
    !{PreviousBuild previousBuild = report.run().upgradeFrom();}
    @if(previousBuild != null)
      <dt>Upgrade from</dt><dd><code>${previousBuild.buildDigest()}</code></dd>
    @endif
    <dt>Profile</dt>
    <dd>
      <bdi>${verdict.profile()}</bdi>, seed ${verdict.seed()}
      @if(!verdict.certifying())
        <span class="badge inapplicable">not certifying: ${report.run().replay() != null ? "a replay of one experiment" : "weaker than the certification profile"}</span>
      @endif
    </dd>
    <dt>Time</dt>
    <dd>
      @if(verdict.coverage().quietWindowObserved())
        ${Formats.formatMillis(verdict.timings().harnessMs())} of harness time and a quiet window of
        ${Formats.formatMillis(verdict.timings().quietWindowMs())}
      @else
        ${Formats.formatMillis(verdict.timings().totalMs())}, with no quiet window
      @endif
    </dd>
    @if(verdict.detectionPower() != null)
      <dt>Detection power</dt>
      <dd id="detection-power">
        <table>
          <tr><th>A synthetic duplicate</th><th class="number">fails</th><th class="number">blocks</th><th class="number">passes</th></tr>
          @for(var kind : VerdictText.labelShares(verdict.detectionPower()))
            <tr>
              <td>${kind.getKey()}</td>
              <td class="number">${Formats.formatShare(kind.getValue().fail())}</td>
              <td class="number">${Formats.formatShare(kind.getValue().blocked())}</td>
              <td class="number">${Formats.formatShare(kind.getValue().pass())}</td>
            </tr>
          @endfor
        </table>
      </dd>
    @endif
    @if(verdict.labStalls() != null)
      <dt>Lab stalls</dt><dd id="lab-stalls">${VerdictText.describeStalls(verdict.labStalls())}</dd>
    @endif
  </dl>
  @if(verdict.outcome() == Outcome.PASS && report.run().replay() == null)
    <dl id="meaning">
      <dt>The promise</dt><dd>${VerdictText.describePromise(report.run().manifest())}</dd>
      @for(Declaration declaration : Declaration.listDeclarations(report.run().manifest()))
        @if(declaration.value() != null)
          <dt>Declared</dt><dd><code>${declaration.setting()}: ${declaration.value()}</code>. ${declaration.meaning()}</dd>
        @endif
      @endfor
      <dt>Receiver's duty</dt><dd>${VerdictText.describeReceiverDuty(verdict.guarantee())}</dd>
      <dt>In this run</dt><dd>${VerdictText.describeRepeats(verdict.coverage())}</dd>
      @if(report.signature() != null)
        <dt>Not tested</dt>
        <dd><ul>@for(String exclusion : report.signature().exclusions())<li>${exclusion}</li>@endfor</ul></dd>
      @endif
    </dl>
  @endif
  @if(report.signature() != null && report.run().replay() == null)
    <div class="counts">
      <div><b>${Formats.formatCount(verdict.counts().hosts())}</b>hosts</div>
      <div><b>${Formats.formatCount(verdict.counts().workflows())}</b>workflows</div>
      <div><b>${Formats.formatCount(verdict.counts().steps())}</b>steps</div>
      <div><b>${Formats.formatCount(verdict.counts().effects())}</b>effects (delivery ids)</div>
      <div><b>${Formats.formatCount(verdict.counts().attempts())}</b>attempts</div>
      <div><b>${Formats.formatCount(verdict.counts().provenRaces())}</b>proven races</div>
      <div><b>${Formats.formatCount(verdict.coverage().faults().stream().mapToInt(Coverage.FaultCounts::landed).sum())}</b>faults landed</div>
      <div><b>${Formats.formatCount(verdict.counts().experiments())}</b>experiments</div>
    </div>
    <p class="muted">Hosts, workflows, steps, effects and attempts are those of the main deployment, without the experiments' cells.</p>
  @endif
</header>

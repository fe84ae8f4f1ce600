@import dev.effectcert.evidence.event.RunEvent.ProgramStarted
@import dev.effectcert.report.text.Declaration
@import dev.effectcert.report.html.CauseSection
@import dev.effectcert.report.html.HtmlReport
@import dev.effectcert.report.html.RunCharts
@import dev.effectcert.report.text.Formats
@import dev.effectcert.verdict.RequirementResult
@import dev.effectcert.verdict.Status
@param HtmlReport report
<!DOCTYPE html>
<html lang="en">
<head>
  <meta charset="utf-8">
  <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <title>${report.verdict().outcome().getCode()}: ${report.verdict().engine().name()} (effectcert)</title>
  @template.style()
</head>
<body>
<main>
  @template.summary(report)

  <section id="requirements">
    <h2>Requirements</h2>
    <table>
      <tr><th>Requirement</th><th>Status</th><th>Reason</th><th class="number">Findings</th></tr>
      @for(RequirementResult result : report.verdict().requirements())
        <tr class="${result.status().getCode()}">
          <td class="nowrap"><code>${result.id().getCode()}</code></td>
          <td><span class="badge">${result.status().getCode()}</span></td>
          <td>${result.status() == Status.MET ? result.message() : result.reason().getDescription()}</td>
          <td class="number">
            @if(report.findSectionId(result).isPresent())
              <a href="#${report.findSectionId(result).get()}">${Formats.formatCount(result.findingCount())}</a>
            @endif
          </td>
        </tr>
      @endfor
    </table>
  </section>

  @for(CauseSection section : report.sections())
    @template.section(section, report)
  @endfor

  @if(report.verdict().coverage().experiments() != null)
    @template.experiments(report)
  @endif

  @if(report.signature() != null && report.run().replay() == null)
    <section id="timeline">
      <h2>Timeline</h2>
      @if(report.charts() == null)
        <p>The diagrams and plots could not be drawn. The verdict and the evidence are not affected.</p>
      @else
        @for(RunCharts.Chart chart : report.charts().listCharts())
          @template.chart(report.charts(), chart)
        @endfor
      @endif
    </section>
    @template.coverage(report.verdict().coverage())
  @endif
  <section id="certificate">
    <h2>Certificate</h2>
    <dl>
      <dt>Run</dt><dd><code>${report.verdict().runId()}</code>, harness ${report.verdict().harnessVersion()}</dd>
      <dt>Schedule</dt><dd><code>${report.verdict().scheduleDigest()}</code></dd>
      <dt>Run again</dt><dd><code>${report.commands().formatRun(report.run())}</code></dd>
      @if(report.signature() != null)
        <dt>Judge again</dt><dd><code>${report.commands().formatVerify()}</code>, with the signer's key as <code>FILE</code>. For a run of your own, <code>--allow-unauthenticated</code> can replace that option</dd>
        <dt>Read the records</dt><dd><code>${report.commands().formatExport()}</code></dd>
        <dt>Evidence</dt><dd><code>${report.verdict().evidenceDigest()}</code></dd>
        @if(report.verdict().programs() != null)
          @for(ProgramStarted program : report.verdict().programs())
            <dt>Program</dt><dd><code><bdi>${program.path()}</bdi> ${program.digest()}</code></dd>
          @endfor
        @endif
        <dt>Signing key</dt><dd><code>${report.signature().keyFingerprint()}</code></dd>
      @endif
    </dl>
    @if(report.signature() == null)
      <p>No certificate was issued. This result says nothing about the engine; <code>logs/</code> has the harness's logs.</p>
    @else
      <h3>Declarations</h3>
      <table id="declarations">
        <tr><th>Setting</th><th>Declared</th><th>Meaning for this verdict</th></tr>
        @for(Declaration declaration : Declaration.listDeclarations(report.run().manifest()))
          <tr>
            <td class="nowrap"><code>${declaration.setting()}</code></td>
            <td class="nowrap">${declaration.value() == null ? "omitted" : declaration.value()}</td>
            <td>${declaration.meaning()}</td>
          </tr>
        @endfor
      </table>
      <h3 id="exclusions">Not covered</h3>
      <ul>
        @for(String exclusion : report.signature().exclusions())
          <li>${exclusion}</li>
        @endfor
      </ul>
    @endif
    <details><summary>Manifest and profile</summary><pre>${report.formatSettings()}</pre></details>
  </section>
</main>
</body>
</html>

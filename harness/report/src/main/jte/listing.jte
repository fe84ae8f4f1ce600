@import dev.effectcert.verdict.Finding
@import java.util.List
@param String title
@param List<Finding> findings
@if(!findings.isEmpty())
  <details open>
    <summary>${title}</summary>
    <ul>
      @for(Finding finding : findings)
        <li><b>${finding.id()}</b> ${finding.message()} <code class="muted">${finding.records().toString()}</code></li>
      @endfor
    </ul>
  </details>
@endif

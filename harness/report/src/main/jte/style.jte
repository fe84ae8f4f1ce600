<style>
  :root { --text: #1b2430; --muted: #5d6877; --rule: #e1e5eb; --red: #c22a2a; --green: #17794a; --blue: #235fc4; --amber: #935c00; --purple: #6b3fb5; --page: #f3f5f8; --card: #fff; }
  @media screen and (prefers-color-scheme: dark) {
    :root { color-scheme: dark; --text: #e4e8ee; --muted: #9aa5b4; --rule: #333c48; --red: #f27b7b; --green: #56c793; --blue: #7aaaf7; --amber: #e3b04f; --purple: #b79af0; --page: #12161c; --card: #1b212a; }
  }
  .pass, .met { --color: var(--green); }
  .fail, .unmet { --color: var(--red); }
  .blocked, .unobservable { --color: var(--amber); }
  .runner_blocked { --color: var(--purple); }
  .inapplicable { --color: var(--muted); }
  section, tr, .badge { --tint: color-mix(in srgb, var(--color) 11%, transparent); }

  body { margin: 0; background: var(--page); color: var(--text); font: 14px/1.5 system-ui, sans-serif; overflow-wrap: anywhere; }
  main { max-width: 1140px; margin: 0 auto; padding: 8px 16px; }
  header, section { margin: 16px 0; padding: 20px 28px; background: var(--card); border: 1px solid var(--rule); border-radius: 10px; overflow-x: auto; }
  header { border-top: 6px solid var(--color); }
  h1 { margin: 8px 0 14px; font-size: 28px; }
  h1 .muted { font-size: 16px; font-weight: 400; }
  h2 { margin: 0 0 10px; font-size: 19px; }
  h3 { margin: 18px 0 4px; font-size: 14px; }
  p, ul { margin: 4px 0; }
  a { color: var(--blue); font-weight: 600; }
  code, pre { font: 12.5px/1.6 ui-monospace, Menlo, Consolas, monospace; }
  pre { white-space: pre-wrap; }
  dl { display: grid; grid-template-columns: max-content 1fr; gap: 3px 20px; margin: 12px 0; }
  dd { margin: 0; }
  dd ul { margin: 0; padding-left: 18px; }
  header dl { grid-template-columns: 124px 1fr; }
  #detection-power table { width: auto; }
  #detection-power :is(th, td) { padding: 0 20px 0 0; border: 0; }
  .story { font-size: 16px; }
  .command { user-select: all; }
  dt, .muted { color: var(--muted); }
  #outcome { margin-right: 8px; padding: 3px 16px; border-radius: 8px; background: var(--color); color: var(--card); text-transform: uppercase; }
  #summary, #duplicates { font-size: 17px; }
  #first-finding, #meaning { padding: 8px 0; border-top: 1px solid var(--rule); }
  #first-finding { margin-top: 12px; border-bottom: 1px solid var(--rule); }
  #causes > div { margin: 12px 0; padding: 2px 0 2px 14px; border-left: 4px solid var(--color); }
  #causes h2 { margin: 0; font-size: 16px; }
  #causes dl { grid-template-columns: 106px 1fr; margin: 6px 0 0; }
  .message { white-space: pre-wrap; }
  .similar { margin-left: 16px; }
  .similar > summary { color: var(--muted); }
  .requests { margin: 8px 0; padding-left: 24px; font-size: 13px; }
  .requests ::marker { color: var(--purple); font-weight: 700; }
  .counts { display: flex; flex-wrap: wrap; justify-content: space-between; gap: 8px 24px; padding-top: 12px; border-top: 1px solid var(--rule); color: var(--muted); }
  .counts b { display: block; color: var(--text); font-size: 21px; }
  .columns { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(300px, 100%), 1fr)); gap: 16px 32px; align-items: start; }

  table { width: 100%; border-collapse: collapse; }
  th { color: var(--muted); font-size: 12px; text-align: left; white-space: nowrap; }
  th, td { padding: 6px 8px; border-bottom: 1px solid var(--rule); vertical-align: baseline; }
  .number { text-align: right; font-variant-numeric: tabular-nums; }
  .number, .nowrap, td .badge { white-space: nowrap; }
  tr.unmet, tr.cited { background: var(--tint); }
  .records td { padding: 2px 8px; }
  tr.request { color: var(--blue); }
  .badge { padding: 2px 10px; border-radius: 12px; background: var(--tint); color: var(--color); font-size: 12px; font-weight: 600; }
  h2 .badge { vertical-align: middle; }
  .unmet .badge { background: var(--color); color: var(--card); }
  .inapplicable .badge, .badge.inapplicable { border: 1px dashed; font-weight: 400; }
  summary { padding: 6px 0; cursor: pointer; }
  .finding { margin-top: 6px; border-top: 1px solid var(--rule); }
  .finding > summary code { color: var(--color); font-weight: 700; }

  .map { width: auto; font-size: 12px; }
  .map td, .map th { padding: 1px; vertical-align: middle; }
  .map td:first-child { min-width: 200px; padding-right: 8px; }
  .map th { vertical-align: bottom; font-weight: 400; }
  .map th span { writing-mode: vertical-rl; rotate: 180deg; line-height: 16px; }
  .grades > span { margin-right: 10px; }
  .grades b { display: inline-block; width: 16px; border-radius: 3px; background: color-mix(in srgb, var(--color) 16%, transparent); color: var(--color); font-size: 11px; line-height: 16px; text-align: center; }
  .no-repeat { --color: var(--green); }
  .explained-repeat, .avoidable-repeat { --color: var(--blue); }
  .not-landed { --color: var(--purple); }
  .violation { --color: var(--red); }
  .grades :is(.violation, .blocked, .not-landed) { background: var(--color); color: var(--card); }

  figure { margin: 8px 0 0; overflow-x: auto; }
  .diagram { max-width: 100%; }
  .narrow { display: none; flex-wrap: wrap; column-gap: 12px; }
  .chart { min-width: 720px; }
  text { fill: var(--muted); font-size: 11.5px; text-anchor: middle; dominant-baseline: central; }
  text.row { fill: var(--text); font-weight: 600; text-anchor: start; }
  text.value { text-anchor: end; }
  .grid { stroke: var(--rule); }
  .boundary { stroke: #a9b2bf; stroke-dasharray: 3 3; }
  .bar { fill: var(--blue); }
  .mark rect, .series, rect.fault-band, rect.fault-period, rect.quiet-band { fill: var(--fill); stroke: var(--stroke); }
  .mark text { fill: var(--label, var(--text)); font-size: 11px; }
  .series { stroke-width: 1.6; stroke-linejoin: round; }
  .mark, .neutral { --fill: var(--page); --stroke: #a9b2bf; }
  .claim { --fill: color-mix(in srgb, var(--blue) 16%, var(--card)); --stroke: var(--blue); }
  .mark.request, .legend .request { --fill: var(--card); --stroke: var(--purple); --label: var(--purple); }
  .effect { --fill: var(--green); --stroke: var(--green); --label: var(--card); }
  .repeat { --fill: var(--red); --stroke: var(--red); --label: var(--card); }
  .retry { --fill: var(--card); --stroke: var(--green); }
  .fault { --fill: #fbd98a; --stroke: #b97a08; --label: #1b2430; }
  .citation { --fill: transparent; --stroke: var(--text); stroke-width: 1.5; }
  .fault-band { --fill: #e8a81c38; --stroke: transparent; }
  .fault-period { --fill: #d8900a70; --stroke: transparent; }
  .quiet-band { --fill: #2fa86a22; --stroke: transparent; }
  .attempts { --fill: #235fc440; --stroke: var(--blue); }
  .median { --fill: transparent; --stroke: var(--blue); }
  .p99 { --fill: transparent; --stroke: #b4338a; }
  .max { --fill: transparent; --stroke: #a9b2bf; }
  .legend { color: var(--muted); font-size: 12px; }
  .legend span { margin-right: 10px; white-space: nowrap; }
  .legend span::before { content: ""; display: inline-block; width: 12px; height: 8px; margin-right: 5px; border: 1.5px solid var(--stroke); border-radius: 3px; background: var(--fill); }

  @media print, (max-width: 860px) {
    .wide { display: none; }
    .narrow { display: flex; }
    main { padding: 0 6px; }
    header, section { padding: 14px 12px; }
  }
  @media (max-width: 560px) {
    dl, header dl, #causes dl { grid-template-columns: 1fr; gap: 0; }
    dd { margin-bottom: 6px; }
    h1 { font-size: 22px; }
    #requirements tr { display: flex; flex-wrap: wrap; border-bottom: 1px solid var(--rule); }
    #requirements tr:first-child { display: none; }
    #requirements td { border: 0; }
  }
  @media print {
    body { background: none; print-color-adjust: exact; }
    header, section, figure { overflow: visible; }
    figure, tr { break-inside: avoid; }
    .narrow figure { max-width: 49%; }
    .chart { min-width: 0; }
  }
</style>

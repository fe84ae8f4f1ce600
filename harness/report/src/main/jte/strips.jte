@import dev.effectcert.report.html.StepDiagram
@import dev.effectcert.report.text.Formats
@param StepDiagram diagram
@param int columnsPerStrip
@for(StepDiagram.Strip strip : diagram.listStrips(columnsPerStrip))
  !{int width = StepDiagram.LABEL_WIDTH + strip.width();}
  <figure>
    <svg class="diagram" width="${width}" viewBox="0 0 ${width} ${diagram.getHeight()}"
         role="img" aria-label="History of the step, with a row for each host">
      @for(int row = 0; row < diagram.listRowLabels().size(); row++)
        @if(row == 0 || strip.hasRow(diagram.getRowY(row)))
          <text class="row" x="0" y="${diagram.getRowY(row)}">${diagram.listRowLabels().get(row)}</text>
          <path class="grid" d="M${StepDiagram.LABEL_WIDTH - 8} ${diagram.getRowY(row)}H${width}"/>
        @endif
      @endfor
      <g transform="translate(${StepDiagram.LABEL_WIDTH - strip.x()})">
        @for(StepDiagram.Band band : strip.bands())
          <rect class="fault-band" x="${band.x()}" y="${band.y() - 14}" width="${band.width()}" height="28"/>
        @endfor
        @for(StepDiagram.Mark column : strip.columns())
          <text x="${column.x()}" y="14">${Formats.formatNanos(column.event().offsetNs())}</text>
          @if(column.event().hosts().isEmpty())
            <path class="boundary" d="M${column.x()} ${column.y()}V${diagram.getHeight()}"/>
          @endif
        @endfor
        @for(StepDiagram.Mark mark : strip.marks())
          <g class="mark ${Formats.formatConstant(mark.event().kind())}" transform="translate(${mark.x()} ${mark.y()})">
            <title>${mark.event().getId().toString()} at ${mark.event().formatTime()}</title>
            @if(mark.cited())
              <rect class="citation" x="-41" y="-14" width="82" height="28" rx="8"/>
            @endif
            <rect x="-38" y="-11" width="76" height="22" rx="5"/>
            <text>${mark.event().label()}@if(mark.count() > 1) &times;${mark.count()}@endif</text>
          </g>
        @endfor
      </g>
    </svg>
  </figure>
@endfor

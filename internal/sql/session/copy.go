package session

import (
	"cmp"
	"encoding/binary"
	"io"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/copyio"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
)

// copyIn is a COPY FROM whose data is arriving. The data is kept whole, so that it can be loaded
// again after a conflict.
type copyIn struct {
	portal *portal
	data   []byte
	// file, if not nil, has the rest.
	file *copyFile
	// announced is filled in before the client is asked for its data.
	announced *announcedCopy
}

// announcedCopy is the table for which a COPY's client has been asked for data. That may be loaded in a later snapshot, and would
// then escape a migration that PostgreSQL makes wait for it.
type announcedCopy struct {
	layout uint32
	// travels says that every adjudicator knows how to check the layout.
	travels bool
	noted   bool
}

// note keeps what the first run has found, which is what the client hears of. A replay must not change it.
func (a *announcedCopy) note(plan *engine.Plan, c *catalog.Catalog) {
	if !a.noted {
		*a = announcedCopy{layout: plan.Copy.Layout, travels: c.Format >= wire.Format10, noted: true}
	}
}

// expectElsewhere is expect as an adjudicator gets it, with a COPY's layout mixed in.
func (o *op) expectElsewhere() uint32 {
	if o.kind == opExecute && o.announced != nil && o.announced.travels {
		return o.expect ^ o.announced.layout
	}
	return o.expect
}

// Copying reports whether the session waits for CopyData, CopyDone or Fail.
func (s *Session) Copying() bool { return s.copying != nil }

func (s *Session) startCopy(p *portal) {
	s.spendName()
	format, err := copyio.ParseOptions(p.prepared.statement.Node.GetCopyStmt().Options)
	if o := s.newOp(opExecute, nil); err == nil && o.readOnly && !o.mayWriteTemporary() {
		err = exec.ErrReadOnly("COPY FROM")
	}
	if err != nil {
		s.Fail(err)
		return
	}
	announced := new(announcedCopy)
	if s.announceLater(p.prepared.statement, announced); s.skipping {
		return
	}
	switch whole := s.simple && s.open == nil; {
	case whole && s.executes == 0 && len(s.rest) > 0 && !s.hasSavepoints():
		s.describeOnly() // Nothing has been shown, so the transaction can still be one message.
	case whole && (s.block != noBlock || s.executes > 0) && !s.goesByStatement():
		s.transcript = &transcript{oneMessage: true, memory: s.engine.kept.Account()}
		fallthrough
	default:
		s.force()
	}
	if s.skipping {
		return
	}
	s.stopTimer()
	s.copying = &copyIn{portal: p, data: []byte{}, announced: announced}
	s.monitored.Meter.Begin(monitor.Progress{Phase: monitor.Receiving})
	s.out.CopyResponse(true, format.Binary, len(p.prepared.shape.columns))
}

// announceLater has a COPY's privileges checked before its client is asked for data, which takes memory and disk.
// They are checked again when the data is loaded.
func (s *Session) announceLater(st *statement, announced *announcedCopy) {
	if s.describeLater(s.newPrepared(st)); !s.skipping {
		s.program.ops[len(s.program.ops)-1].announced = announced
	}
}

// CopyData takes a piece of a COPY FROM's input.
func (s *Session) CopyData(data []byte) {
	s.monitored.Meter.Add(monitor.Counts{Bytes: len(data)})
	if len(s.copying.data) < copyInMemory {
		s.copying.data = append(s.copying.data, data...)
		s.hold(len(data))
	} else if err := s.spillCopy(data); err != nil {
		s.giveUp(err)
	}
	s.afterCopy()
}

// CopyDone ends a COPY FROM's input.
func (s *Session) CopyDone() {
	c := s.copying
	if err := c.file.finish(); err != nil {
		s.giveUp(err)
	} else {
		s.copying = nil
		s.executeLater(c.portal, 0, c)
	}
	s.afterCopy()
}

// CopyFail abandons a COPY FROM.
func (s *Session) CopyFail(err *pgerr.Error) {
	s.Fail(err)
	s.afterCopy()
}

func (s *Session) afterCopy() {
	if s.copying == nil && s.simple {
		s.continueQuery()
	}
}

func (r *runner) runCopy(plan *engine.Plan) (_ engine.Tag, err error) {
	defer fail.Catch(&err)
	format, err := copyio.ParseOptions(plan.Copy.Options)
	if err == nil {
		err = cmp.Or(format.SetColumns(plan.Columns, plan.Copy.In), format.SetClient(r.op.identity.charset, r.DayFirst()))
	}
	if err != nil {
		return engine.Tag{}, err
	}
	if plan.Copy.In {
		reader := format.NewReader(r.op.copyData, r.Zone())
		if f := r.op.copyFile; f != nil {
			reader.Continue(io.NewSectionReader(f, 0, f.size), f.size)
		}
		reader.Grown = func(size int) {
			if size > largeRow {
				r.x.Passing(size)
			}
		}
		tag, err := r.x.CopyIn(plan, r.metered(plan, reader.Next))
		if row := r.x.FailedRow(); err != nil && row > 0 && isOfData(err) {
			err = reader.InRow(err, row)
		}
		return tag, err
	}
	response := binary.AppendUvarint([]byte{byteOf(format.Binary)}, uint64(len(plan.Columns)))
	r.out = appendRecord(r.out, recordCopyOut, string(response))
	if header := format.Header(); header != "" {
		r.out = appendRecord(r.out, recordCopyData, header)
	}
	r.copy = format
	r.meter().Begin(monitor.Progress{Phase: monitor.Sending, Table: plan.Copy.Table})
	tag, err := r.x.Run(plan, r.params, r)
	if err != nil {
		return tag, err
	}
	if trailer := format.Trailer(); trailer != "" {
		r.out = appendRecord(r.out, recordCopyData, trailer)
	}
	r.out = appendRecord(r.out, recordCopyDone, "")
	return tag, nil
}

// isOfData reports whether an error is a value's, a constraint's or a trigger's own.
func isOfData(err error) bool {
	class := pgerr.From(err).Code[:2]
	return class == "22" || class == "23" || class == "P0"
}

package txn

import (
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// A call is a request with a template and arguments, and no attempt. The core sees it through like any other [R6].
// If the adjudicator does not commit it, its transaction goes on with an attempt here.

// maxCalls bounds how often one transaction is sent as a call. Only one that the end of an epoch has made void is sent again.
const maxCalls = 3

// prepareCall fills in the session's request as a call.
func (r *runner) prepareCall() outcome {
	if err := r.start(r.place.floor, false, true); err != nil {
		return failure(err)
	}
	r.called, r.summary.Start = true, r.at
	r.callsLeft--
	r.programBuffer = append(BeginArguments(poison.Reuse(r.programBuffer), r.opts.Name), r.program[r.opts.TemplateBytes:]...)
	r.request(Serializable, nil)
	r.submitting.template, r.submitting.arguments = r.template.wire, r.programBuffer
	return outcome{kind: ready}
}

// afterCall is afterFate for a call that has a verdict, unless that tells of a wait.
func (s *session) afterCall(verdict adjudicator.Verdict) outcome {
	if s.place.floor = max(s.place.floor, verdict.Floor); verdict.Ruling != adjudicator.TooOld {
		s.runner.callsLeft = 0
	}
	s.noteSentBack(verdict.Ruling)
	return outcome{kind: void}
}

func (s *session) noteSentBack(ruling adjudicator.Ruling) {
	switch s.g.Counters.CallsSentBack.Add(1); ruling {
	case adjudicator.TooOld, adjudicator.SentBack, adjudicator.SchemaChanged: // These say nothing of the template.
	default:
		s.template.NoteSentBack()
	}
}

// payForCalledName accounts for the name of a call that has committed.
func (s *session) payForCalledName(commit *commitlog.Commit) {
	const anyWait = time.Hour
	switch cost := nameCost(s.opts.Name); {
	case s.opts.Name == "" || !commit.Wrote:
	case commit.OnlyName:
		s.g.names.spend(s.opts.Role, cost, s.g.env.Now(), anyWait)
	default:
		s.g.names.earn(s.opts.Role, cost, s.g.env.Now())
	}
}

// isCall reports whether the request is a call.
func (call *submitCall) isCall() bool { return call.template != nil }

// program returns the request's. A call has none, and its memory is left alone.
func (call *submitCall) program() []byte {
	if call.isCall() {
		return nil
	}
	return call.Program
}

// appendCall writes a request that is a call.
func (call *submitCall) appendCall(e *adjudicator.CallEncoder, out *wire.Codec, carried bool) {
	e.Append(out, &adjudicator.Call{
		ID: call.ID, Ticket: call.Ticket, Timeout: call.Timeout, Sent: call.Checked, Carried: carried,
		Template: call.template, Arguments: call.arguments,
	})
}

func (g *Gateway) receiveValve(valve adjudicator.Valve) {
	if len(g.streams) == 1 {
		g.valve.Store(uint32(valve))
	}
}

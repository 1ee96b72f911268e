package node

import (
	"context"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// callRecorder is a txn.Database that also writes each transaction which a caller submits to a stream, as a call.
type callRecorder struct {
	txn.Database
	caller    *caller
	stream    *transport.Stream
	encoder   adjudicator.CallEncoder
	templates map[string]*adjudicator.Template
	count     uint64
}

type recordedSession struct {
	txn.Session
	*callRecorder
}

func (r *callRecorder) NewSession() txn.Session { return recordedSession{r.Database.NewSession(), r} }

func (s recordedSession) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	before := s.caller.submitted
	answer, err := s.Session.Run(ctx, opts, program, attempt)
	if template := program[:opts.TemplateBytes]; len(template) > 0 && s.caller.submitted > before {
		if s.templates[string(template)] == nil {
			s.templates[string(template)] = txn.NewTemplate(opts.Role, false, template)
		}
		s.count++
		s.encoder.Append(&s.stream.Out, &adjudicator.Call{
			ID: s.count, Ticket: s.count % 20_000, Timeout: 9 * time.Second, Sent: dawn,
			Template: s.templates[string(template)], Arguments: append(txn.BeginArguments(nil, opts.Name), program[len(template):]...),
		})
	}
	return answer, err
}

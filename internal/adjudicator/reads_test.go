package adjudicator

import (
	"bytes"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

var secret = []byte("4111-secret-pan")

// revealing is a routine whose calls are reads, and answer with the secret.
type revealing struct{}

func (revealing) OnlyReads() bool              { return true }
func (revealing) Keys([]byte, *keys.List)      {}
func (revealing) Program(dst, _ []byte) []byte { return append(dst, 0) }

func (revealing) Run(Source, uint64, []byte, time.Duration) *Result { return &Result{Answer: secret} }

// A gateway of release 0.3.0 sends reads too, and could not decode an answer in its stream.
func TestReadIsAnsweredOnlyFromFormat12AndNeverInTheLog(t *testing.T) {
	for _, format := range []wire.Format{wire.Format11, wire.Format12} {
		b := newBench(t)
		b.reruns.Open = func([]byte) Routine { return revealing{} }
		b.reruns.Run = func(Source, []byte, Allowance) Result { return Result{Ending: NeedsGateway} }
		b.term.epoch.Format = format
		out := format.Encoder(nil)
		new(CallEncoder).Append(&out, &Call{ID: 7, Timeout: time.Second, Template: new(Template)})
		b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Data: out.Buffer()})
		b.env.Time += entryEvery
		b.Flush()

		var reads []*commitlog.Commit
		verdicts := 0
		for _, sent := range b.env.Take() {
			switch m := sent.(type) {
			case *commitlog.Append:
				if len(m.Entry.Commits()) > 0 {
					t.Errorf("in format %d the log gets the read", format)
				}
			case *transport.Packet:
				ReadReplies(format, m.Data, func(*Verdict) { verdicts++ }, nil, nil, func(Valve) {}, func(a *Answers) { reads = a.Commits() })
			}
		}
		answered := len(reads) == 1 && reads[0].Request == 7 && bytes.Equal(reads[0].Answer, secret)
		if answered != (format == wire.Format12) || len(reads)+verdicts != 1 {
			t.Errorf("in format %d the gateway gets %d verdicts, and the answers %v", format, verdicts, reads)
		}
	}
}

package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/transport"
)

// A large commit's writes get one piece further each second, for nine seconds. By then the disks of two sites are stuck.
func TestRefusalAfterASlowPreloadComesInTime(t *testing.T) {
	t.Parallel()
	violation, trace := perform(t, func(s *stage) {
		began := s.now
		heal := s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
			piece, is := e.Message.(*transport.PreloadPiece)
			return is && piece.Offset/transport.PieceBytes > int((s.now-began)/time.Second)
		}})
		op := s.submit(s.central, request{steps: []step{{kind: ballast}, {kind: sign}}})
		s.runFor(9 * time.Second)
		s.expect(!op.over, "its writes are still on their way")
		s.east.stuckUntil, s.central.stuckUntil = s.now+15*time.Second, s.now+15*time.Second
		heal()
		s.within(time.Minute, "it is answered", func() bool { return op.over })
	}, coarse)
	var late error
	if violation != nil && violation.Check == "patience" {
		late = violation
	} else if violation != nil {
		t.Fatalf("%v\n%s", violation, trace)
	}
	knownbug.Always(t, "refusal-after-a-preload-comes-late", late)
}

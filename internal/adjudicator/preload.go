package adjudicator

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// EncodeWrites returns the request's writes as its commit will have them, unless its deltas are applied or it is run again.
func (r *Request) EncodeWrites() []byte {
	count, size := 0, 0
	for i := range r.Accesses {
		if w := r.Accesses[i].write(); w.Op != 0 {
			count, size = count+1, size+w.EncodedSize()
		}
	}
	c := wire.Encoder(make([]byte, 0, size))
	wire.Int(&c, &count)
	for i := range r.Accesses {
		if w := r.Accesses[i].write(); w.Op != 0 {
			w.Fields(&c)
		}
	}
	return c.Buffer()
}

// SubmitPreloaded is Submit for a request whose coordinator has been sent EncodeWrites ahead.
func SubmitPreloaded(s *transport.Stream, r *Request, id transport.PreloadID) {
	rest := *r
	rest.Accesses = nil
	for i := range r.Accesses {
		switch a := &r.Accesses[i]; {
		case a.Op == 0:
			rest.Accesses = append(rest.Accesses, *a)
		case a.Seen || a.Delta != nil:
			Submit(s, r) // A write does not say what its row was before.
			return
		}
	}
	write(s, preloadedRecord, &rest)
	id.Fields(&s.Out)
}

// admitPreloaded is admit for such a request. If its writes are gone, its gateway submits it again.
func (t *term) admitPreloaded(gateway *transport.Stream, r *Request, id transport.PreloadID) {
	var writes []keys.Write
	onlyReads := !slices.ContainsFunc(r.Accesses, func(a Access) bool { return a.Op != 0 })
	if m := t.preloads.Use(t.env.Now(), id.Names); m != nil && onlyReads {
		c := wire.Decoder(m.Data)
		if wire.Slice(&c, &writes); c.End() == nil {
			t.admitWith(gateway, r, writes)
			return
		}
	}
	write(gateway, verdictRecord, &Verdict{ID: r.ID, Ruling: TooOld, Floor: r.Checked + 1})
}

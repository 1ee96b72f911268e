package keys

import "tidewater/internal/base/wire"

// Fields implements wire.Value.
func (k *Key) Fields(c *wire.Codec) {
	wire.Bytes(c, k)
	c.Require(len(*k) >= HeaderLen)
}

// Fields implements wire.Value.
func (s *Span) Fields(c *wire.Codec) {
	wire.Int(c, &s.Table)
	wire.Bytes(c, &s.Start)
	wire.Bytes(c, &s.End)
	wire.Bool(c, &s.Narrow)
	wire.Int(c, &s.Bucket)
}

// Fields implements wire.Value.
func (s *Set) Fields(c *wire.Codec) {
	for i := range s {
		wire.Int(c, &s[i])
	}
}

// Fields implements wire.Value.
func (w *Write) Fields(c *wire.Codec) {
	// An update of only some columns has an op of its own, which they follow. Older logs have none of these.
	const updateOfColumns = Delete + 1
	op := w.Op
	if op == Update && w.Changed != Whole {
		op = updateOfColumns
	}
	if wire.Int(c, &op); c.Decoding() {
		w.Op, w.Changed = op, Whole
	}
	if op == updateOfColumns {
		if wire.Int(c, &w.Changed); c.Decoding() {
			w.Op = Update
		}
	}
	w.Key.Fields(c)
	wire.Bytes(c, &w.Value)
	c.Require(Insert <= w.Op && w.Op <= Delete && (w.Op == Delete) == (w.Value == nil))
}

package commitlog

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// cursor reads an entry's commits one write at a time, for those who only pass some of the writes on. To decode
// and encode a commit of 100,000 would keep the log's core from all other commits for tens of milliseconds.
type cursor struct {
	// Commit has no Writes.
	Commit
	in wire.Codec
	// left counts the commit's writes that have yet to be read.
	left uint64
}

// nextCommit skips what is left of this one, and reports whether there is another.
func (c *cursor) nextCommit() bool {
	for c.more() {
		c.nextWrite()
	}
	if !c.in.More() {
		return false
	}
	c.Commit = Commit{}
	c.head(&c.in)
	wire.Int(&c.in, &c.left)
	return c.intact()
}

func (c *cursor) intact() bool { return c.in.Err() == nil }

// more reports whether the commit has another write.
func (c *cursor) more() bool { return c.left > 0 && c.intact() }

// nextWrite returns a write and all its bytes, which are nil if they are malformed.
func (c *cursor) nextWrite() (w keys.Write, encoded []byte) {
	rest := c.in.Buffer()
	c.left--
	if w.Fields(&c.in); !c.intact() {
		return w, nil
	}
	return w, rest[:len(rest)-len(c.in.Buffer())]
}

// selection gathers some of a commit's writes, as they are encoded.
type selection struct {
	count  uint64
	writes []byte
}

// reset empties it, and makes room at once if the cursor's commit is a large one.
func (s *selection) reset(c *cursor) {
	if cap(s.writes) > keptBuffer {
		s.writes = nil
	}
	if s.count, s.writes = 0, s.writes[:0]; len(c.in.Buffer()) > feedStep {
		s.writes = slices.Grow(s.writes, len(c.in.Buffer()))
	}
}

func (s *selection) add(encoded []byte) { s.count, s.writes = s.count+1, append(s.writes, encoded...) }

// appendTo appends a commit that has these writes in place of its own.
func (s *selection) appendTo(commits []byte, commit *Commit) []byte {
	out := wire.Encoder(commits)
	commit.head(&out)
	wire.Int(&out, &s.count)
	return append(out.Buffer(), s.writes...)
}

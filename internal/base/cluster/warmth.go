package cluster

import "tidewater/internal/base/wire"

// Warmth describes a process's table of rows, so that roles can go where the rows are. The zero value is for a process without one.
type Warmth struct {
	// Pages is the size of the table, in pages of the scans that would fill it again.
	Pages int
	State TableState
}

// TableState says how ready a table of rows is for its process to adjudicate.
type TableState uint8

const (
	// TableBehind lacks a stretch of the log, and would be dropped in a hand-off. It catches up only while its process votes, or is among the Keepers.
	TableBehind TableState = iota
	// TableFilling follows the log, and may lack rows that are in use.
	TableFilling
	// TableWarm follows the log, has had samples of the keys in use, and has ended the scans that those ask for.
	TableWarm
)

// Fields implements wire.Value.
func (w *Warmth) Fields(c *wire.Codec) {
	wire.Int(c, &w.Pages)
	wire.Int(c, &w.State)
}

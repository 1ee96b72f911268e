package changefeed

import (
	"math"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

// rowMap has a write for some of a commit's rows. Like the transaction that made them, it keeps all but the latest in a scratch file.
type rowMap struct{ log *spill.Log }

type taggedWrite struct {
	keys.Write
	tag uint32
}

// put takes any tag but the greatest.
func (m *rowMap) put(run *exec.Run, w keys.Write, tag uint32) {
	switch resources := run.Tx.Resources(); {
	case m.log != nil:
	case resources == nil:
		m.log = spill.New(nil, math.MaxInt)
	default:
		m.log = spill.New(resources.OpenScratch, resources.WorkMemory()/stashShare+1)
	}
	fail.If(txn.ScratchError(m.log.Add(w, tag)))
}

func (m *rowMap) get(key keys.Key) (taggedWrite, bool) {
	if m.log == nil {
		return taggedWrite{}, false
	}
	r, found, err := m.log.Get(key, math.MaxUint32)
	fail.If(txn.ScratchError(err))
	return taggedWrite{r.Write, r.Command}, found
}

func (m *rowMap) close() {
	if m.log != nil {
		m.log.Close()
	}
}

package session

import (
	"errors"
	"sync/atomic"

	"tidewater/internal/txn"
)

// attempter implements txn.Attempter. It is a routine at a gateway. Its reads of the schema will be checked like any others,
// so it never repeats what the last attempt has found there.
type attempter struct {
	*routine
	// preparing says that another goroutine is parsing or compiling for it.
	preparing atomic.Bool
}

func (e *Engine) openAttempter(template []byte) txn.Attempter {
	return &attempter{routine: e.openRoutine(template)}
}

// Attempt implements txn.Attempter.
func (a *attempter) Attempt(tx txn.Tx, arguments, buf []byte) (answer []byte, commit bool) {
	if a.preparing.Load() {
		return buf, false
	}
	err := a.load(arguments)
	if err == nil {
		r, p := a.runner, &a.decoder.program
		answer, commit, err = r.attempt(tx, p, buf)
		if r.x.Finish(); r.seeded && !p.hasSeed {
			return answer, false // See errEncodeAgain.
		}
	}
	if unprepared, ok := errors.AsType[*txn.Unprepared](err); ok {
		a.preparing.Store(true)
		a.engine.env.Go(func() {
			defer a.preparing.Store(false)
			unprepared.Prepare()
		})
	}
	return answer, commit && err == nil && isPlainAnswer(answer)
}

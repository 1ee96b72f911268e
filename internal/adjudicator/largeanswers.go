package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/quota"
)

// An answer that is made here goes through the log to every voter, ahead of all later commits. One that is made at its gateway
// goes nowhere. So a large one is left to the gateway, by its true size. This only schedules. See journal/answers.md.

// smallAnswer is what any answer may have beyond the bytes that its transaction writes.
const smallAnswer = 1 << 10

// A call's gateway cannot know what it will write, and so cannot pace that. A row of over narrowRow bytes is likely to be a surprise.
const narrowRow = 4 << 10

// unpaced is shared by the wide rows of calls, and the large answers of requests that have conflicted, whose retries would have to take turns.
var unpaced = quota.Rate{Burst: 1 << 20, PerSecond: 4 << 20}

// IsLargeAnswer reports whether a call that has such an answer, and writes so many bytes, is sent back.
func IsLargeAnswer(answer []byte, writtenBytes int) bool {
	return len(answer) > smallAnswer+writtenBytes
}

func isLarge(answer []byte, writes []keys.Write) bool {
	written := 0
	for i := 0; i < len(writes) && IsLargeAnswer(answer, written); i++ {
		written += len(writes[i].Value)
	}
	return IsLargeAnswer(answer, written)
}

func wideRowBytes(writes []keys.Write) (size int) {
	for i := range writes {
		if n := len(writes[i].Value); n > narrowRow {
			size += n
		}
	}
	return size
}

// isSmall reports whether a result has nothing that may have to be paid for, which only the core can do.
func (r *Result) isSmall() bool { return !isLarge(r.Answer, r.Writes) && wideRowBytes(r.Writes) == 0 }

// affords reports whether a rerun's commit may go into the log, and if so pays for it.
func (t *term) affords(x *txn, result *Result) bool {
	large := isLarge(result.Answer, result.Writes)
	if !x.wasCall {
		return !large || t.unpaced.TryTake(unpaced, len(result.Answer), t.env.Now())
	}
	return !large && t.unpaced.TryTake(unpaced, wideRowBytes(result.Writes), t.env.Now())
}

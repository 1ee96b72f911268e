package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/quota"
)

// An answer that is made here goes through the log to every voter, ahead of all later commits. One that is made at its gateway
// goes nowhere. So a large one is left to the gateway, by its true size. This only schedules. See journal/answers.md.

// smallAnswer is what any answer may have beyond the bytes that its transaction writes.
const smallAnswer = 1 << 10

// rerunAnswers allows some large ones to requests that have conflicted, whose retries would have to take turns. A call loses only a round trip.
var rerunAnswers = quota.Rate{Burst: 1 << 20, PerSecond: 4 << 20}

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

// affords reports whether a rerun's answer may go into the log, and if so pays for it.
func (t *term) affords(x *txn, answer []byte, writes []keys.Write) bool {
	return !isLarge(answer, writes) || !x.wasCall && t.largeAnswers.TryTake(rerunAnswers, len(answer), t.env.Now())
}

package adjudicator

import "tidewater/internal/base/keys"

// An answer that is made here goes through the log to every voter, ahead of all later commits. One that is made at its gateway
// goes nowhere. So a call's large one is left to the gateway, by its true size. This only schedules. See journal/answers.md.

// smallAnswer is what any answer may have beyond the bytes that its transaction writes.
const smallAnswer = 1 << 10

// IsLargeAnswer reports whether a call that has such an answer, and writes so many bytes, is sent back.
func IsLargeAnswer(answer []byte, writtenBytes int) bool {
	return len(answer) > smallAnswer+writtenBytes
}

func writtenBytes(writes []keys.Write) (size int) {
	for i := range writes {
		size += len(writes[i].Key) + len(writes[i].Value)
	}
	return size
}

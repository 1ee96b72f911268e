package types

import (
	"encoding/hex"
	"regexp"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// A row has no page here, so its tid is its key. The key's bucket comes last, so that tids sort as a table's keys do,
// and those of a table without a primary key by their age.

// NewTID returns the tid of the row that has a key.
func NewTID(key keys.Key) Value { return NewBytes(string(key[1:]) + string(key[:1])) }

// AppendRowKey appends the key for which a tid stands. It returns nil if that is none of a table's.
func (v Value) AppendRowKey(dst []byte, table keys.Table) keys.Key {
	tid := v.Text()
	if len(tid) <= keys.HeaderLen {
		return nil
	}
	key := append(append(dst, tid[len(tid)-1]), tid[:len(tid)-1]...)
	if keys.Key(key[len(dst):]).Table() != table {
		return nil
	}
	return key
}

const tidPrefix = "(key,"

func appendTID(dst []byte, v Value) []byte {
	return append(hex.AppendEncode(append(dst, tidPrefix...), []byte(v.Text())), ')')
}

var pageAndPlace = regexp.MustCompile(`^\(\s*\d+,\s*\d+\)`)

func parseTID(s string) (Value, error) {
	if pageAndPlace.MatchString(s) {
		return Null, pgerr.New(pgerr.NotSupported, "a tid of a page and a place is not supported: a row's ctid is made of its key")
	}
	digits, opened := strings.CutPrefix(s, tidPrefix)
	digits, closed := strings.CutSuffix(digits, ")")
	b, err := hex.DecodeString(digits)
	if !opened || !closed || err != nil {
		return Null, badText(TID, s)
	}
	return NewBytes(string(b)), nil
}

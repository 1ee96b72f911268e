package commitlog

import (
	"errors"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func TestOrderOfAnEntryIsChecked(t *testing.T) {
	const lastClosed = 10
	key := keys.Append(nil, keys.FirstUserTable, []byte("some key"))
	check := func(write keys.Write, closed clock.Timestamp, stamps ...clock.Timestamp) (err error) {
		o := Order{Last: lastClosed}
		for _, at := range stamps {
			err = errors.Join(err, o.Add(&Commit{Timestamp: at, Writes: []keys.Write{write}}))
		}
		return errors.Join(err, o.Close(closed))
	}
	write := keys.Write{Op: keys.Insert, Key: key, Value: make([]byte, 30)}
	for name, c := range map[string]struct {
		err   error
		right bool
	}{
		"in order":                   {check(write, 20, 11, 12, 20), true},
		"empty":                      {check(write, lastClosed), true},
		"closed below the last":      {check(write, 9), false},
		"a closed timestamp":         {check(write, 20, lastClosed), false},
		"a repeated timestamp":       {check(write, 20, 11, 12, 12), false},
		"a falling timestamp":        {check(write, 20, 12, 11), false},
		"above its own close":        {check(write, 20, 11, 21), false},
		"a key that is cut short":    {check(keys.Write{Op: keys.Delete, Key: key[:keys.HeaderLen-1]}, 20, 11), false},
		"an insertion with no value": {check(keys.Write{Op: keys.Insert, Key: key}, 20, 11), false},
		"a write with no op":         {check(keys.Write{Key: key, Value: write.Value}, 20, 11), false},
		"a deletion with a value":    {check(keys.Write{Op: keys.Delete, Key: key, Value: write.Value}, 20, 11), false},
		"an op beyond the last":      {check(keys.Write{Op: keys.Delete + 1, Key: key, Value: write.Value}, 20, 11), false},
	} {
		if (c.err == nil) != c.right {
			t.Errorf("%s: %v", name, c.err)
		}
	}
	if o := (Order{Last: lastClosed}); o.Close(20) != nil || o.Add(&Commit{Timestamp: 20}) == nil {
		t.Error("a commit may have the timestamp at which the last entry was closed")
	}
}

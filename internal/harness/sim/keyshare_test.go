package sim

import (
	"fmt"
	"strconv"
	"testing"

	"tidewater/internal/base/pgerr"
)

// keySharingReads has each way in which a row comes to be read and locked FOR KEY SHARE.
var keySharingReads = []string{
	"SELECT n FROM seats WHERE id = %d FOR KEY SHARE",
	"SELECT n FROM seats WHERE id IN (%d, 7) FOR KEY SHARE",
	"SELECT n FROM seats WHERE id + 0 = %d FOR KEY SHARE",
	"SELECT n FROM seats WHERE id = %d FOR KEY SHARE NOWAIT",
	"SELECT n FROM seats WHERE n = 0 AND id + 0 = %d FOR KEY SHARE SKIP LOCKED",
	"SELECT n FROM seats WHERE id IN (%d, 7) ORDER BY -id FOR KEY SHARE SKIP LOCKED",
}

// tries sends what the model is not to see, and returns the code of its error, or "".
func (t *terminal) tries(text string, args ...any) pgerr.Code {
	if err := t.aside(fmt.Sprintf(text, args...)).err; err != nil {
		return err.Code
	}
	return ""
}

// does is run for what the model is not to see.
func (t *terminal) does(text string, args ...any) string {
	code := t.tries(text, args...)
	t.expect(code == "", "%s succeeds, and does not get %v", fmt.Sprintf(text, args...), t.last.err)
	return t.last.value()
}

func TestReadForKeyShareIsFresh(t *testing.T) {
	withSeats(t, func(s *stage, _, central, west *terminal) {
		for n := 1; n < 5; n++ {
			central.run("UPDATE seats SET n = %d WHERE id = 1", n)
			got := west.run(lockSeat, 1, "KEY SHARE")
			s.expect(got == strconv.Itoa(n), "the read gives %d, and not %s", n, got)
		}
	})
}

func TestColumnsReadForKeyShareAreChecked(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		for _, read := range keySharingReads {
			for _, next := range []string{"UPDATE seats SET n = 1 WHERE id = 2; COMMIT", fmt.Sprintf(lockSeat, 1, "UPDATE")} {
				west.run("UPDATE seats SET n = 0")
				east.does("BEGIN; "+read, 1)
				west.run("UPDATE seats SET n = 50 WHERE id = 1")
				s.expect(east.tries("%s", next) == pgerr.SerializationFailure, "%s conflicts after %s", next, read)
				east.does("ROLLBACK")
			}
		}
	})
}

func TestKeyShareChecksNoColumnThatWasNotRead(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		for _, where := range []string{"id = 1", "id < 2", "id + 0 = 1"} {
			east.run("BEGIN; SELECT id FROM seats WHERE %s FOR KEY SHARE", where)
			west.run("UPDATE seats SET n = n + 1 WHERE id = 1")
			east.run("UPDATE seats SET n = n + 1 WHERE id = 2; COMMIT")
		}
	})
}

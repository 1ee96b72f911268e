package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn"
)

// Each pass reads all of a report's rows. By then another has taken the card that it found, so the next pass finds another.
func TestSlowAndLargeStatementGetsARowThatOthersKeepTaking(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		const rivals = 8
		over, head := false, uint8(0)
		var found []byte
		s.west.process.spawn(func(c *client) {
			c.busy = new(operation)
			tx, err := c.session.Begin(t.Context(), txn.Options{})
			if passes := 0; err == nil {
				err = tx.Locking(func() error {
					is, err := tx.Get(rowKey(cardTable, head), txn.Plain)
					if passes++; passes == 1 || string(is) != string(found) {
						head++
					}
					if err == nil {
						found, err = tx.Get(rowKey(cardTable, head), txn.ForUpdate)
					}
					c.sleep(1200 * ms)
					return cmp.Or(err, report(tx))
				})
				tx.Rollback()
			}
			over, evidence = true, err
		})
		for card := uint8(1); card <= rivals; card++ {
			s.within(time.Minute, "it finds another card, or ends", func() bool { return over || head == card })
			s.commit(s.east, credit(card))
		}
		s.within(time.Minute, "the statement ends", func() bool { return over })
		if head > rivals {
			evidence = fmt.Errorf("it got no card until all %d rivals had had theirs", rivals)
		}
	}, coarse)
	knownbug.Always(t, "slow-and-large-lock-keeps-missing", evidence)
}

func TestLockedRowIsUpdatedByAnIndexUnderReplay(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		west.run("CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO seats VALUES (1, 1, 0), (2, 2, 0)")
		east.does("SET tidewater.replay = on")
		east.does("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 2")
		west.run("UPDATE seats SET n = 5")
		east.does("SELECT id FROM seats WHERE id = 1 FOR UPDATE")
		if got := east.tries("UPDATE seats SET n = n + 1 WHERE code = 1"); got != "" {
			evidence = fmt.Errorf("the holder's update got %s", got)
		}
		east.does("ROLLBACK")
	}, withSQL)
	knownbug.Always(t, "replay-refuses-an-index-of-a-locked-row", evidence)
}

func TestWriterDoesNotMeetAChangeOfItsTablesNamesake(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		west.run("CREATE SCHEMA other; CREATE TABLE other.seats (id int PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY)")
		east.run("BEGIN; INSERT INTO public.seats VALUES (1)")
		west.run("TRUNCATE other.seats")
		east.run("COMMIT")
	}, withSQL)
}

package e2e

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// West is cut off, and its clocks then run at half their rate.
func TestStaleReadIsBoundedThoughTheClockRunsSlow(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	east, west := connect(t, l, "east"), connect(t, l, "west")
	east.must("CREATE TABLE fares (id int PRIMARY KEY)")
	west.must("SELECT FROM fares")
	west.must("SET tidewater.max_staleness = '6s'")
	check(t, errors.Join(l.Cut("west", lab.Others), l.DriftClock("west", -500_000)))
	eventually(t, "east commits without west", func() bool {
		_, err := east.query("INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING")
		return err == nil
	})
	time.Sleep(6100 * time.Millisecond)
	var evidence error
	if west.answer("SELECT count(*) FROM fares") == "0" {
		evidence = errors.New("a read that allows 6 s lacks a commit that is older")
	}
	knownbug.Sometimes(t, "slow-clock-stretches-staleness", evidence)
}

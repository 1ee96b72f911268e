package backup

import (
	"fmt"
	"strconv"
	"time"

	"tidewater/internal/base/clock"
)

// Moment is a point in the order of commits, as an operator gave it.
type Moment struct {
	timestamp clock.Timestamp
	// isTime says that it was given as a time of day, from which wrong clocks may have led the timestamps away.
	isTime bool
}

// ParseMoment reads a commit timestamp, or a time as RFC 3339 or PostgreSQL writes it. A time needs its zone, since a guess could be hours off.
func ParseMoment(text string) (Moment, error) {
	if ts, err := strconv.ParseInt(text, 10, 64); err == nil && ts > 0 {
		return Moment{timestamp: clock.Timestamp(ts)}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime + "Z07", time.DateTime + "Z07:00"} {
		if t, err := time.Parse(layout, text); err == nil && time.Unix(0, t.UnixNano()).Equal(t) && t.UnixNano() > 0 {
			return Moment{clock.Timestamp(t.UnixNano()), true}, nil
		}
	}
	return Moment{}, fmt.Errorf("%q is neither a commit timestamp nor a time with its zone, such as 2027-01-05T14:30:00Z", text)
}

// moment shows a timestamp in both of the forms that ParseMoment reads.
func moment(ts clock.Timestamp) string {
	return fmt.Sprintf("%s (%d)", time.Unix(0, int64(ts)).UTC().Format("2006-01-02T15:04:05.000Z"), int64(ts))
}

package backup

import (
	"context"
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

// maxLead is how far timestamps may be astray for a time of day to be taken as one.
const maxLead = time.Second

// astray returns the chunk's lead in whole seconds, or 0 if it is too small to count.
func (k *chunk) astray() time.Duration {
	if k.lead.Abs() <= maxLead {
		return 0
	}
	return k.lead.Truncate(time.Second)
}

// checkTime fails unless a time of day can be taken as a timestamp.
//
// Timestamps go astray when the cluster starts with wrong clocks. If the archiver's was wrong too, that shows only once one is set right. So a lead
// in any later file counts, unless there is a start in between at which it can have come about.
func (a *archive) checkTime(ctx context.Context, history History, at clock.Timestamp) error {
	// leap is the most that timestamps may have leapt at one start since then.
	var leap time.Duration
	check := func(stretch interval, mayStart bool, lead time.Duration) error {
		if mayStart && stretch.after >= at {
			leap = max(leap, stretch.through.Sub(stretch.after))
		}
		switch {
		case stretch.through < at-1:
		case lead > leap:
			return fmt.Errorf("wrong clocks had put the cluster's timestamps %v ahead of the time of day", lead)
		case lead < 0 && leap == 0:
			return fmt.Errorf("wrong clocks had put the cluster's timestamps %v behind the time of day", -lead)
		}
		return nil
	}
	for _, s := range a.segments {
		var err error
		switch reached := s.after; {
		case s.history != history || s.through < at-1:
		case s.tied():
			err = check(s.interval, s.follows != s.epoch, s.lead)
		default:
			err = a.read(ctx, s, func(k *chunk) error {
				stretch := interval{reached, k.through}
				reached = k.through
				return check(stretch, true, k.astray())
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

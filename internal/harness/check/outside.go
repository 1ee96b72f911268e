package check

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// outsideFault reads KIND,TARGET,TIME,DURATION: a fault that someone else makes, as on real machines,
// at some moment of that span, and has undone by its end. The check is told only so that it excuses
// the target's clients meanwhile, and holds the others to the pause.
func (r *run) outsideFault(ctx context.Context, text string) (begin time.Time, kind faultKind, err error) {
	fields := strings.Split(text, ",")
	if len(fields) != 4 || !slices.Contains([]string{"lost", "clock", "slow"}, fields[0]) {
		return begin, kind, fmt.Errorf("the outside fault %q is not lost, clock or slow, a target, a time and a duration, as in lost,east,1800000000,40s", text)
	}
	what, target := fields[0], fields[1]
	victims := r.lab.within(target)
	seconds, timeErr := strconv.ParseInt(fields[2], 10, 64)
	lasts, durationErr := time.ParseDuration(fields[3])
	if len(victims) == 0 || timeErr != nil || durationErr != nil {
		return begin, kind, fmt.Errorf("the outside fault %q needs a node, a site or all, a time in Unix seconds, and a duration", text)
	}
	begin = time.Unix(seconds, 0)
	return begin, faultKind{name: "outside-" + what, script: func(e *episode) {
		e.fault.Commands = []string{text}
		e.excuse(target)
		e.fault.BadClocks, e.fault.AllClocksBad = what == "clock", what == "clock" && target == "all"
		if what == "lost" {
			// A machine without power is as silent as one that is frozen.
			e.fault.Frozen = r.lab.names(target)
			e.fault.PauseLimit = sitePauseLimit
			if len(victims) == 1 {
				e.fault.PauseLimit = nodePauseLimit
			}
		}
		sleep(ctx, time.Until(begin.Add(lasts)))
		for _, n := range victims {
			n.incarnation.Add(1)
		}
	}}, nil
}

// watchOutside sits through the outside faults, which must be in order and apart.
func (r *run) watchOutside(ctx context.Context, n *nemesis) error {
	for _, text := range r.options.Outside {
		begin, kind, err := r.outsideFault(ctx, text)
		if err != nil {
			return err
		}
		sleep(ctx, time.Until(begin))
		if _, err := n.inject(ctx, kind); err != nil {
			return err
		}
	}
	return nil
}

package seal

import (
	"fmt"

	"tidewater/internal/base/cluster"
)

// Reason is why an epoch cannot be cut yet. If there are several, the one that is listed first is told.
type Reason uint8

const (
	// None is no reason.
	None Reason = iota
	// UnknownDisks says that voters with empty or old disks are a quorum, together with those that have not reported.
	UnknownDisks
	// LaterEpoch is the proof that the epoch has ended before. Another successor would lack the commits of the first [R7].
	// If only one site's disks are old, the council still has that decision, and needs no seal to make it again.
	LaterEpoch
	// StoreAhead is the proof of a store's frontier. To go on below it would give that node's part of some commits without the rest.
	StoreAhead
	// BeforeStart is the proof of the epoch's start: the epoch before was in two sites up to there.
	BeforeStart
	// DamagedLog says that a disk may have had entries beyond the end, and that the others are not enough to deny them.
	DamagedLog
	// BeforeCheckpoint is the proof of the revision's checkpoint, which some frontier had passed.
	BeforeCheckpoint
	// KnownDurable is the proof of a segment's header, or of a store that was set aside.
	KnownDurable
	// StuckWitness says that a node whose report is needed has stopped making progress.
	StuckWitness
	// TooFewReports is the ordinary wait for answers.
	TooFewReports
)

// mayBeGivenUp reports whether an operator who abandons nodes overrides a proof. The others stand for what a node that stays has, or needs.
func (r Reason) mayBeGivenUp() bool { return r == BeforeCheckpoint || r == KnownDurable }

// Obstacle is a reason, and the node that gives it, if one does.
type Obstacle struct {
	Reason  Reason
	Witness cluster.NodeID
}

func graver(a, b Obstacle) Obstacle {
	if a.Reason == None || b.Reason != None && b.Reason < a.Reason {
		return b
	}
	return a
}

// Explain tells an operator what the cluster waits for, and what to do. It returns "" if time alone may help.
func (o Obstacle) Explain(epoch cluster.EpochNumber) string {
	const (
		waits     = "The cluster waits, since "
		bringBack = "Bring back any node that is out of reach. If there is none and this lasts, disks are old, empty or damaged in two sites. "
		orAbandon = "Put their own disks back. If those are lost, stop those of one site, and see `tidewater member abandon --help`."
		orRestore = "Put their own disks back, or restore a backup."
	)
	switch o.Reason {
	case UnknownDisks:
		return waits + "voters in two sites have empty or old disks, and may have committed without the rest. " + orAbandon
	case LaterEpoch:
		return fmt.Sprintf(waits+"%s has the log or the watermark of an epoch that no file `control` within reach tells of. "+
			"If that lasts, those files are old in two sites. "+orRestore, o.Witness)
	case StoreAhead:
		return fmt.Sprintf(waits+"the store of %s has got further than every copy of a log within reach. "+
			"If that lasts, logs are old or damaged in two sites. "+orRestore, o.Witness)
	case BeforeStart:
		return fmt.Sprintf(waits+"no disk within reach has the last commits before epoch %d. Bring back any node that is out of reach. "+
			"If there is none and this lasts, disks are old or empty in two sites. "+orRestore, epoch)
	case DamagedLog:
		return fmt.Sprintf(waits+"the log of %s is damaged or cut short, and may have had commits that no other disk within reach has. "+
			"If that lasts, bring back any node that is out of reach, put back the own disks of any that were emptied or replaced, "+
			`or see "A bad disk" in docs/operate/recovery.md.`, o.Witness)
	case BeforeCheckpoint:
		return fmt.Sprintf(waits+"no disk within reach has the logs of epoch %d as far as they are known to have gone. "+bringBack+orAbandon, epoch)
	case KnownDurable:
		return fmt.Sprintf(waits+"%s knows that a log was durable further than any disk within reach has it. "+bringBack+orAbandon, o.Witness)
	case StuckWitness:
		return fmt.Sprintf(waits+"a disk is empty or old, and %s, which may have its commits, is stuck. Restart %[1]s.", o.Witness)
	}
	return ""
}

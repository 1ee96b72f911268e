package backup

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A cluster may go on without commits that have been archived, and give their timestamps out again: after members are
// abandoned, or after its data folders are put back from copies. Files of two such histories are never put together.

// History names a cluster and its generation.
type History uint64

// historyOf returns an epoch's. It changes when members are abandoned.
func historyOf(e *cluster.Epoch) History { return History(e.Cluster + e.Generation) }

const (
	otherHistory = "another cluster, or members were abandoned in between"
	forked       = "another history, as after the cluster's data folders were put back from copies"
)

// epochID tells an epoch from those of all other histories, since its founder drew a random number when it started.
// An epoch has one past, so together with a timestamp in it, it names one state of the database.
//
// It is 0 in the files of releases that did not record it.
type epochID uint64

func idOf(p cluster.Past) epochID { return epochID(p.Founder) + epochID(p.Number) }

// epochAt returns the epoch that a commit at a timestamp would be of, or 0 if that has been forgotten.
// The node's frontier must have reached the timestamp before e was read.
func epochAt(e *cluster.Epoch, ts clock.Timestamp) epochID {
	if past, known := e.After(ts - 1); known {
		return idOf(past)
	}
	return 0
}

func (id epochID) contradicts(other epochID) bool { return id != other && id != 0 && other != 0 }

// tie places a file of an archive in its history.
type tie struct {
	// follows is the epoch at the timestamp after which the file begins. All of the file is of epoch.
	follows, epoch epochID
}

// forksFrom reports whether s is of another history than an earlier segment, which it overlaps or meets.
func (s segment) forksFrom(earlier segment) bool {
	if s.after == earlier.through {
		return s.follows.contradicts(earlier.epoch)
	}
	return s.epoch.contradicts(earlier.epoch)
}

package history

// Promise names one thing that the contract promises. internal/harness/check/README.md describes each.
type Promise string

// The promises. Door is that an overloaded cluster refuses at once, and Drag that a few wrong clocks do
// not take the timestamps along.
const (
	Saved             Promise = "saved"
	Fresh             Promise = "fresh"
	Clean             Promise = "clean"
	NoLostUpdate      Promise = "no lost update"
	OneOrder          Promise = "one order"
	CutOff            Promise = "cut off"
	Fencing           Promise = "fencing"
	Serializability   Promise = "strict serializability"
	SnapshotIsolation Promise = "snapshot isolation"
	Atomic            Promise = "all or nothing"
	NothingCommitted  Promise = "errors commit nothing"
	Unique            Promise = "unique index"
	ForeignKeys       Promise = "foreign keys"
	Sequences         Promise = "sequences never repeat"
	SequenceOrder     Promise = "sequences and time are ordered"
	AdvisoryLocks     Promise = "advisory locks"
	Notifications     Promise = "notifications"
	SchemaChanges     Promise = "schema changes"
	Names             Promise = "named transactions"
	Staleness         Promise = "bounded staleness"
	Conflicts         Promise = "who gets 40001"
	PlaceInLine       Promise = "place in line"
	Turns             Promise = "FOR UPDATE takes its turn"
	Locked            Promise = "NOWAIT and SKIP LOCKED"
	Errors            Promise = "only the contract's errors"
	Door              Promise = "refused at the door"
	Drag              Promise = "timestamps keep time"
	AnswerTime        Promise = "answers within 10 s"
	Pause             Promise = "short pauses"
	Audit             Promise = "the load passes its audit"
	Recovery          Promise = "recovery"
	Progress          Promise = "progress"
	NoHarm            Promise = "one client cannot harm the rest"
	Limits            Promise = "stated limits hold"
)

// Promises lists every promise, in the order of a report.
var Promises = []Promise{
	Saved, Fresh, Clean, NoLostUpdate, OneOrder, CutOff, Fencing, Serializability, SnapshotIsolation,
	Atomic, NothingCommitted, Unique, ForeignKeys, Sequences, SequenceOrder, AdvisoryLocks, Notifications, SchemaChanges,
	Names, Staleness, Conflicts, PlaceInLine, Turns, Locked, Errors,
	Door, Drag, AnswerTime, Pause, Audit, Recovery, Progress, NoHarm, Limits,
}

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise
	Detail  string
}

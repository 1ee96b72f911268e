package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

const (
	// tailPause is how long a node lets commits gather, once it has sent an archiver all that there are.
	tailPause = 50 * time.Millisecond
	// tailStall is the archiver's silenceLimit, and how long a node's frontier may stand before it is left for another.
	// It is short, since under load a disk without room may keep only a minute of logs.
	tailStall = 2 * time.Second
	// segmentBytes, as txn.Commit counts them, ends a file early. It is compressed to about a tenth.
	segmentBytes = 512 << 20
	// headStart is how far back a new archive begins, for the sake of a backup that was started together with it.
	headStart = 10 * time.Second
)

const (
	startAnew       = "; start an archive in a new place, and then take a backup"
	errOtherHistory = refusal("the archive is of " + otherHistory + startAnew)
	errPiecesGone   = refusal("the cluster no longer has all of a large commit, so the archive would have a gap" + startAnew)
	errForked       = refusal("the archive ends in " + forked + startAnew)
)

// tailRequest asks for the next file of an archive.
type tailRequest struct {
	// history and after are 0 for the first file, whose start the node chooses.
	history History
	after   clock.Timestamp
	// length is for how long the node follows the logs.
	length time.Duration
	// follows is the epoch of the archive's last file, if that names one.
	follows epochID
	// asked is the archiver's own time of day, as a timestamp, or 0.
	asked clock.Timestamp
}

const tailQuery = "history=%d&after=%d&length=%d"

func (t tailRequest) page() string {
	return "/archive?" + fmt.Sprintf(tailQuery, t.history, t.after, t.length) + fmt.Sprintf("&follows=%d&asked=%d", t.follows, t.asked) + archiveFile.query()
}

// tail is a file of an archive in progress.
type tail struct {
	Server
	tailRequest
	// commits have been read and not yet written. They are all that there are up to through.
	commits []txn.Commit
	through clock.Timestamp
	// epoch is the file's, which ends at its cut. It is known once through has passed after.
	epoch cluster.Past
	// admitted is the version of the schema in which the user was last checked.
	admitted string
	// witnessed is leadOverArchiver, as of the request.
	witnessed time.Duration
}

// Archive answers with the next file of an archive. It reads the commit logs as the change feed does, so an
// archiver that is slow or away delays no commit.
func (s Server) Archive(w http.ResponseWriter, r *http.Request) {
	t := &tail{Server: s}
	if _, err := fmt.Sscanf(r.URL.RawQuery, tailQuery, &t.history, &t.after, &t.length); err != nil {
		http.Error(w, "this is no request of `tidewater archive`", http.StatusBadRequest)
		return
	}
	_, _ = fmt.Sscan(r.FormValue("follows"), &t.follows) // An archiver of the release before names none.
	_, _ = fmt.Sscan(r.FormValue("asked"), (*int64)(&t.asked))
	t.witnessed = t.leadOverArchiver()
	err := t.begin(r.Context())
	if err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld {
		err = refusal(fmt.Sprintf("the cluster no longer has the commits after %s, so the archive would have a gap"+startAnew, moment(t.after)))
	}
	if why := s.Unready(); err != nil && why != "" {
		err = errors.New(why) // What such a node knows of the cluster may be old, so its refusal must not stop the archiver.
	}
	if err != nil {
		answer(w, err)
		return
	}
	kind := archiveFile.askedBy(r, s.Epoch().ActiveFormat())
	out, err := answerWithFile(w, kind)
	if err != nil || out.write(headerFrame, &segmentHeader{kind.newest, t.history, t.after, tie{t.follows, idOf(t.epoch)}}) != nil {
		return
	}
	if err = t.follow(r.Context(), out); err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld && s.Unready() == "" {
		err = errPiecesGone
	}
	_ = out.finish(err) // If that fails, the archiver sees a file without an end.
}

// ArchiveEnd answers with a timestamp that no commit which has been acknowledged is above.
func (s Server) ArchiveEnd(w http.ResponseWriter, r *http.Request) {
	answer(w, s.readFresh(r.Context(), func(tx txn.Tx) error {
		_, err := fmt.Fprint(w, int64(tx.Snapshot()))
		return err
	}))
}

func (s Server) readFresh(ctx context.Context, read func(txn.Tx) error) error {
	session := s.Database.NewSession()
	defer session.Close()
	tx, err := session.Begin(ctx, txn.Options{ReadOnly: true, Upkeep: true})
	if err != nil {
		return err
	}
	return read(tx)
}

// begin reads the first commits. Only an archive's first file needs other sites, so a cluster that cannot commit can still be archived.
func (t *tail) begin(ctx context.Context) (err error) {
	starts := []clock.Timestamp{t.after}
	if t.history == 0 {
		if starts, err = t.firstStarts(ctx); err != nil {
			return err
		}
		t.history = historyOf(t.Epoch())
	}
	for _, t.after = range starts {
		if err = t.read(ctx, t.after); !isOutOfReach(err) {
			break
		}
	}
	for began := time.Now(); err == nil && t.through <= t.after; err = t.read(ctx, t.after) {
		if time.Since(began) >= tailStall || ctx.Err() != nil {
			return errors.New("its frontier has not passed the archive's end")
		}
		time.Sleep(tailPause)
	}
	return err
}

// firstStarts returns where a new archive might begin, the earliest first. It reaches back to the last backup if the logs do.
func (s Server) firstStarts(ctx context.Context) ([]clock.Timestamp, error) {
	var now clock.Timestamp
	var backup mark
	var isForeign bool
	err := s.readFresh(ctx, func(tx txn.Tx) (err error) {
		now = tx.Snapshot()
		if backup, err = readMark(tx, backupMark); err == nil {
			isForeign, err = s.lastBackupIsForeign(tx)
		}
		return err
	})
	starts := []clock.Timestamp{now.Add(-headStart), now}
	if err != nil || backup.timestamp == 0 {
		return starts, err
	}
	withoutBackup := slices.DeleteFunc(slices.Clone(starts), func(start clock.Timestamp) bool { return start <= backup.timestamp })
	if isForeign {
		return withoutBackup, nil
	}
	// The archiver waits for this, as long as the node lives.
	switch err := s.findFirstPieces(ctx, backup.timestamp, now); {
	case isOutOfReach(err):
		return withoutBackup, nil
	case err != nil || ctx.Err() != nil:
		return nil, cmp.Or(err, ctx.Err())
	}
	return slices.Sorted(slices.Values(append(starts, backup.timestamp))), nil
}

// isOutOfReach reports whether a new archive must do without some commits. It does not wait for a node that is away,
// since all that is committed meanwhile would be in no archive.
func isOutOfReach(err error) bool {
	_, away := errors.AsType[txn.HistoryAway](err)
	return away || err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld
}

var errPieceFound = errors.New("the logs have the piece")

// findFirstPieces reads the first piece of each large commit between two timestamps. That piece may be from before both.
func (s Server) findFirstPieces(ctx context.Context, after, until clock.Timestamp) error {
	for after < until && ctx.Err() == nil {
		commits, through, err := s.Log(ctx, after)
		if err != nil || through <= after {
			return err
		}
		for _, c := range commits {
			err := (&txn.Commit{Staged: c.Staged}).Parts(func(writes []keys.Write) error {
				if len(writes) > 0 {
					return errPieceFound
				}
				return nil
			})
			if err != nil && err != errPieceFound {
				return err
			}
		}
		after = through
	}
	return nil
}

func (t *tail) read(ctx context.Context, after clock.Timestamp) (err error) {
	// A node learns of an epoch before its frontier enters it, so the history is checked afterwards.
	t.commits, t.through, err = t.Log(ctx, after)
	epoch := t.Epoch()
	if historyOf(epoch) != t.history {
		return errOtherHistory
	} else if err != nil || t.through <= t.after {
		return err
	}
	if t.admitted, err = t.readmit(ctx, t.admitted); err != nil {
		return err
	}
	own, known := epoch.After(t.after)
	if !known {
		return pgerr.New(pgerr.SnapshotTooOld, "the epoch has been forgotten")
	}
	// If only the epoch before has been forgotten, the archive ends at its very cut, to the nanosecond, and so is of this history.
	follows := epochAt(epoch, t.after)
	if follows.contradicts(t.follows) {
		return errForked
	}
	t.follows, t.epoch, t.through = cmp.Or(follows, t.follows), own, min(t.through, own.Cut)
	t.commits = slices.DeleteFunc(t.commits, func(c txn.Commit) bool { return c.Timestamp > own.Cut })
	return nil
}

// follow writes the commits that have been read, and those that come after. Any trouble only ends the file early, so that
// the archiver keeps what it has, and asks again.
func (t *tail) follow(ctx context.Context, out *writer) error {
	reached, size, began, advanced := t.after, 0, time.Now(), time.Now()
	for {
		if t.through > reached {
			written, err := t.write(out)
			if err != nil {
				return err
			}
			reached, size, advanced = t.through, size+written, time.Now()
		}
		complete := time.Since(began) >= t.length || reached == t.epoch.Cut
		if complete || size >= segmentBytes || time.Since(advanced) >= tailStall || ctx.Err() != nil {
			break
		}
		if _, frontier := t.Database.Written(keys.SchemaTable); frontier.Sub(reached) < tailPause {
			time.Sleep(tailPause)
		}
		if t.read(ctx, reached) != nil {
			break
		}
	}
	return nil
}

// write puts no commit behind a large one. One that was staged takes several chunks, each of which has a part of its writes.
func (t *tail) write(out *writer) (size int, err error) {
	k, flushed := chunk{lead: t.lead(), commits: make([]commit, 0, len(t.commits))}, 0
	if k.astray() == 0 {
		k.lead = t.witnessed
	}
	for i := range t.commits {
		c := &t.commits[i]
		err := c.Parts(func(writes []keys.Write) error {
			if part := (txn.Commit{Writes: slices.DeleteFunc(writes, isTransient)}); len(part.Writes) > 0 {
				k.commits, size = append(k.commits, commit{c.Timestamp, part.Writes}), size+part.Size()
			} else {
				return nil
			}
			if size-flushed < batchBytes && c.Staged == nil {
				return nil
			}
			k.through = c.Timestamp
			err := out.write(bodyFrame, &k)
			k.commits, flushed = k.commits[:0], size
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	k.through = t.through
	return size, out.write(bodyFrame, &k)
}

// lead returns how far timestamps are ahead of the time of day, which is negative if they are behind.
func (s Server) lead() time.Duration {
	now := s.Database.Now()
	timeOfDay := clock.Timestamp(s.Database.TimeOfDay())
	// A pause between two of these readings must not pass for a lead.
	return max(now.Sub(timeOfDay), 0) + min(s.Database.Now().Sub(timeOfDay), 0)
}

// leadOverArchiver is lead by the archiver's clock, which may be right when all the nodes' are wrong. It is the least that the request
// proves, however late that is: the archive's end had passed when the archiver read its clock, and the present had not.
func (t *tail) leadOverArchiver() time.Duration {
	if t.asked == 0 || t.Unready() != "" { // Such a node may not know the cluster's time.
		return 0
	}
	return max(t.after.Sub(t.asked), 0) + min(t.Database.Now().Sub(t.asked), 0)
}

// isTransient reports whether a write is of no use to a restore, such as that of an advisory lock.
func isTransient(w keys.Write) bool {
	return w.Key.Table() == keys.OldRowTable || w.Key.Table() != keys.CatalogTable && !isBackedUp(w.Key.Table())
}

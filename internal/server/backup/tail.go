package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// tailRequest asks for the next file of an archive. It also says that all up to after is safely archived.
type tailRequest struct {
	// origin and after are 0 for the first file, which begins at the present.
	origin uint64
	after  clock.Timestamp
	// length is for how long the node follows the log.
	length time.Duration
}

func (t tailRequest) page() string {
	return fmt.Sprintf("/archive?origin=%d&after=%d&length=%d", t.origin, t.after, t.length)
}

func parseTailRequest(query url.Values) (t tailRequest, err error) {
	_, err = fmt.Sscan(query.Get("origin")+" "+query.Get("after")+" "+query.Get("length"), &t.origin, &t.after, &t.length)
	return t, err
}

// Archive answers with the next file of an archive. It reads the commit logs as the change feed does, so an
// archiver that is slow or away holds nothing up.
func (s Server) Archive(w http.ResponseWriter, r *http.Request) {
	t, err := parseTailRequest(r.URL.Query())
	if err != nil {
		http.Error(w, "this is no request of `tidewater archive`", http.StatusBadRequest)
		return
	}
	if t.origin != 0 && t.origin != s.Origin() {
		answer(w, refusal("the archive is of another cluster; give this one a folder of its own"))
		return
	}
	if t.after == 0 {
		_, t.after = s.Database.Written(keys.SchemaTable)
	} else {
		s.Archived(t.after)
	}
	commits, through, err := s.Log(r.Context(), t.after)
	if err != nil {
		answer(w, explainLogError(err))
		return
	}

	w.Header().Set("Content-Type", "application/octet-stream")
	out, err := newWriter(impatient{w, http.NewResponseController(w)}, archiveFile)
	if err != nil || out.write(headerFrame, &archiveHeader{s.Origin(), t.after}) != nil {
		return
	}
	_ = out.finish(s.tail(r.Context(), out, t, commits, through)) // If that fails, the archiver sees a file without an end.
}

func explainLogError(err error) error {
	switch pgerr.From(err).Code {
	case pgerr.SnapshotTooOld:
		return refusal("the cluster no longer has the commits that follow the archive's end; " +
			"start an archive in a new folder, then take a backup, and raise history_mib or history_age")
	case pgerr.NotSupported:
		return refusal(err.Error())
	}
	return err
}

// tail writes the commits that it is given, and those that follow. Any trouble only ends the file early, so that
// the archiver keeps what it has, and asks again.
func (s Server) tail(ctx context.Context, out *writer, t tailRequest, commits []txn.Commit, through clock.Timestamp) error {
	reached, began, advanced := t.after, time.Now(), time.Now()
	for err := error(nil); err == nil; commits, through, err = s.Log(ctx, reached) {
		if through > reached {
			if err := writeChunks(out, commits, through); err != nil {
				return err
			}
			reached, advanced = through, time.Now()
		}
		if time.Since(began) >= t.length || time.Since(advanced) >= tailStall || ctx.Err() != nil {
			break
		}
		if _, frontier := s.Database.Written(keys.SchemaTable); frontier.Sub(reached) < tailPause {
			time.Sleep(tailPause)
		}
	}
	if reached == t.after {
		return errors.New("its frontier has not passed the archive's end")
	}
	return nil
}

// writeChunks never splits a commit, and puts none behind a large one.
func writeChunks(out *writer, commits []txn.Commit, through clock.Timestamp) error {
	var k chunk
	size := 0
	for i := range commits {
		c := &commits[i]
		if writes := slices.DeleteFunc(c.Writes, isTransient); len(writes) > 0 {
			k.commits, size = append(k.commits, commit{c.Timestamp, writes}), size+c.Size()
		}
		if size >= batchBytes {
			k.through = c.Timestamp
			if err := out.write(bodyFrame, &k); err != nil {
				return err
			}
			k.commits, size = k.commits[:0], 0
		}
	}
	k.through = through
	return out.write(bodyFrame, &k)
}

// isTransient reports whether a write is of no use to a restore, such as that of an advisory lock.
func isTransient(w keys.Write) bool {
	table := w.Key.Table()
	if table == keys.CatalogTable {
		return false
	}
	return table < keys.FirstUserTable && !slices.Contains(ownTables, table)
}

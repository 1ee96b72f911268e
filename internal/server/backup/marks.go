package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Only a command knows that its file is durable, so it tells the cluster afterwards. That is kept in a row, which all nodes see
// and which outlasts them. No backup has those rows, since a restored cluster has not been backed up.

// markKind is the key of such a row.
type markKind string

const (
	backupMark  markKind = "backup"
	archiveMark markKind = "archive"
	// backupHistory has no mark, but the History of the last backup, from format 10 on.
	backupHistory markKind = "history"
)

func (k markKind) key() keys.Key { return keys.Append(nil, keys.BackupTable, []byte(k)) }

// mark says how far the files reach. The zero value is that there are none.
type mark struct {
	timestamp clock.Timestamp
	// timeOfDay is in nanoseconds since 1970.
	timeOfDay int64
}

func (m *mark) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.timestamp)
	wire.Fixed(c, &m.timeOfDay)
}

const markQuery = "history=%d&through=%d"

func markPage(kind markKind, history History, through clock.Timestamp) string {
	return "/marks/" + string(kind) + "?" + fmt.Sprintf(markQuery, history, through)
}

// Mark notes that a backup or an archive reaches a timestamp. The request's path has the value kind.
func (s Server) Mark(w http.ResponseWriter, r *http.Request) {
	var history History
	var m mark
	kind := markKind(r.PathValue("kind"))
	if _, err := fmt.Sscanf(r.URL.RawQuery, markQuery, &history, &m.timestamp); err != nil || kind != backupMark && kind != archiveMark {
		http.Error(w, "this is no request of `tidewater backup` or `tidewater archive`", http.StatusBadRequest)
		return
	}
	m.timeOfDay = int64(m.timestamp.Add(-s.lead()))
	_, err := s.transact(r.Context(), txn.Options{Upkeep: true}, func(tx txn.Tx) ([]byte, error) {
		switch old, err := readMark(tx, kind); {
		case err != nil:
			return nil, err
		case history != historyOf(s.Epoch()):
			return nil, refusal("the file is of " + otherHistory)
		case old.timestamp >= m.timestamp:
			return nil, nil
		}
		if kind == backupMark && s.Epoch().ActiveFormat() >= wire.Format10 {
			if err := setRow(tx, backupHistory.key(), history.encode()); err != nil {
				return nil, err
			}
		}
		return nil, setRow(tx, kind.key(), wire.Append(nil, &m))
	})
	answer(w, err)
}

func (h History) encode() []byte { return binary.BigEndian.AppendUint64(nil, uint64(h)) }

func setRow(tx txn.Tx, key keys.Key, value []byte) error {
	switch old, err := tx.Get(key, txn.Plain); {
	case err != nil:
		return err
	case old == nil:
		return tx.Write(keys.Insert, key, value)
	}
	return tx.Write(keys.Update, key, value)
}

// lastBackupIsForeign reports whether that is known to be of another history than the present one.
func (s Server) lastBackupIsForeign(tx txn.Tx) (bool, error) {
	history, err := tx.Get(backupHistory.key(), txn.Plain)
	return history != nil && !bytes.Equal(history, historyOf(s.Epoch()).encode()), err
}

func readMark(tx txn.Tx, kind markKind) (m mark, err error) {
	value, err := tx.Get(kind.key(), txn.Plain)
	if value != nil {
		err = wire.Decode(value, &m)
	}
	return m, err
}

// Archived returns the timestamp up to which commits have been archived, or 0.
func Archived(tx txn.Tx) (clock.Timestamp, error) {
	m, err := readMark(tx, archiveMark)
	return m.timestamp, err
}

// Reach has the time of the newest whole backup's snapshot, and that up to which commits are archived. Never is the start of 1970.
type Reach struct{ Backup, Archive time.Time }

// ReadReach goes by this site's newest snapshot.
func ReadReach(ctx context.Context, db txn.Database) (r Reach, err error) {
	err = db.Peek(ctx, func(tx txn.Tx) error {
		backup, err := readMark(tx, backupMark)
		if err != nil {
			return err
		}
		archive, err := readMark(tx, archiveMark)
		r = Reach{time.Unix(0, backup.timeOfDay), time.Unix(0, archive.timeOfDay)}
		return err
	})
	return r, err
}

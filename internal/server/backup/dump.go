package backup

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// stallLimit is how long a client may leave a backup unread, while stores keep its snapshot. It allows for the upload of one part to S3.
const stallLimit = 5 * time.Minute

// errSnapshotLost is known to the client by its text.
var errSnapshotLost = errors.New("the stores no longer keep its snapshot, since they restarted or ran short of memory; try again")

// Server is a node's end of backups and restores.
type Server struct {
	Database txn.Database
	Cluster  string
	// User is the role that asks, or nil if it needs no check.
	User *string
	// Epoch returns the cluster's, as this node knows it just now.
	Epoch func() *cluster.Epoch
	// Unready returns why clients should go to another node, or "".
	Unready func() string
	// Migrate brings a catalog that has been restored up to the cluster's format.
	Migrate func(context.Context) error
	// Log is txn.Gateway.Log.
	Log func(ctx context.Context, after clock.Timestamp) (commits []txn.Commit, through clock.Timestamp, err error)
}

// Backup answers with a backup, read at no more than the request's rate, in rows a second.
func (s Server) Backup(w http.ResponseWriter, r *http.Request) {
	rate, err := strconv.Atoi(r.FormValue("rate"))
	if err != nil || rate < 1 {
		http.Error(w, "the rate must be a number of rows a second, and at least 1", http.StatusBadRequest)
		return
	}
	session := s.Database.NewSession()
	defer session.Close()
	tx, err := session.Begin(r.Context(), txn.Options{Isolation: txn.RepeatableRead})
	if err != nil {
		answer(w, err)
		return
	}
	epoch := s.Epoch()
	kind := backupFile.askedBy(r, epoch.ActiveFormat())
	h := &header{format: kind.newest, id: rand.Uint64(), cluster: s.Cluster, taken: tx.Snapshot(), history: historyOf(epoch), epoch: epochAt(epoch, tx.Snapshot())}
	c, err := s.admit(tx, txn.Plain)
	if err != nil {
		answer(w, err)
		return
	}
	c.DropTemporary()
	h.catalog = catalog.Encode(c)

	out, err := answerWithFile(w, kind)
	if err != nil {
		return
	}
	if err = out.write(headerFrame, h); err == nil {
		d := dump{ctx: r.Context(), tx: tx, out: out, rate: rate, due: time.Now()}
		err = d.copy(liveTables(c))
	}
	if err != nil && pgerr.From(err).Code == pgerr.SerializationFailure {
		err = errSnapshotLost
	}
	_ = out.finish(err) // If that fails, the client sees a backup without an end.
}

func answerWithFile(w http.ResponseWriter, kind fileKind) (*writer, error) {
	w.Header().Set("Content-Type", "application/octet-stream")
	return newWriter(impatient{w, http.NewResponseController(w)}, kind)
}

type impatient struct {
	io.Writer
	conn *http.ResponseController
}

func (w impatient) Write(p []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(stallLimit)) // What has no deadlines cannot stall.
	return w.Writer.Write(p)
}

func readCatalog(tx txn.Tx, mode txn.ReadMode) (*catalog.Catalog, error) {
	version, err := tx.Get(keys.SchemaVersion, mode)
	if err != nil || version == nil {
		return catalog.Empty(), err
	}
	if strings.HasPrefix(string(version), restoring) {
		return nil, refusal("the cluster is in the middle of a restore; finish that first")
	}
	stored, err := catalog.Read(tx)
	if err != nil {
		return nil, err
	}
	return stored.Decode()
}

// liveTables returns all that holds rows. An index that is being built is copied as it stands.
func liveTables(c *catalog.Catalog) []keys.Table {
	tables := slices.Clone(ownTables)
	for _, t := range c.Tables {
		tables = append(tables, t.IDs()...)
	}
	return tables
}

// dump is a backup in progress.
type dump struct {
	ctx  context.Context
	tx   txn.Open
	out  *writer
	rate int
	// due is when the rows that have been sent are paid for.
	due time.Time
}

// copy goes bucket by bucket. Buckets are alike in size, so the client can tell how far it has got.
func (d *dump) copy(tables []keys.Table) error {
	rows := batcher{visit: d.send}
	if err := d.tx.Export(tables, rows.add); err != nil {
		return err
	}
	return rows.flush()
}

func (d *dump) send(b *batch) error {
	if err := d.out.write(bodyFrame, b); err != nil {
		return err
	}
	// Time that was lost to a fail-over is not made up for, just when the cluster is busiest.
	d.due = d.due.Add(time.Duration(len(b.rows)) * time.Second / time.Duration(d.rate))
	if now := time.Now(); d.due.Before(now) {
		d.due = now
	}
	select {
	case <-time.After(time.Until(d.due)):
		return nil
	case <-d.ctx.Done():
		return errors.New("the node is stopping")
	}
}

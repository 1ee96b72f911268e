package session

import (
	"cmp"
	"slices"

	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// followHolders comes when a run has a lock that its client has asked for, and has the transaction hold that against its snapshot.
func (r *runner) followHolders(c advisory.Claim) error {
	s := r.session
	at := s.locks.unfollowed[c]
	delete(s.locks.unfollowed, c) // A snapshot moves only forward, so once is enough.
	grant := s.locks.holder.Grant(c, at)
	if c.ExcludesWriters() {
		grant.WasBypassed = func() (bool, error) { return r.writtenSinceSnapshot(uint32(c.ID)) }
	}
	err := s.txn.FollowHolders(grant)
	if err != nil {
		r.x.Abort(err)
	}
	return err
}

// writtenSinceSnapshot reports whether a table may have other rows in this site's newest snapshot than in the transaction's.
func (r *runner) writtenSinceSnapshot(oid uint32) (bool, error) {
	before := cmp.Or(exec.PendingOf(r.tx).Committed, r.x.Schema().Catalog)
	table := before.TableByOID(oid)
	if table == nil {
		return false, nil // It is of the transaction's own making, a view, whose tables are locked too, or a new partition, for which its table answers.
	}
	for _, id := range table.IDs() {
		if last, _ := r.session.db.Written(id); last > r.tx.Snapshot() {
			return true, nil
		}
	}
	newest, err := r.newestCatalog()
	if err != nil {
		return false, err
	}
	// TRUNCATE writes no row, but gives the table a new ID. Nor does a partition that comes or goes.
	now := newest.TableByOID(oid)
	return now == nil || now.ID != table.ID || !slices.Equal(partitionOIDs(before, oid), partitionOIDs(newest, oid)), nil
}

// NewestPartitions implements engine.Env.
func (r *runner) NewestPartitions(table uint32) ([]uint32, error) {
	newest, err := r.newestCatalog()
	if err != nil {
		r.x.Abort(err)
		return nil, err
	}
	return partitionOIDs(newest, table), nil
}

func (r *runner) newestCatalog() (newest *catalog.Catalog, err error) {
	s := r.session
	err = s.db.Peek(s.ctx, func(tx txn.Tx) error {
		latest, err := s.engine.sql.SchemaOf(tx)
		if err == nil {
			newest = latest.Catalog
		}
		return err
	})
	return newest, err
}

func partitionOIDs(c *catalog.Catalog, oid uint32) (partitions []uint32) {
	if table := c.TableByOID(oid); table != nil {
		for _, p := range c.PartitionsOf(table) {
			partitions = append(partitions, p.OID)
		}
	}
	return partitions
}

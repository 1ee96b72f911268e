package system

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// Sizes are those of one site's copy. A table is stored in the order of its primary key, which so takes no room.

func (r reader) sizeOf(table keys.Table) monitor.Size {
	return asked(r, func(cluster *monitor.Reader) (monitor.Size, error) { return cluster.Size(table) })
}

func (r reader) ownSize(rel *relation) monitor.Size {
	switch {
	case rel.table == nil || rel.primary:
		return monitor.Size{}
	case rel.index != nil:
		return r.sizeOf(rel.index.ID)
	}
	return r.sizeOf(rel.table.ID)
}

func (r reader) indexBytes(t *catalog.Table) (bytes int64) {
	for _, index := range t.Indexes {
		bytes += r.sizeOf(index.ID).Bytes
	}
	return bytes
}

func sizeFunctions() []plan.Native {
	own := func(r reader, rel *relation, _ arguments) any { return r.ownSize(rel).Bytes }
	indexes := func(r reader, rel *relation) int64 {
		if rel.table == nil || rel.kind == indexKind {
			return 0
		}
		return r.indexBytes(rel.table)
	}
	all := []plan.Native{
		lookup("pg_table_size", types.Int8, ofRelation(own), types.Regclass),
		optional(lookup("pg_relation_size", types.Int8, ofRelation(func(r reader, rel *relation, args arguments) any {
			switch args[1].Text() {
			case "main":
			case "fsm", "vm", "init":
				return 0
			default:
				fail.With("22023", "invalid fork name; use main, fsm, vm or init")
			}
			return own(r, rel, nil)
		}), types.Regclass, types.Text), "'main'"),
		lookup("pg_indexes_size", types.Int8, ofRelation(func(r reader, rel *relation, _ arguments) any { return indexes(r, rel) }), types.Regclass),
		lookup("pg_total_relation_size", types.Int8, ofRelation(func(r reader, rel *relation, _ arguments) any {
			return r.ownSize(rel).Bytes + indexes(r, rel)
		}), types.Regclass),
		lookup("pg_stat_get_live_tuples", types.Int8, ofRelation(func(r reader, rel *relation, _ arguments) any { return r.ownSize(rel).Rows }), types.OID),
		lookup("pg_database_size", types.Int8, func(r reader, args arguments) any { return r.databaseBytes(r.catalog.Database(args.oid(0))) }, types.OID),
		lookup("pg_database_size", types.Int8, func(r reader, args arguments) any {
			d := r.catalog.DatabaseNamed(args[0].Text())
			if d == nil {
				fail.If(ddl.ErrNoDatabase(args[0].Text()))
			}
			return r.databaseBytes(d)
		}, types.Name),
	}
	for i := range all {
		all[i] = volatile(all[i])
	}
	return all
}

func (r reader) databaseBytes(d *catalog.Database) any {
	if d == nil {
		return nil
	}
	if !r.catalog.AllowsOn(r.frame.Role, catalog.Connect, d.Object()) {
		fail.With(plan.InsufficientPrivilege, "permission denied for database %s", d.Name)
	}
	var bytes int64
	for _, t := range r.catalog.Tables {
		if t.Database == d.OID {
			bytes += r.sizeOf(t.ID).Bytes + r.indexBytes(t)
		}
	}
	return bytes
}

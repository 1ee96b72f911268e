package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
)

// Digests has a hash of each definition under which a catalog has something. They cover all of the catalog but its
// counters, which only schema changes go by.
//
// They never change, and versions share the shards that they have in common. Any cached plan may keep a version alive.
type Digests struct {
	shards  [256]*shard
	schemas map[Namespace]schemaDigest
	// common is the commonParts and the referenceParts, which are hashed anew for each version.
	common sums
}

// schemaDigest counts towards every name in its schema.
type schemaDigest struct {
	digest digest
	isHome bool
}

type shard struct{ digests sums }

type sums map[keys.Definition]digest

func (a *Digests) of(d keys.Definition) digest {
	if s := a.shards[uint8(d)]; s != nil {
		return s.digests[d]
	}
	return digest{}
}

// digest is the sum of the hashes of all that lies under a definition. So an object is hashed once, for all versions that have it.
type digest [sha256.Size / 8]uint64

func hash(content []byte) (d digest) {
	sum := sha256.Sum256(content)
	for i := range d {
		d[i] = binary.LittleEndian.Uint64(sum[8*i:])
	}
	return d
}

func (d digest) plus(other digest) digest {
	for i := range d {
		d[i] += other[i]
	}
	return d
}

func (d digest) negated() digest {
	for i := range d {
		d[i] = -d[i]
	}
	return d
}

// part is what an object in a schema says under one name.
type part struct {
	in     Namespace
	ofName keys.Definition
	digest digest
	// onlyInHome says that it counts for nothing in other schemas.
	onlyInHome bool
}

// with returns what a part adds to its definition, given its schema.
func (p *part) with(schema schemaDigest) digest {
	if p.onlyInHome && !schema.isHome {
		return digest{}
	}
	return p.digest.plus(schema.digest)
}

func namedParts(in Namespace, n Name, content digest) []part {
	return []part{
		{in: in, ofName: n.Anywhere(in.Database), digest: content},
		{in: in, ofName: n.In(in), digest: content},
		{in: in, ofName: n.InHomes(in.Database), onlyInHome: true},
	}
}

func relationParts(in Namespace, name string, content []byte) []part {
	return namedParts(in, RelationName(name), hash(content))
}

// tableParts says something under a table's name, and for a partition to those who use its whole table too.
func tableParts(t *Table, content []byte) []part {
	own := hash(content)
	parts := namedParts(t.Namespace, RelationName(t.Name), own)
	if t.Bound == nil {
		return parts
	}
	all := PartitionsDefinition(t.Bound.Of)
	return append(parts, part{in: t.Namespace, ofName: all, digest: own}, part{in: t.Namespace, ofName: all.Provisional(), digest: own})
}

// partsOf returns those of an element of one of the catalog's lists, given its JSON. It has none if commonParts covers it.
func partsOf(object any, encoded []byte) []part {
	switch o := object.(type) {
	case *Table:
		parts := tableParts(o, encoded)
		if o.KeyName != "" {
			parts = append(parts, relationParts(o.Namespace, o.KeyName, []byte(o.KeyName))...)
		}
		for _, index := range o.Indexes {
			if index.Exists() {
				parts = append(parts, relationParts(o.Namespace, index.Name, []byte(index.Name))...)
			}
		}
		return parts
	case *Sequence:
		return relationParts(o.Namespace, o.Name, encoded)
	case *View:
		return relationParts(o.Namespace, o.Name, encoded)
	case *Enum:
		return relationParts(o.Namespace, o.Name, encoded)
	case *Function:
		return namedParts(o.Namespace, FunctionName(o.Name), hash(encoded))
	}
	return nil
}

// byConnection gives all of a connection's temporary objects one definition.
func byConnection(p *part) keys.Definition {
	if p.in.Temporary() {
		return TempDefinition(p.in.Schema)
	}
	return p.ofName
}

// DigestsByName is an Image's Digests, but with temporary objects under their names, like any other.
func (c *Catalog) DigestsByName() *Digests {
	var parts []part
	for _, l := range lists {
		for _, element := range l.in(c).Seq2() {
			parts = append(parts, partsOf(element.Interface(), marshal(element.Interface()))...)
		}
	}
	return new(Digests).next(c, nil, parts, func(p *part) keys.Definition { return p.ofName })
}

// next returns the digests of a catalog that differs from a's by some parts. Either a is empty, or has the same schemas.
func (a *Digests) next(c *Catalog, removed, added []part, definition func(*part) keys.Definition) *Digests {
	b := &Digests{shards: a.shards, schemas: c.schemaDigests(), common: c.commonParts()}
	for _, p := range c.referenceParts() {
		b.common[definition(&p)] = b.common[definition(&p)].plus(p.digest)
	}
	change := maps.Clone(b.common)
	for d, was := range a.common {
		change[d] = change[d].plus(was.negated())
	}
	for _, p := range removed {
		change[definition(&p)] = change[definition(&p)].plus(p.with(a.schemas[p.in]).negated())
	}
	for _, p := range added {
		change[definition(&p)] = change[definition(&p)].plus(p.with(b.schemas[p.in]))
	}
	for d, by := range change {
		if by == (digest{}) {
			continue
		}
		s := &b.shards[uint8(d)]
		if shared := a.shards[uint8(d)]; *s == shared {
			if *s = (&shard{sums{}}); shared != nil {
				maps.Copy((*s).digests, shared.digests)
			}
		}
		if (*s).digests[d] = (*s).digests[d].plus(by); (*s).digests[d] == (digest{}) {
			delete((*s).digests, d)
		}
	}
	return b
}

func (c *Catalog) schemaDigests() map[Namespace]schemaDigest {
	roles := make(map[string]bool, len(c.Roles))
	for _, role := range c.Roles {
		roles[role.Name] = true
	}
	schemas := map[Namespace]schemaDigest{}
	for _, d := range c.Databases {
		for _, s := range d.Schemas {
			schemas[Namespace{d.OID, s.Name}] = schemaDigest{hash(marshal([]any{s, d.OwnerOf(s)})), roles[s.Name]}
		}
	}
	return schemas
}

// commonParts hashes all that lies in no schema.
func (c *Catalog) commonParts() sums {
	digests := sums{}
	add := func(d keys.Definition, content any) { digests[d] = digests[d].plus(hash(marshal(content))) }
	// A field that is added to Catalog is global until it is given a definition here.
	rest := *c
	rest.NextID, rest.NextOID, rest.Databases, rest.Tables, rest.Functions = 0, 0, nil, nil, nil
	rest.Sequences, rest.Views, rest.Enums = nil, nil, nil
	rest.Extensions, rest.Defaults, rest.Roles, rest.Taken, rest.Narrowings = nil, nil, nil, nil, nil
	rest.Publications, rest.Settings = nil, c.nameSpaceSettings()
	for _, role := range c.Roles {
		withoutPassword := *role
		withoutPassword.Verifier = ""
		rest.Roles = append(rest.Roles, &withoutPassword)
		add(passwords, []string{role.Name, role.Verifier})
	}
	add(Global, &rest)
	add(definitionIn(0, "settings", ""), []any{c.Settings, c.Extensions, c.Defaults, c.Publications}) // which only logins and schema changes read
	for _, d := range c.Databases {
		add(definitionIn(d.OID, "database", ""), d) // on which only those rely who read the whole catalog
	}
	return digests
}

// referenceParts puts each foreign key under the table that it leads to, whose writers must hear of it.
func (c *Catalog) referenceParts() (parts []part) {
	byOID := make(map[uint32]*Table, len(c.Tables))
	for _, t := range c.Tables {
		byOID[t.OID] = t
	}
	for _, t := range c.Tables {
		for _, key := range t.ForeignKeys {
			if parent := byOID[key.Parent]; parent != nil { // A damaged catalog must stay usable.
				parts = append(parts, tableParts(parent, marshal(key))...)
			}
		}
	}
	return parts
}

// Agree reports whether two catalogs say the same under these definitions.
func (a *Digests) Agree(b *Digests, on []keys.Definition) bool {
	return !slices.ContainsFunc(on, func(d keys.Definition) bool { return a.of(d) != b.of(d) })
}

// Changed returns the definitions in which two catalogs differ, in order.
func (a *Digests) Changed(b *Digests) (changed []keys.Definition) {
	for i := range a.shards {
		for _, side := range []*shard{a.shards[i], b.shards[i]} {
			if side == nil || a.shards[i] == b.shards[i] {
				continue
			}
			for d := range side.digests {
				if a.of(d) != b.of(d) {
					changed = append(changed, d)
				}
			}
		}
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}

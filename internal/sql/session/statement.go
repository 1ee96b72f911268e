package session

import (
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// statement is a parsed statement with its declared parameter types. Sessions share it.
type statement struct {
	*parse.Statement
	// key is the declared types and the text, from which any node can make the same statement.
	key string
	// fingerprint is a hash of key, by which admission control tells kinds of transaction apart.
	fingerprint uint64
	// offset is how many characters of Source come before Text.
	offset int32
	// query is nil for a statement that the session carries out itself.
	query *engine.Query
	// local is set for a query that is answered without a transaction.
	local *engine.Plan
	// ifUnlocked is set on unlockAllQuery. It is the same with a local plan, for a connection that has no lock to release.
	ifUnlocked *statement
	// mayBeLocal is set on a template whose statements might have a local plan.
	mayBeLocal bool
	temporary  tempWords
	purpose    purpose
	// fixed is the statement's shape, if the catalog has no bearing on it.
	fixed *shape
	// latest is the shape of the plan that was used last.
	latest atomic.Pointer[shape]
	// random is set once the statement has been seen to draw a random number.
	random atomic.Bool
	// shortages, once set, is never nil again.
	shortages atomic.Pointer[[]shortage]

	retention retention
	form      monitor.Form
}

func newStatement(parsed *parse.Statement, declared []types.Type, offset int32) *statement {
	text := parsed.Text
	if parsed.Lifted {
		text = templateMark + text
	}
	st := &statement{Statement: parsed, key: string(appendKey(nil, declared, text)), offset: offset, temporary: tempWordsOf(parsed)}
	st.fingerprint, st.purpose = xxhash.Sum64String(st.key), purposeOf(parsed)
	switch node := parsed.Node.GetNode().(type) {
	case nil, *pg.Node_TransactionStmt, *pg.Node_VariableSetStmt, *pg.Node_DiscardStmt,
		*pg.Node_PrepareStmt, *pg.Node_ExecuteStmt, *pg.Node_DeallocateStmt,
		*pg.Node_FetchStmt, *pg.Node_ClosePortalStmt, *pg.Node_ListenStmt, *pg.Node_UnlistenStmt:
		st.fixed = &shape{params: declared}
		return st
	case *pg.Node_DeclareCursorStmt:
		st.fixed = &shape{params: cursorParams(parsed.Text, declared)}
		return st
	case *pg.Node_VariableShowStmt:
		st.fixed = &shape{params: declared, columns: showColumns(node.VariableShowStmt.Name), returnsRows: true}
		return st
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt,
		*pg.Node_ExplainStmt, *pg.Node_CopyStmt, *pg.Node_CallStmt:
	default:
		st.fixed = &shape{params: declared}
	}
	st.query = engine.NewQuery(parsed, declared)
	return st
}

func (st *statement) empty() bool { return st.Node == nil }

// mayHaveParams is for a statement whose shape is not known yet.
func (st *statement) mayHaveParams() bool { return st.key[0] != 0 || strings.Contains(st.Text, "$") }

// needsNoSnapshot reports whether the statement does something for its user that no executor will see.
func (st *statement) needsNoSnapshot() bool {
	return st.local != nil || st.query == nil && st.Node.GetTransactionStmt() == nil && st.Node.GetExecuteStmt() == nil
}

// inParts reports whether the statement's rows can be made as they are asked for. One whose WITH writes must run to its end.
func (st *statement) inParts() bool {
	query := st.Node.GetSelectStmt()
	if query == nil || st.local != nil {
		return false
	}
	for _, with := range query.GetWithClause().GetCtes() {
		if with.GetCommonTableExpr().GetCtequery().GetSelectStmt() == nil {
			return false
		}
	}
	return true
}

// standsAlone reports whether the statement must be a transaction by itself, as in PostgreSQL.
func (st *statement) standsAlone() bool {
	return st.Node.GetCreatedbStmt() != nil || st.Node.GetDropdbStmt() != nil
}

// travels reports whether the statement may be given to an adjudicator, which must not be kept busy
// with a long parse, or with hashing a password.
func (st *statement) travels() bool {
	switch st.Node.GetNode().(type) {
	case *pg.Node_DoStmt, *pg.Node_ConstraintsSetStmt, *pg.Node_NotifyStmt:
		return len(st.key) <= maxCachedText
	}
	return len(st.key) <= maxCachedText && (st.fixed == nil || st.alters())
}

// alters reports whether the statement is a schema change of the kinds that applications make.
func (st *statement) alters() bool {
	switch st.Node.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_IndexStmt, *pg.Node_AlterTableStmt, *pg.Node_TruncateStmt, *pg.Node_CreateFunctionStmt, *pg.Node_DropStmt,
		*pg.Node_CreateSeqStmt, *pg.Node_ViewStmt, *pg.Node_CreateEnumStmt, *pg.Node_CreateTrigStmt:
		return true
	}
	return false
}

// shape is what a client can learn about a statement without running it.
type shape struct {
	// plan is the Serial of the plan that it was made from.
	plan        uint64
	params      []types.Type
	columns     []engine.Column
	returnsRows bool
	hashes
}

type hashes struct {
	// hash is never 0. It lets a program say in four bytes what its gateway expects.
	hash uint32
	// wholeHash covers the columns' origins too. A statement that has been prepared outlives a change of those.
	wholeHash uint32
}

func (st *statement) shapeOf(plan *engine.Plan) *shape {
	if sh := st.latest.Load(); sh != nil && sh.plan == plan.Serial {
		return sh
	}
	sh := &shape{plan: plan.Serial, params: plan.Params, columns: plan.Columns, returnsRows: plan.ReturnsRows && plan.Copy == nil}
	if plan.Copy != nil && !plan.Copy.In {
		sh.columns = nil // Each execution tells the client anew how many there are.
	}
	sh.computeHashes()
	st.latest.Store(sh)
	return sh
}

func (sh *shape) computeHashes() {
	var buf [256]byte
	sh.hash = uint32(xxhash.Sum64(sh.appendTypes(buf[:0]))) | 1
	sh.wholeHash = uint32(xxhash.Sum64(sh.append(buf[:0]))) | 1
}

func (sh *shape) append(dst []byte) []byte {
	dst = sh.appendTypes(dst)
	for _, c := range sh.columns {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Origin.Table)), uint64(c.Origin.Ordinal))
	}
	return dst
}

func (sh *shape) appendTypes(dst []byte) []byte {
	dst = binary.AppendUvarint(append(appendTypes(dst, sh.params), byteOf(sh.returnsRows)), uint64(len(sh.columns)))
	for _, c := range sh.columns {
		dst = appendString(dst, c.Name)
		dst = binary.AppendUvarint(dst, uint64(c.Type.OID))
		dst = binary.AppendUvarint(dst, uint64(uint32(c.Type.Mod)))
	}
	return dst
}

func decodeShape(body []byte) *shape {
	r := reader{data: body}
	sh := &shape{params: readTypes(&r), returnsRows: r.byte() != 0}
	for n := r.uvarint(); n > 0 && !r.short; n-- {
		sh.columns = append(sh.columns, engine.Column{
			Name: string(r.bytes()),
			Type: types.Type{OID: uint32(r.uvarint()), Mod: int32(r.uvarint())},
		})
	}
	for i := range sh.columns {
		origin := &sh.columns[i].Origin
		origin.Table, origin.Ordinal = uint32(r.uvarint()), int(r.uvarint())
	}
	sh.computeHashes()
	return sh
}

func byteOf(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func appendTypes(dst []byte, list []types.Type) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	for _, t := range list {
		dst = binary.AppendUvarint(dst, uint64(t.OID))
	}
	return dst
}

func readTypes(r *reader) (list []types.Type) {
	for n := r.uvarint(); n > 0 && !r.short; n-- {
		list = append(list, types.Type{OID: uint32(r.uvarint())})
	}
	return list
}

func appendKey[S string | []byte](dst []byte, declared []types.Type, text S) []byte {
	return append(appendTypes(dst, declared), text...)
}

// The limits on each generation of a statementCache. A plan is a few times its tree.
const (
	maxCachedText    = 16 << 10
	generationMemory = 16 << 20
	generationSize   = 1024
)

// statementCache remembers parsed queries. It has two generations: a hit moves to the young one, and
// when that is full the old one is dropped. So queries that come only once pass
// through without displacing those in constant use.
type statementCache struct {
	mu          sync.Mutex
	young, old  map[string][]*statement
	youngMemory int
}

// get returns the statements of the query that key names. admit, if set, sees those that are new.
func (c *statementCache) get(by parse.Parser, key []byte, admit func(*statement)) ([]*statement, error) {
	if list, ok := c.lookup(key); ok {
		return list, nil
	}
	r := reader{data: key}
	declared := readTypes(&r)
	source, lifted := string(r.data), false
	if len(declared) > 0 {
		source, lifted = strings.CutPrefix(source, templateMark)
	}
	parsed, err := by.Parse(source)
	if err != nil {
		return nil, err
	}
	if len(parsed) == 0 {
		parsed = []*parse.Statement{{Source: source}}
	}
	list := make([]*statement, len(parsed))
	offset := 0
	for i, p := range parsed {
		before, after, _ := strings.Cut(source, p.Text)
		offset += utf8.RuneCountInString(before)
		p.Lifted = lifted
		list[i] = newStatement(p, declared, int32(offset))
		offset, source = offset+utf8.RuneCountInString(p.Text), after
		if admit != nil {
			admit(list[i])
		}
	}
	if len(key) <= maxCachedText {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.add(key, list)
	}
	return list, nil
}

// single returns the statement of a query that must not hold several.
func single(list []*statement, err error) (*statement, error) {
	if err != nil {
		return nil, err
	}
	if len(list) > 1 {
		return nil, pgerr.New(parse.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	return list[0], nil
}

func (c *statementCache) lookup(key []byte) ([]*statement, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	list, ok := c.young[string(key)]
	if !ok {
		if list, ok = c.old[string(key)]; ok {
			c.add(key, list)
		}
	}
	return list, ok
}

func (c *statementCache) add(key []byte, list []*statement) {
	if c.young == nil || len(c.young) >= generationSize || c.youngMemory >= generationMemory {
		c.young, c.old, c.youngMemory = map[string][]*statement{}, c.young, 0
	}
	c.young[string(key)] = list
	for _, st := range list {
		c.youngMemory += len(key)/len(list) + st.Memory
	}
}

// isPlannable reports whether PostgreSQL runs the statement by a plan, and not as a command.
func (st *statement) isPlannable() bool {
	switch n := st.Node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return n.SelectStmt.IntoClause == nil
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		return true
	}
	return false
}

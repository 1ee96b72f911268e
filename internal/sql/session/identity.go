package session

import (
	"cmp"
	"encoding/binary"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/types"
)

// identity is the part of a session that every statement may depend on. It never changes.
type identity struct {
	traits
	// loaded is the time zone, by the rules that held when the identity was made.
	loaded  *time.Location
	encoded string
}

// traits are what an identity is made from.
type traits struct {
	user    string
	userOID uint32
	trusted bool
	// role is what SET ROLE gave, or "".
	role         string
	scope        engine.Scope
	zoneName     string
	isoIntervals bool
	// debugs says that the client or the log wants what RAISE DEBUG says. Otherwise that takes no room in an answer.
	debugs bool
	// tidies is temporary.tidies. Such a transaction stays with its gateway.
	tidies bool
}

// An encoded identity begins with these. It is in every request, so it leaves out what is as usual.
const (
	identityTrusted  = 1 << 0
	identityHasRole  = 1 << 1
	identityHasScope = 1 << 2
	identityISO      = 1 << 3
	identityDebugs   = 1 << 4
)

func newIdentity(t traits) (id *identity, err error) {
	encoded := appendString([]byte{byteOf(t.trusted)*identityTrusted | byteOf(t.isoIntervals)*identityISO | byteOf(t.debugs)*identityDebugs}, t.user)
	if !t.trusted {
		encoded = binary.AppendUvarint(encoded, uint64(t.userOID))
	}
	if t.role != "" {
		encoded[0] |= identityHasRole
		encoded = appendString(encoded, t.role)
	}
	if t.scope != engine.DefaultScope {
		encoded[0] |= identityHasScope
		encoded = binary.AppendUvarint(encoded, uint64(t.scope.Database))
		encoded = appendString(appendString(encoded, t.scope.SearchPath), t.scope.Temp)
	}
	id = &identity{traits: t, encoded: string(encoded)}
	if t.zoneName != "UTC" {
		id.encoded += t.zoneName
		id.loaded, err = types.ClusterZones().Load(t.zoneName)
	}
	return id, err
}

// zone returns the time zone, for work outside any transaction.
func (id *identity) zone() *time.Location { return types.ClusterZones().Of(id.loaded) }

func decodeIdentity(encoded []byte) (*identity, error) {
	r := reader{data: encoded}
	flags := r.byte()
	t := traits{user: string(r.bytes()), trusted: flags&identityTrusted != 0, scope: engine.DefaultScope, zoneName: "UTC"}
	t.isoIntervals, t.debugs = flags&identityISO != 0, flags&identityDebugs != 0
	if !t.trusted {
		t.userOID = uint32(r.uvarint())
	}
	if flags&identityHasRole != 0 {
		t.role = string(r.bytes())
	}
	if flags&identityHasScope != 0 {
		t.scope = engine.Scope{Database: uint32(r.uvarint()), SearchPath: string(r.bytes()), Temp: string(r.bytes())}
	}
	if len(r.data) > 0 {
		t.zoneName = string(r.data)
	}
	return newIdentity(t)
}

// sees returns a schema as the identity's statements see it.
func (id *identity) sees(schema *engine.Schema) *engine.Schema {
	return schema.In(id.scope, cmp.Or(id.role, id.user))
}

// checkRole refuses an identity whose user may not act as its role. Nothing may go by the role before this has passed, or
// the executor's same check by a statement's own catalog.
func (id *identity) checkRole(schema *engine.Schema) error {
	if !id.trusted && schema.RoleOID(id.user) != id.userOID {
		return id.errDropped()
	}
	return engine.CheckRole(schema.Catalog, id.user, id.role)
}

func (id *identity) loginIsSuperuser(schema *engine.Schema) bool {
	if login := schema.Catalog.Role(id.user); login != nil {
		return login.OID == id.userOID && login.Superuser
	}
	return id.trusted
}

func (id *identity) errDropped() error {
	return pgerr.New("28000", "role %q does not exist; it has been dropped since this connection began", id.user)
}

// change gives settings that are being made another identity.
func (in *settings) change(edit func(*traits)) (err error) {
	t := in.identity.traits
	edit(&t)
	in.identity, err = newIdentity(t)
	return err
}

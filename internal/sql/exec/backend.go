package exec

// Backend is a client's connection to any node, which a statement may signal.
type Backend struct {
	ID   uint32
	User string
	// UserOID tells apart the roles that have had that name. It is 0 if the client was let in without one.
	UserOID uint32
	// Cancel ends the request that it is running, and Terminate the connection.
	Cancel, Terminate func()
}

// Backends finds connections. Only Local plans ask.
type Backends interface {
	Backend(id uint32) (Backend, bool)
}

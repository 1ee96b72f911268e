package session

// requestState says where the connection stands in a request, which lasts from its first message to its Ready.
type requestState uint8

const (
	betweenRequests requestState = iota
	inRequest
	// requestFailed skips all messages up to the end of the request.
	requestFailed
)

func (s *Session) skipping() bool { return s.request == requestFailed }

// queryKind says how the present request brought its statements.
type queryKind uint8

const (
	// extendedQuery is by Parse, Bind and Execute.
	extendedQuery queryKind = iota
	simpleQuery
	// multiQuery is a simple query of several statements, which PostgreSQL runs in an implicit transaction block.
	multiQuery
)

// inAnyBlock reports whether a statement is in a transaction block, be that explicit or implicit.
func (s *Session) inAnyBlock() bool { return s.block != noBlock || s.query == multiQuery }

// summaryState says whether Session.last describes the present transaction.
type summaryState uint8

const (
	// A transaction that is no more than a SET or a SHOW needs no summary.
	summaryUnneeded summaryState = iota
	summaryOwed
	summaryTaken
)

// takeSummary makes the gateway's latest transaction the one that the client can ask about.
func (s *Session) takeSummary() { s.last, s.summary = s.txn.Last(), summaryTaken }

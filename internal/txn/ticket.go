package txn

import "tidewater/internal/adjudicator/reservation"

// TicketHolder is a Session that adjudicators know.
type TicketHolder interface {
	// Ticket returns its name in their wait queues.
	Ticket() reservation.Client
}

// Ticket implements TicketHolder.
func (s *session) Ticket() reservation.Client {
	return reservation.Client{Gateway: s.g.board.Self.Boot, Ticket: s.id}
}

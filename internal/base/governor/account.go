package governor

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

// Free is the memory that an Account may have unseen by its Budget. So small requests never meet at a
// lock, and are never refused for what others have taken.
const Free = 128 << 10

// Budget is a node's memory for one purpose.
type Budget struct {
	pool *quota.Pool
	// purpose ends the sentence "this node has 5 MiB for".
	purpose string
}

// NewBudget returns a budget of which nothing is used.
func NewBudget(bytes int, purpose string) *Budget { return &Budget{quota.NewPool(bytes), purpose} }

// Used returns how much has been granted.
func (b *Budget) Used() int { return b.pool.Used() }

// Take grants a role some bytes, or returns 53000.
func (b *Budget) Take(role string, bytes int) error {
	if err := CheckHeap(); err != nil {
		return err
	}
	if b.pool.Take(role, bytes) != quota.Granted {
		return pgerr.New(pgerr.Overloaded, "this node has %d MiB for %s, and role %q has used its share; retry after a pause, or at another node",
			b.pool.Limit()>>20, b.purpose, role)
	}
	return nil
}

// Return gives back what Take granted.
func (b *Budget) Return(role string, bytes int) { b.pool.Return(role, bytes) }

// Account is the memory of one statement or connection, within a Budget. It belongs to one goroutine.
type Account struct {
	budget  *Budget
	role    string
	granted int
}

// Account returns one that has nothing yet.
func (b *Budget) Account() Account { return Account{budget: b} }

// Covers reports whether so many bytes need no call of Set.
func (a *Account) Covers(bytes int) bool { return bytes <= a.granted+Free }

// Counted reports whether the account has anything of its budget's.
func (a *Account) Counted() bool { return a.granted > 0 }

// OthersHave returns how much the budget has granted to other accounts.
func (a *Account) OthersHave() int { return a.budget.Used() - a.granted }

// Set says how many bytes are in use. If they cannot be had, it changes nothing.
func (a *Account) Set(role string, bytes int) error {
	switch {
	case !a.Covers(bytes):
		if a.granted == 0 {
			a.role = role
		}
		if err := a.budget.Take(a.role, bytes-a.granted); err != nil {
			return err
		}
		a.granted = bytes
	case bytes <= Free:
		a.Close()
	case bytes < a.granted/2:
		a.budget.Return(a.role, a.granted-bytes)
		a.granted = bytes
	}
	return nil
}

// Close gives back everything. The account may be used again.
func (a *Account) Close() {
	if a.granted > 0 {
		a.budget.Return(a.role, a.granted)
		a.granted = 0
	}
}

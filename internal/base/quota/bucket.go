package quota

import "time"

// Rate is the size of a token bucket, and how fast it fills.
type Rate struct{ Burst, PerSecond int }

func (r Rate) time(amount int) time.Duration {
	return time.Duration(amount) * time.Second / time.Duration(r.PerSecond)
}

// Bucket is a token bucket, kept as the time at which it will be full again. The zero value is full.
type Bucket struct{ fullAt time.Duration }

// Wait returns how long it is until the bucket has the amount.
func (b *Bucket) Wait(r Rate, amount int, now time.Duration) time.Duration {
	return max(max(b.fullAt-now, 0)+r.time(amount)-r.time(r.Burst), 0)
}

// Take takes the amount, even if that leaves a debt.
func (b *Bucket) Take(r Rate, amount int, now time.Duration) {
	b.fullAt = max(b.fullAt, now) + r.time(amount)
}

// TryTake takes the amount if the bucket has it, and reports whether it did.
func (b *Bucket) TryTake(r Rate, amount int, now time.Duration) bool {
	if b.Wait(r, amount, now) > 0 {
		return false
	}
	b.Take(r, amount, now)
	return true
}

// Add puts in the amount, as far as there is room.
func (b *Bucket) Add(r Rate, amount int, now time.Duration) {
	b.fullAt = max(b.fullAt-r.time(amount), now)
}

// Full reports whether the bucket is as good as new.
func (b *Bucket) Full(now time.Duration) bool { return b.fullAt <= now }

package listen

import "time"

// grace is the time that a new connection has for its first bytes to be read, however fast others come.
// It also paces a flood: a full port replaces its connections at most once in that time.
const grace = 20 * time.Millisecond

package balance

import (
	"tidewater/internal/base/cluster"
)

const (
	// window is how many loads are averaged. A burst that is shorter than that changes nothing.
	window       = 4
	windowLength = window * cluster.DecidingEvery
	// A split has trialLength to show its gain.
	trialLength = 4 * windowLength
	// After a split that did not pay, none is made for firstBar, and for twice as long after each further one.
	firstBar, longestBar = 8 * trialLength, 256 * trialLength
	// Ranges are merged once fewer have been enough for idleLength.
	idleLength = 10 * windowLength
	// A change costs saturated adjudicators a second or two, and a move gains little. So it waits for moveEvery after the last change.
	moveEvery = 15 * windowLength
	// A machine that loses its processors for a moment looks saturated too. So a move also waits for that to have lasted.
	unevenLength = trialLength
)

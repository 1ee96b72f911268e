package session

import "tidewater/internal/base/shortcut"

// FollowShortcuts has the engine leave out those that are switched off. It must come before the engine is used.
func (e *Engine) FollowShortcuts(s *shortcut.Switches) {
	if e.shortcuts = s; !s.Allows(shortcut.TypedPrograms) {
		e.UseOnlyClosures()
	}
}

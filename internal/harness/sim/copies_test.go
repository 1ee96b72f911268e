package sim

// secondCopiesAtHome leaves east and west with one copy of each row.
func secondCopiesAtHome(s *shape) { s.settings.SecondCopies = "home" }

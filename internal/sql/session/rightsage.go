package session

import (
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
)

// A site that is cut off cannot hear that a role has been dropped, or has lost a password or a privilege. So a role is served
// from the site's own copy only while that is recent. The founder's password is in a file, and its rights cannot change.

const rightsAgeSetting = "tidewater.max_rights_age"

// rightsAge returns how old a catalog may be that says what the user may do, or 0 for any age.
func (in *settings) rightsAge() time.Duration {
	if in.identity.user == catalog.Founder {
		return 0
	}
	return in.maxRightsAge
}

// staleness returns how old a read's snapshot may be, whose catalog has the reader's privileges.
func (in *settings) staleness() time.Duration {
	if limit := in.rightsAge(); limit != 0 {
		return min(in.maxStaleness, limit)
	}
	return in.maxStaleness
}

func (in *settings) checkRightsAge(age time.Duration) error {
	if limit := in.rightsAge(); limit != 0 && age > limit {
		return pgerr.New(pgerr.CannotServe, "this node cannot tell that its copy of the roles and privileges is newer than %v (%s); connect to another node", limit, rightsAgeSetting)
	}
	return nil
}

// CheckAge refuses a provisional login whose catalog is too old to be believed.
func (l Login) CheckAge(age time.Duration) error {
	in, _, err := startupSettings(l, nil)
	if err != nil {
		return err
	}
	return in.checkRightsAge(age)
}

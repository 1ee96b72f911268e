package password

import "testing"

// The verifiers are what PostgreSQL 15 made of the passwords, by the code with which libpq logs in.
func TestPasswordsArePreparedAsInPostgreSQL(t *testing.T) {
	for password, stored := range map[string]string{
		"a\u200bb":           "SCRAM-SHA-256$4096:uSmiSvrH7rx4i92wNJ6Ntg==$EaEjWgXb7ue+hPQKxVGw6w2BC4S2x5zcQrdRkfZNITI=:60pywxveG+wduu45lDauH2L31rQF+IKRMK6xhvlXoOw=",
		"a\u1806b":           "SCRAM-SHA-256$4096:5aIVgrPiPNMZiZmUVoIdhA==$dUIzu6B5To/Zg7VRGlGwHPofmy6dHm+zByrFDaoGNj4=:g39VpJUSgPEUI0Yf7BSRGY1LQo8nEK4fOEi2Euhbi0s=",
		"a\u1d2cb":           "SCRAM-SHA-256$4096:W6gJc2PysaHgLA0bB/d8MA==$Jw7h2683r/bGVRdDADD/ziCeglcv+ijaWi+3ru0udEU=:EJMuPXJO8Bqzyq1VRjJVLuQNY2h2X9/7MMOBLUK/GxQ=",
		"\u00ad":             "SCRAM-SHA-256$4096:D5ocd+oAuui3wTAiRAjCCw==$9ireepTdWhjVNe37Kv164KaABdUOOFG4HsWPIcV9rMw=:nDmeMD8iL3DY+PipkESaaFPW1dfS06tTTEvr6JAybDQ=",
		"a\u00adb":           "SCRAM-SHA-256$4096:SrEykaL1mr9BHewz6eDIgQ==$75BzZ6ikU2obACnxPpjZ/kuHndeFZfHwgrUmohlSDpQ=:JpxCUowtJi5BVQZCKTV4ZDTtrp2le5KsCCCItxGV/GM=",
		"\u2168\u00a0x":      "SCRAM-SHA-256$4096:SJOhhx60TrRXsUqJ8JRTKQ==$SFUGc1F1HAn1yLJplWUTfbNW5qjYGZFugipiNWeSRv4=:3Q1yTYgGMZPv/6u6pIfcSO6JInVWeifCXscNNc1aBUc=",
		"e\u0301\u0341":      "SCRAM-SHA-256$4096:r+3V0XsBeHv5iTxXSe8fAA==$Y01q9eDeoZ3JH0230jTaWE/nSNFFwwO4FpYC7442dm8=:TQjWt2KjXuFpmVN2Um+AyiRwPUXh9Et/JIblLWABMWY=",
		"\u05d0\u2100\u05d0": "SCRAM-SHA-256$4096:oDhTPrtPuou8tt6Q7HhveQ==$4+NrNchZpXZf7vjqwkydf+CDR3Ach2QmrxJkYJw9aNU=:cMfnKszsAuo3r7XMVDGtN9abQ1i0ZVdtZ3hf1/1nNqo=",
		"\u05d0a\u2168":      "SCRAM-SHA-256$4096:4dFGghlar/GpKBvT2kr+cw==$xFYF3ad7UNO/AhyJOBrMDEwHtJhtkqKiSPBj2+lfy4g=:7cD3Zy8wgHoxljPqaLTGcRubCBVN2G2q40+KiD66Tbk=",
		"\ufb01\U0001f600":   "SCRAM-SHA-256$4096:7qtm2XOUHijwUh0tUcs0KQ==$Ba+Sn9Kwmy4f23pXInY101g/ktRIrwvuuvra8GMFzww=:UaYJESR1ioRtvYV8pxzTfoeNn0fSim8PMzYw7eJJ3/4=",
	} {
		if verifier, ok := Decode(stored); !ok || !verifier.Matches(password) {
			t.Errorf("%+q does not match its verifier", password)
		}
	}
}

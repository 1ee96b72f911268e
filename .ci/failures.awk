# Prints each failure in the output of go test, with the first lines of its reason.
function shown(line) { print substr(line, 1, 300) }

/^ *--- FAIL|^panic:|^fatal error:|^WARNING: DATA RACE|^# tidewater/ { shown($0); left = 12; next }
/^FAIL./ { shown($0); left = 0; next }
/^(ok|\?|FAIL)|the log of .* ends:|until then:/ { left = 0 }
/lab seed [0-9]+$/ { if (left > 0) shown($0); next }
left > 0 { shown($0); left-- }

# Stand-ins for the runbook's commands that reach other machines. Each machine is a folder under machines/.

# localize NAME moves the paths in its input into that machine's folder.
localize() { sed -E "s,/(etc|var/lib|usr/bin)/tidewater,$PWD/machines/$1&,g"; }

rsync() {
	local host=${!#} file to
	to=$(localize "${host%%:*}" <<<"${host#*:}")
	for file in "${@:1:$#-1}"; do
		if [[ $file != -* && $file != *.deb ]]; then
			localize "${host%%:*}" <"$file" >"$to.copy" && mv "$to.copy" "$to${file##*/}" || return
		fi
	done
}

ssh() {
	local host=$1
	eval "$(localize "$host" <<<"${*:2}")"
}

apt-get() {
	mkdir -p "machines/$host"/{etc/tidewater,usr/bin}
	ln -sf "$(command -v tidewater)" "machines/$host/usr/bin/"
}

# systemctl runs the command of the real unit. The process holds a lock while it lives, and ends with the test at the latest.
systemctl() {
	local at=machines/$host unit=${!#}
	if [[ $1 =~ stop|restart|disable|kill ]] && ! flock -n "$at/lock" true; then
		kill "-$([[ $1 == kill ]] && echo KILL || echo TERM)" "$(cat "$at/pid")"
		flock "$at/lock" true
	fi
	[[ $1 =~ start|enable ]] || return 0
	local text
	text=$(sed -z "s/\\\\\n//g; s/%i/${unit#*@}/g" "$UNITS/${unit/@*/@}.service" | localize "$host")
	mkdir -p "$at/var/lib/$(sed -n 's/^StateDirectory=//p' <<<"$text")"
	bash -c "exec 9>$at/lock; flock 9; $(sed -nE 's/^Environment=//p; s/^EnvironmentFile=-?(.*)/[ ! -e \1 ] || . \1/p; s/^ExecStart=/exec /p' <<<"$text")" &>>"$at/log" &
	local pid=$!
	echo $pid >"$at/pid"
	(while kill -0 $pid; do kill -0 "$TEST_PID" || kill -KILL $pid; sleep 1; done) &>/dev/null &
	while kill -0 $pid && flock -n "$at/lock" true; do sleep 0.01; done
}

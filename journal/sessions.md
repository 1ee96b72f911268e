# Finding out whether a transaction came in one message

## The problem

A one-message transaction must be run whole, perhaps on another node, and an interactive one must show each result
at once. Which it is shows only later: at its `COMMIT` or `Sync`, or when the client waits. Meanwhile the same
pipeline may `SET`, prepare, close and make savepoints, and those must happen once, and not at all after an error.

## Options

Only the last was built, so there are no numbers for the others.

- **Queue the messages, and interpret them again in each attempt.** Every attempt needs a copy of the session, and an
  adjudicator would need one too.
- **Interpret twice:** a dry run to make the program, and a real one to apply the answer. The two must agree on every
  rule of PostgreSQL's state machine.
- **Interpret once, lazily.** The session does its own part at once, and appends the rest to a program as if it had
  succeeded. Replies wait in line, each with a small immutable copy of the state. Since an error skips the rest of the
  message, undoing is only a return to the copy.

## What travels

The program has each statement's text, and not a hash of it: `SELECT tap($1, $2, $3)` is 22 bytes, and an adjudicator
that is new after a fail-over never has to ask. Parameters go as the client sent them, since only the deciding catalog
knows their types. The columns of a result go as a 4-byte guess, and come back only if it was wrong. A random seed goes
only with statements that have been seen to use one.

At cfadaf9 (the runs on 1 to 4 threads a few commits later), `go test ./internal/server/pgwire -bench .`, on a shared machine, with transactions that cost nothing:

| what | figure |
| --- | --- |
| a call of a function with three parameters | a program of 78 bytes, an answer of 14 |
| `Rerun` of it, with a trivial function's body | 336 ns, no allocation |
| a request over loopback, CPU of client and server together, 2,000 connections | 21 µs on 1 thread, 31 on 2, 39 on 4, and 138 on 32 |
| memory of both ends of a connection | 18 KiB |

The rise with threads was not explained; the work is the same, and the machine was busy. That run also showed two
allocations a request, from variables that a closure on a cold path made escape. A test now holds it at none.

`net.Conn.Read` tries the socket before it waits, which between requests always fails. A connection then stayed inside one
`RawConn.Read` instead, which was not measured by itself. [A poller](wake-ups.md) has since taken its place.

## What it costs

- A mistake in a parameter is reported after `BindComplete`, not in its place, and costs a round trip.
- `COPY FROM` outside `BEGIN` takes two round trips, since its columns must be announced before its data comes.
- A transaction that fails after a savepoint is run a second time, interactively, since the client may return to it.
- A function that reads a setting is not run again beside an adjudicator.

## What we got wrong

- **An error after the commit.** Running a finished portal again is an error, and it was found when the reply was sent.
  So the client saw an error for a transaction that had committed. Ten minutes of fuzzing for crashes could not see
  that. A throw-away test that sent random orders of messages to both Tidewater and PostgreSQL 15 found it within
  5,000 scripts. After the fix, 5 of 25,000 differed in more than the code of an error or a warning: `Describe` in a
  failed transaction succeeds here, and a prepared `EXECUTE` of a name that did not yet exist fails.
- **The limit on connections** counted sockets. A driver that probes for TLS opens two, and was refused by a node with
  room for it. It now counts sessions, and a flood of silent sockets pushes out its own oldest.

The fuzzers of the protocol ran for 6 minutes each (410,000 orders of messages, 577,000 byte strings), and found no bug.

## Many outcomes in one statement

Each `false` from `tidewater.outcome` is a commit, so 200 calls from west took 22.4 s. Calls after the first are now told `false` at once and confirmed together, and a wrong guess runs the
statement again (8ba0dab). The 200 then took 0.63 s, and 120,000 took 1.8 s. Each is one run, the first under `auto` and the second under `spread`. At first a statement could
[act on a wrong guess](bugs/outcome-guess-is-acted-on.md).

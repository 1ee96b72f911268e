"""Reads the samples that `perf` took of nodes, and says to which stage of a commit each belongs."""
import collections
import functools
import re
import subprocess

# A sample belongs to the first stage whose pattern is in its stack.
STAGES = {name: re.compile(pattern) for name, pattern in dict(
    collector=r'gcBgMark|bgsweep|gcAssist|bgscav',
    disk=r'io_wq_worker|^(?!.*runtime[.]).*(pwrite|fdatasync|pipe_)',
    monitor=r'runtime\.sysmon',
    scheduler=r'runtime\.(mcall|schedule|goready|ready|wakep)(;|$)',
    client_write=r'nowait\.\(\*socket\)\.Write',
    client_read=r'nowait\.\(\*socket\)\.Read|pollNow|moveTo',
    store_read=r'Store\)\.(Get|Scan)',
    store_write=r'writeLayer',
    store_merge=r'lsm\.\(\*merge',
    verify=r'storage/verify',
    courier=r'courier',
    send=r'link\)\.(flush|push)|Mesh\)\.Send|Batch\)\.Add|outbox\)',
    spinning=r'crew\.(spin|yieldCore)',
    heirs=r'takeDurable',
    adjudicator=r'internal/adjudicator',
    feeds=r'feedAll',
    voters=r'Logs\)|Reap',
    apply=r'Store\)\.Advance|memtable\)\.settle',
    frontier=r'Follower\)',
    control=r'internal/control',
    gateway=r'Gateway\)\.(Handle|Flush)',
    loop=r'pgwire\.\(\*loop',
    sessions=r'conn\)\.serve',
    receive=r'inbound|UDP|datagram',
    reactor=r'reactor\.',
    other=r'',
).items()}


def read_stacks(folder, pids):
    """Returns how often each stack was seen, for each node."""
    script = subprocess.run(['perf', 'script', '--no-inline', '--pid', pids, '-F', 'pid,ip,sym', '-i', folder + '/samples'], capture_output=True, text=True).stdout
    nodes = {pid: collections.Counter() for pid in pids.split(',')}
    for pid, *frames in (sample.strip().splitlines() for sample in script.split('\n\n') if sample.strip()):
        if pid.split()[0] in nodes:  # perf lets some samples of other processes through.
            nodes[pid.split()[0]][';'.join(frame.split(None, 1)[-1] for frame in reversed(frames))] += 1
    return list(nodes.values())


@functools.cache
def stage_of(stack):
    return next(name for name, pattern in STAGES.items() if pattern.search(stack))

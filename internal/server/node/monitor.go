package node

import (
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/storage/store"
)

// monitorPart is the address of the monitors' messages. A monitor is no core, and takes them on their way.
const monitorPart = actor.Control

func (n *node) newMonitor(p *process) *monitor.Monitor {
	return monitor.New(monitor.Options{
		Board: p.board, Measure: p.engine.(store.Measurer).Measure, Logger: n.Logger, SlowStatement: n.Cluster.SlowStatement,
		Send: func(to cluster.NodeID, message wire.Value) { p.mesh.Send(to, monitorPart, message) },
	})
}

// receive takes a message from the mesh.
func (p *process) receive(from cluster.Process, part actor.Part, message any) {
	if part != monitorPart || !p.monitor.Handle(from.Node, message) {
		p.deliver(from, part, message)
	}
}

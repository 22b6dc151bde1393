package faults

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/lab/faults/host"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// flow is the bytes from one process to another, whichever of them dialed.
type flow struct{ source, destination string }

// environment keeps the conditions of every process. It is safe for concurrent use.
type environment struct {
	cluster   *devcluster.Cluster
	directory string
	processes map[string]devcluster.Process

	mutex      sync.Mutex
	conditions map[string]host.Conditions
	// holdCounts counts the faults that hold each flow.
	holdCounts map[flow]int
}

// updateConditions applies update to the conditions of each named process.
func (e *environment) updateConditions(names []string, update func(*host.Conditions)) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, name := range names {
		conditions := e.conditions[name]
		update(&conditions)
		e.conditions[name] = conditions
	}
	return e.publishConditions(names)
}

func (e *environment) publishConditions(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, host.SaveConditions(e.directory, name, e.conditions[name]))
	}
	return errors.Join(err, e.cluster.Signal(host.ReloadSignal, names...))
}

func listFlows(sources, destinations []string) (flows []flow) {
	for _, source := range sources {
		for _, destination := range destinations {
			flows = append(flows, flow{source, destination})
		}
	}
	return flows
}

func listFlowsBothWays(first, second []string) []flow {
	return append(listFlows(first, second), listFlows(second, first)...)
}

// holdFlows stops flows until releaseFlows.
func (e *environment) holdFlows(flows []flow) error { return e.changeHolds(flows, 1, false) }

// releaseFlows delivers the bytes that were held, or discards them if resets is set.
func (e *environment) releaseFlows(flows []flow, resets bool) error {
	return e.changeHolds(flows, -1, resets)
}

func (e *environment) changeHolds(flows []flow, increment int, resets bool) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	changedNames := map[string]bool{}
	updateLink := func(dialer, listener string) {
		conditions, address := e.conditions[dialer], e.processes[listener].Address
		if address == "" {
			return
		}
		if conditions.Links == nil {
			conditions.Links = map[string]host.Link{}
		}
		link := conditions.Links[address]
		link.HoldsSent, link.HoldsReceived = e.holdCounts[flow{dialer, listener}] > 0, e.holdCounts[flow{listener, dialer}] > 0
		if resets {
			link.ResetCount++
		}
		conditions.Links[address], e.conditions[dialer], changedNames[dialer] = link, conditions, true
	}
	for _, changed := range flows {
		e.holdCounts[changed] += increment
		updateLink(changed.source, changed.destination)
		updateLink(changed.destination, changed.source)
	}
	return e.publishConditions(slices.Collect(maps.Keys(changedNames)))
}

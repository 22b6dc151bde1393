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

func (f flow) reverse() flow { return flow{source: f.destination, destination: f.source} }

// environment keeps the conditions of every process. It is safe for concurrent use.
type environment struct {
	cluster   *devcluster.Cluster
	directory string
	processes map[string]devcluster.Process

	mutex      sync.Mutex
	conditions map[string]host.Conditions
	// holdCounts counts the faults that hold each flow.
	holdCounts  map[flow]int
	impairments map[flow]host.Impairment
}

func newEnvironment(directory string) *environment {
	return &environment{
		directory: directory, conditions: map[string]host.Conditions{},
		holdCounts: map[flow]int{}, impairments: map[flow]host.Impairment{},
	}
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
	return e.changeFlows(flows, resets, func(changed flow) { e.holdCounts[changed] += increment })
}

// setImpairment replaces the impairment of flows.
func (e *environment) setImpairment(flows []flow, impairment host.Impairment) error {
	return e.changeFlows(flows, false, func(changed flow) { e.impairments[changed] = impairment })
}

// changeFlows calls change for each flow, and publishes the links that carry it.
func (e *environment) changeFlows(flows []flow, resets bool, change func(flow)) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	changedNames := map[string]bool{}
	for _, changed := range flows {
		change(changed)
		for _, dialed := range []flow{changed, changed.reverse()} {
			if e.processes[dialed.destination].Address != "" {
				e.updateLink(dialed, resets)
				changedNames[dialed.source] = true
			}
		}
	}
	return e.publishConditions(slices.Collect(maps.Keys(changedNames)))
}

// updateLink updates the connections that the source of dialed opens to its destination.
func (e *environment) updateLink(dialed flow, resets bool) {
	conditions := e.conditions[dialed.source]
	if conditions.Links == nil {
		conditions.Links = map[string]host.Link{}
		e.conditions[dialed.source] = conditions
	}
	listener := e.processes[dialed.destination]
	link := host.Link{
		HoldsSent: e.holdCounts[dialed] > 0, HoldsReceived: e.holdCounts[dialed.reverse()] > 0,
		SentImpairment: e.impairments[dialed], ReceivedImpairment: e.impairments[dialed.reverse()],
		IsDirect:   e.processes[dialed.source].Role == devcluster.RoleGateway && listener.Role == devcluster.RoleNode,
		ResetCount: conditions.Links[listener.Address].ResetCount,
	}
	if resets {
		link.ResetCount++
	}
	conditions.Links[listener.Address] = link
}

package simulation

import (
	"encoding/binary"
	"errors"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
)

func (s *simulation) listProcesses() (processes []*process) {
	for _, member := range s.members {
		if member.process != nil {
			processes = append(processes, member.process)
		}
	}
	return processes
}

// listLeaders includes the processes that wrongly believe that they still lead.
func (s *simulation) listLeaders(group ids.GroupID) (leaders []*process) {
	for _, process := range s.listProcesses() {
		if process.views[group].LeaderTerm != 0 {
			leaders = append(leaders, process)
		}
	}
	return leaders
}

func (s *simulation) chooseGroup() ids.GroupID { return ids.GroupID(s.random.IntN(len(s.histories))) }

func (s *simulation) submitRequest() {
	group := s.chooseGroup()
	targets := s.listLeaders(group)
	if len(targets) == 0 || s.random.IntN(10) == 0 {
		targets = s.listProcesses()
	}
	if len(targets) == 0 {
		return
	}
	if s.random.IntN(4) == 0 {
		choose(s.random, s.listProcesses()...).readOnAnyVoter(group, func() {})
	}
	target := choose(s.random, targets...)
	for range choose(s.random, 1, 1, 4) {
		if s.random.IntN(3) == 0 {
			target.read(group, func() {})
		} else {
			target.propose(group, func() {})
		}
	}
}

func (p *process) propose(group ids.GroupID, onSuccess func()) {
	s, history := p.simulation, p.simulation.histories[group]
	serial := s.commandCount
	s.commandCount++
	command := s.config.Workload.GenerateCommand(
		s.random, group, history.current.rows, clustertime.Time(history.current.state.Time),
	)
	proposal := consensus.NewProposal(append(binary.BigEndian.AppendUint64(nil, serial), command...))
	p.run(func() {
		p.node.Propose(group, proposal, func(result any, err error) {
			switch {
			case errors.Is(err, consensus.ErrOutcomeUnknown):
				s.report["writes_unknown"]++
			case errors.Is(err, consensus.ErrNotLeader):
				s.histories[group].setCommandState(serial, commandRefused)
			case result != serial || s.histories[group].commands[serial] != commandApplied:
				failf("command %d of group %s completed with result %v and error %v", serial, group, result, err)
			default:
				s.report["writes_acknowledged"]++
				onSuccess()
			}
		})
	})
}

func (p *process) read(group ids.GroupID, onSuccess func()) {
	p.checkRead((*consensus.Node).Read, group, onSuccess)
}

func (p *process) readOnAnyVoter(group ids.GroupID, onSuccess func()) {
	p.checkRead((*consensus.Node).ReadOnAnyVoter, group, func() {
		if p.views[group].LeaderTerm == 0 {
			p.simulation.report["follower_reads"]++
		}
		onSuccess()
	})
}

// checkRead checks linearizability: the store must reflect everything that any replica
// had applied, and so every write and read that had completed, at the invocation.
// That is the call of startRead, which a pause defers. The end of a term fails
// its reads, so no read may succeed in another epoch.
func (p *process) checkRead(
	startRead func(*consensus.Node, ids.GroupID, consensus.Completion), group ids.GroupID, onSuccess func(),
) {
	s := p.simulation
	p.run(func() {
		history := s.histories[group]
		if p.epochs[group] > history.epoch {
			history = p.getHistory(group) // A follower can answer before the first leader of an epoch has applied its entry.
		}
		requiredIndex := history.current.state.Index
		startRead(p.node, group, func(_ any, err error) {
			if err != nil {
				return
			}
			if p.epochs[group] != history.epoch {
				failf("read of group %s on %s in epoch %d, expected %d",
					group, p.member.name, p.epochs[group], history.epoch)
			}
			if index := p.stores[group].state.GetIndex(); index < requiredIndex {
				failf("stale read of group %s on %s: index is %d, expected at least %d",
					group, p.member.name, index, requiredIndex)
			}
			s.report["reads"]++
			onSuccess()
		})
	})
}

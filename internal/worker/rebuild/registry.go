package rebuild

import "sync"

// registry is a set that is safe for concurrent use. The zero value is empty.
type registry[Member comparable] struct{ members sync.Map }

func (registry *registry[Member]) addMember(member Member) { registry.members.Store(member, nil) }

func (registry *registry[Member]) removeMember(member Member) { registry.members.Delete(member) }

func (registry *registry[Member]) listMembers() (members []Member) {
	for member := range registry.members.Range {
		members = append(members, member.(Member))
	}
	return members
}

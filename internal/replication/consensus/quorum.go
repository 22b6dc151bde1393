package consensus

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	transitionNone      = pb.VoterTransition_VOTER_TRANSITION_NONE
	transitionPromotion = pb.VoterTransition_VOTER_TRANSITION_PROMOTION
	transitionDemotion  = pb.VoterTransition_VOTER_TRANSITION_DEMOTION
)

func isJoint(configuration *pb.Configuration) bool {
	return slices.ContainsFunc(configuration.GetReplicas(), func(replica *pb.Replica) bool {
		return replica.Transition != transitionNone
	})
}

func countVoters(configuration *pb.Configuration) (voterCount int) {
	for _, replica := range configuration.GetReplicas() {
		if replica.IsVoter {
			voterCount++
		}
	}
	return voterCount
}

// hasQuorum reports whether the voters that satisfy isCounted are a quorum of configuration.
func hasQuorum(configuration *pb.Configuration, isCounted func(*pb.Replica) bool) bool {
	// Each margin is the number of counted voters of one set, minus the number of its other voters.
	var oldMargin, newMargin int
	for _, replica := range configuration.GetReplicas() {
		if !replica.IsVoter {
			continue
		}
		weight := -1
		if isCounted(replica) {
			weight = 1
		}
		if replica.Transition != transitionPromotion {
			oldMargin += weight
		}
		if replica.Transition != transitionDemotion {
			newMargin += weight
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// joinConfigurations returns the joint configuration of previous and next, which differ only in their voters.
func joinConfigurations(previous, next *pb.Configuration) *pb.Configuration {
	joint := proto.CloneOf(next)
	for _, replica := range joint.Replicas {
		switch wasVoter := findReplica(previous, replica.Id).IsVoter; {
		case replica.IsVoter && !wasVoter:
			replica.Transition = transitionPromotion
		case !replica.IsVoter && wasVoter:
			replica.Transition = transitionDemotion
			replica.IsVoter = true
		}
	}
	return joint
}

// completeTransitions returns the configuration that follows joint.
func completeTransitions(joint *pb.Configuration) *pb.Configuration {
	next := proto.CloneOf(joint)
	for _, replica := range next.Replicas {
		replica.IsVoter = replica.IsVoter && replica.Transition != transitionDemotion
		replica.Transition = transitionNone
	}
	return next
}

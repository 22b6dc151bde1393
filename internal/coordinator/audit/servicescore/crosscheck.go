package servicescore

import (
	"math/bits"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// crossChecksPerReport lets four coordinators confirm an outage with one report each.
	crossChecksPerReport = 8
	// confirmingFailureCount of the last 32 cross-checks confirm an outage. The remainder allows
	// for nodes that failed only once. Random losses on a congested link do not reach it.
	confirmingFailureCount = 30
	// crossCheckBudgetShare times Policy.ChallengeBytesPerSecond is the mean rate of cross-checks.
	crossCheckBudgetShare = 0.25
)

// crossChecks holds the results of the coordinators' piece challenges at nodes that fail a
// witness which most nodes fail. Heartbeats show that those nodes have a route to the
// coordinators. So if they fail these too, the witness is not at fault.
type crossChecks struct {
	// results has one bit for each of the last 32, and 1 is a failure.
	results uint32
	// No cross-check is planned before nextAt.
	nextAt clustertime.Time
}

// PlanCrossChecks returns the piece challenges that a coordinator is to execute.
func (tracker *Tracker) PlanCrossChecks(now clustertime.Time) (challenges []Challenge) {
	if now < tracker.crossChecks.nextAt {
		return nil
	}
	var aliases []ids.NodeAlias
	for _, index := range tracker.random.Perm(len(tracker.witnesses)) {
		if witness := tracker.witnesses[index]; witness.failsOnMostNodes {
			aliases = witness.listUnansweredAliases()
			break
		}
	}
	for _, index := range tracker.random.Perm(len(aliases))[:min(len(aliases), crossChecksPerReport)] {
		challenges = append(challenges, Challenge{Alias: aliases[index]})
	}
	return challenges
}

// RecordCrossCheck records the result of a challenge of PlanCrossChecks. It changes no node's score.
func (tracker *Tracker) RecordCrossCheck(
	policy *Policy, node *fleet.Node, result ChallengeResult, now clustertime.Time,
) {
	checks := &tracker.crossChecks
	if policy.ChallengeBytesPerSecond > 0 {
		seconds := float64(result.VerifiedBytes) / (crossCheckBudgetShare * policy.ChallengeBytesPerSecond)
		checks.nextAt = max(checks.nextAt, now).Add(time.Duration(seconds * float64(time.Second)))
	}
	isExcused := node.Facts.HasAny(fleet.Offline) || !result.IsRefused && tracker.IsLoaded(node, now)
	checks.results <<= 1
	if result.VerifiedBytes != result.RequestedBytes && !isExcused {
		checks.results |= 1
	}
}

// applyCrossChecks sets isConfirmed for each witness.
func (tracker *Tracker) applyCrossChecks(policy *Policy, now clustertime.Time) {
	if !slices.ContainsFunc(tracker.witnesses, func(witness *witnessState) bool { return witness.failsOnMostNodes }) {
		tracker.crossChecks.results = 0
	}
	isOutageConfirmed := bits.OnesCount32(tracker.crossChecks.results) >= confirmingFailureCount
	isServed := func(witness *witnessState) bool { return policy.isRecent(witness.servedAt, now) }
	isAnyServed := slices.ContainsFunc(tracker.witnesses, isServed)
	for _, witness := range tracker.witnesses {
		// The outage does not explain why the remaining nodes serve only other witnesses.
		hasOwnFault := isAnyServed && !isServed(witness)
		witness.isConfirmed = isOutageConfirmed && witness.failsOnMostNodes && !hasOwnFault
		if witness.isConfirmed {
			witness.baseline = 0
		}
	}
}

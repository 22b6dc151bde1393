package detection

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/lab/faultynode"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// sharedLine divides its rate equally between the running challenges of the nodes up to lastAlias.
type sharedLine struct {
	lastAlias      ids.NodeAlias
	bytesPerSecond float64
	transfers      map[lineTransferKey]*lineTransfer
}

type lineTransferKey struct {
	alias    ids.NodeAlias
	reporter servicescore.Reporter
}

type lineTransfer struct {
	sentBytes float64
	duration  time.Duration
}

// runStep replaces the modelled results of the line's challenges, which cannot depend on later ones.
func (line *sharedLine) runStep(model *serviceFleet) {
	model.runStep()
	running := map[lineTransferKey]*runningChallenge{}
	for _, reporter := range model.reporters {
		for index := range reporter.challenges {
			challenge := &reporter.challenges[index]
			isUnfinished := challenge.endsAt > model.now && challenge.result.RequestedBytes > rangeBytes
			if challenge.alias <= line.lastAlias && isUnfinished {
				running[lineTransferKey{challenge.alias, reporter.Reporter}] = challenge
			}
		}
	}
	for key, challenge := range running {
		if line.transfers[key] == nil {
			line.transfers[key] = &lineTransfer{}
		}
		transfer, result := line.transfers[key], &challenge.result
		transfer.sentBytes += line.bytesPerSecond * model.getStep().Seconds() / float64(len(running))
		transfer.duration += model.getStep()
		result.Duration = transfer.duration
		result.VerifiedBytes = uint64(transfer.sentBytes) / rangeBytes * rangeBytes
		if uint64(transfer.sentBytes) >= result.RequestedBytes {
			result.VerifiedBytes = result.RequestedBytes
		}
		timeout := model.policy.ResponseTimeout + model.policy.GetTransferTime(result.VerifiedBytes+rangeBytes)
		challenge.endsAt = model.now.Add(time.Hour)
		if result.VerifiedBytes == result.RequestedBytes || transfer.duration >= timeout {
			challenge.endsAt = model.now
			delete(line.transfers, key)
		}
	}
}

// hasVerdictOnSharedLine starts with an outage of the line, which gives all its nodes a score.
func hasVerdictOnSharedLine(seed uint64, lastAlias ids.NodeAlias, bytesPerSecond float64, duration time.Duration) bool {
	nodes := newServiceFleet(rand.New(rand.NewPCG(seed, 2)), settings.Values{}, 4*serviceRegionCount)
	return nodes.hasVerdictOnSharedLine(lastAlias, bytesPerSecond, duration)
}

func (model *serviceFleet) hasVerdictOnSharedLine(lastAlias ids.NodeAlias, bytesPerSecond float64, duration time.Duration) bool {
	model.runFor(time.Minute, 0)
	endOutage := model.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool {
		return alias <= lastAlias
	})
	model.runFor(25*time.Second, 5)
	endOutage()
	line := sharedLine{lastAlias, bytesPerSecond, map[lineTransferKey]*lineTransfer{}}
	for range duration / model.getStep() {
		line.runStep(model)
	}
	return model.unservingCount > 0
}

// measureStallDetection returns the time to the verdict on an unread node, or limit. The node sends only the
// first range of its piece challenges, except for one in servedPeriod.
func measureStallDetection(seed uint64, servedPeriod int, limit time.Duration) time.Duration {
	const cheater = 1
	nodes := newServiceFleet(rand.New(rand.NewPCG(seed, 2)), settings.Values{}, 4*serviceRegionCount)
	lastEndTimes := map[*modelReporter]clustertime.Time{}
	challengeCount := 0
	for nodes.now.Sub(0) < limit && !nodes.members.Nodes.GetFacts(cheater).HasAny(fleet.Unserving) {
		nodes.runStep()
		for _, reporter := range nodes.reporters {
			for index := range reporter.challenges {
				challenge := &reporter.challenges[index]
				if challenge.alias != cheater || challenge.result.RequestedBytes <= rangeBytes ||
					challenge.endsAt == lastEndTimes[reporter] {
					continue
				}
				challengeCount++
				if challengeCount%servedPeriod != 0 {
					challenge.result.VerifiedBytes = rangeBytes
					challenge.endsAt = nodes.now.Add(nodes.policy.ResponseTimeout + nodes.policy.GetTransferTime(2*rangeBytes))
				}
				lastEndTimes[reporter] = challenge.endsAt
			}
		}
	}
	return min(nodes.now.Sub(0), limit)
}

// Each single challenge of the node looks like one of an honest node on a shared line.
func TestUnreadNodeThatStallsEveryOtherPieceLosesHealth(t *testing.T) {
	t.Parallel()
	const detectionLimit = 24 * time.Hour
	for _, servedPeriod := range []int{2, 3, 5, 6, 7} {
		if measureStallDetection(1, servedPeriod, detectionLimit) == detectionLimit {
			t.Errorf("a node that serves 1 in %d piece challenges is healthy after %s, expected a verdict", servedPeriod, detectionLimit)
		}
	}
}

// The line serves one challenge at a time above service.minimum_rate.
func TestChallengesOfNodesThatShareALineDoNotMakeThemUnserving(t *testing.T) {
	const lineNodeCount, trialCount = 3, 50
	for _, bytesPerSecond := range []float64{106_000, 150_000, 250_000} {
		failedTrialCount := 0
		for trial := range uint64(trialCount) {
			if hasVerdictOnSharedLine(trial, lineNodeCount, bytesPerSecond, time.Hour) {
				failedTrialCount++
			}
		}
		if failedTrialCount > 0 {
			t.Errorf("nodes on a line of %.0f B/s became unserving in %d of %d trials, expected 0", bytesPerSecond, failedTrialCount, trialCount)
		}
	}
}

// findVerdictOnSharedLine returns errUnserving if any of 40 trials of 4 hours has a verdict.
func findVerdictOnSharedLine(lineNodeCount ids.NodeAlias, bytesPerSecond float64) error {
	for trial := range uint64(40) {
		if hasVerdictOnSharedLine(trial, lineNodeCount, bytesPerSecond, 4*time.Hour) {
			return fmt.Errorf("trial %d: %w", trial, errUnserving)
		}
	}
	return nil
}

var errUnserving = errors.New("an honest node is unserving")

func TestChallengesOfSixNodesThatShareASlowLineDoNotMakeThemUnserving(t *testing.T) {
	t.Parallel()
	if err := findVerdictOnSharedLine(6, 150_000); err != nil {
		t.Error(err)
	}
}

// The line carries only one challenge at service.minimum_rate (journal/shared-lines.md).
func TestChallengesOfTenNodesOnALineForOneDoNotMakeThemUnserving(t *testing.T) {
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "shared-lines-3", ExpectedError: errUnserving}, func() error {
		return findVerdictOnSharedLine(10, 110_000)
	})
}

func TestNodesThatTrickleTogetherAreUnservingWithinHalfAnHour(t *testing.T) {
	const lastCheater = 12
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, 8*serviceRegionCount)
	nodes.runFor(time.Minute, 0)
	endOutage := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool { return alias <= lastCheater })
	nodes.runFor(25*time.Second, 5)
	endOutage()
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if alias <= lastCheater {
			return delivery{bytesPerSecond: trickleBytesPerSecond}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	nodes.runFor(30*time.Minute, 0)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= lastCheater })
}

// The workers' reads of the node time out, while they receive backgroundBytesPerSecond of repair's responses.
func TestBackgroundReadsMayYieldButNotStall(t *testing.T) {
	const subject = 1
	for name, test := range map[string]struct {
		backgroundBytesPerSecond          float64
		servesRanges, isUrgent, isServing bool
	}{
		"yields":                   {8000, true, false, true},
		"stalls urgent reads":      {8000, true, true, false},
		"trickles":                 {2000, true, false, false},
		"stalls challenged ranges": {8000, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newTestServiceFleet()
			nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
				return alias == subject && byteCount > shareBytes && !test.servesRanges
			})
			for index := range 6 * time.Minute / nodes.getStep() {
				nodes.runStep()
				node := nodes.members.Nodes.GetNode(subject)
				worker := servicescore.Reporter{Role: servicescore.RoleWorker, Name: []string{"first", "second"}[index%2]}
				byteCount := uint64(test.backgroundBytesPerSecond * nodes.getStep().Seconds())
				nodes.tracker.RecordBackgroundLoad(nodes.policy, node, byteCount, nodes.now)
				read := servicescore.NewSingleRead(rangeBytes, false)
				if !test.isUrgent {
					read.BackgroundCount = read.UnservedCount
					read.BackgroundBytes = read.UnservedBytes
				}
				nodes.tracker.RecordReads(nodes.policy, worker, node, read, nodes.now)
			}
			nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == subject && !test.isServing })
		})
	}
}

func TestSlowRouteOfOneGatewayMakesNoNodeUnserving(t *testing.T) {
	t.Parallel()
	const subject = 1
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, 4*serviceRegionCount)
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		if alias == subject && reporter == firstGateway {
			return delivery{bytesPerSecond: trickleBytesPerSecond / 2}
		}
		return deliverHonestly(alias, reporter, byteCount)
	}
	nodes.runFor(72*time.Hour, 0)
	if nodes.unservingCount > 0 {
		t.Errorf("honest nodes got %d verdicts, expected 0", nodes.unservingCount)
	}
}

// The reads of urgent repair time out at the node, as on a line that they fill.
func TestUrgentRepairMakesOnlyANodeUnservingThatStallsExtendedChallenges(t *testing.T) {
	const subject = 1
	for _, servesRanges := range []bool{true, false} {
		nodes := newTestServiceFleet()
		nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, byteCount uint64) bool {
			return alias == subject && byteCount > shareBytes && !servesRanges
		})
		for index := range 6 * time.Minute / nodes.getStep() {
			nodes.runStep()
			node := nodes.members.Nodes.GetNode(subject)
			worker := servicescore.Reporter{Role: servicescore.RoleWorker, Name: []string{"first", "second"}[index%2]}
			nodes.tracker.RecordUrgentLoad(nodes.policy, node, rangeBytes, nodes.now)
			nodes.tracker.RecordReads(nodes.policy, worker, node, servicescore.NewSingleRead(rangeBytes, false), nodes.now)
		}
		nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == subject && !servesRanges })
	}
}

// newFleetWithSharedSubnet puts the nodes up to lastAlias into one subnet.
func newFleetWithSharedSubnet(seed uint64, lastAlias ids.NodeAlias) *serviceFleet {
	nodes := newServiceFleet(rand.New(rand.NewPCG(seed, 2)), settings.Values{}, 8*serviceRegionCount)
	nodes.setSubnets(func(alias ids.NodeAlias) fleet.SubnetID { return fleet.SubnetID(max(alias, lastAlias)) })
	return nodes
}

func (model *serviceFleet) setSubnets(getSubnet func(ids.NodeAlias) fleet.SubnetID) {
	var changed []fleet.Node
	for node := range model.members.Nodes.AllNodes() {
		changed = append(changed, *node)
		changed[len(changed)-1].Subnet = getSubnet(node.Alias)
	}
	model.members.Nodes = model.members.Nodes.WithChanges(1, changed)
}

func TestChallengesOfTenNodesOfOneSubnetOnALineForOneDoNotMakeThemUnserving(t *testing.T) {
	t.Parallel()
	for trial := range uint64(40) {
		if newFleetWithSharedSubnet(trial, 10).hasVerdictOnSharedLine(10, 110_000, 4*time.Hour) {
			t.Errorf("trial %d: %v", trial, errUnserving)
		}
	}
}

// The stalling nodes are unserving first, and their challenges then have the highest priority.
func TestNodesThatStallDoNotWithholdTheChallengesOfTheirSubnet(t *testing.T) {
	t.Parallel()
	const lastStalling, lastCheater = 3, 6
	nodes := newFleetWithSharedSubnet(1, lastCheater)
	deliverHonestly := nodes.deliver
	nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
		switch {
		case alias > lastCheater || byteCount == shareBytes:
			return deliverHonestly(alias, reporter, byteCount)
		case alias > lastStalling:
			return delivery{bytesPerSecond: trickleBytesPerSecond}
		default:
			return delivery{}
		}
	}
	nodes.runFor(90*time.Minute, 0)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= lastCheater })
}

// The slow nodes use up the budget, so their own challenges are rarely affordable.
func TestUnservingNodeDoesNotDelayTheVerdictOnItsSubnetWhileTheBudgetIsShort(t *testing.T) {
	t.Parallel()
	const nodeCount, slowCount, lateCheater = 700, 300, 301
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
	nodes.setSubnets(func(alias ids.NodeAlias) fleet.SubnetID { return fleet.SubnetID(1 + (alias+8)/16) })
	behaviors := map[ids.NodeAlias]faultynode.Behavior{}
	for alias := range ids.NodeAlias(slowCount) {
		behaviors[alias+1] = faultynode.BehaviorTrickle
		nodes.setFact(alias+1, fleet.Unserving, true)
	}
	nodes.setBehaviors(behaviors)
	nodes.policy.ChallengeBytesPerSecond /= 5
	nodes.runFor(10*time.Minute, 0)
	behaviors[lateCheater] = faultynode.BehaviorAuditOnly
	nodes.readPiece(lateCheater, firstGateway, rangeBytes)
	nodes.runFor(2*time.Hour, 0)
	if facts := nodes.members.Nodes.GetFacts(lateCheater); facts.IsHealthy() {
		t.Errorf("facts are %b 2 hours after the first failed read, expected an unserving node", facts)
	}
}

func TestLargeSubnetsRecoverFromAnOutageInMinutes(t *testing.T) {
	t.Parallel()
	const nodeCount, stalledCount = 5000, 750
	nodes := newServiceFleet(rand.New(rand.NewPCG(1, 2)), settings.Values{}, nodeCount)
	nodes.setSubnets(func(alias ids.NodeAlias) fleet.SubnetID { return fleet.SubnetID(1 + alias/16) })
	nodes.policy.ChallengeBytesPerSecond /= 4
	nodes.runFor(time.Minute, 0)
	endFault := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Reporter, _ uint64) bool { return alias <= stalledCount })
	nodes.runFor(15*time.Minute, 50)
	nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias <= stalledCount })
	endFault()
	nodes.runFor(5*time.Minute+30*time.Second, 0)
	nodes.requireUnserving(t, isNoNode)
}

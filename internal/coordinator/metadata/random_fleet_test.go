package metadata

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var randomFleetCount = flag.Uint64("fleets", 300, "number of seeds of TestUploadsAndRepairsInRandomFleets")

// randomFleet runs the real selection, repair policy and state machine on a fleet that changes. Each node has its
// own subnet.
type randomFleet struct {
	*testShard
	random     *rand.Rand
	selector   *placement.Selector
	assessor   *ranking.Assessor
	segmentIDs [][]byte
}

func TestUploadsAndRepairsInRandomFleets(t *testing.T) {
	// These seeds have shown failures that are rarer than 1 in 300.
	seeds := []uint64{
		559, 1363, 1829, 2390, 2581, 2976, 3153, 3175, 3651, 4606, 4867, 6331, 6997, 7124, 8181, 8418, 9917, 10371,
		3268, 5346, 5926, 11408, 11615, 14166, 25831, 39551, 80784, 98305, 106966, 133126, 139134,
	}
	for seed := range *randomFleetCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			group := replicationtest.NewGroup(1, NewStateMachine(StateMachineConfig{}))
			cluster := &randomFleet{
				testShard: &testShard{Group: group, t: t, nodes: &fleet.Table{}},
				random:    rand.New(rand.NewPCG(seed, 0)),
			}
			cluster.addNodes(0)
			for range 6 {
				cluster.checkFleet()
				cluster.changeFleet()
			}
			cluster.checkFleet()
			cluster.checkLastOwners()
			cluster.checkVettedOutage()
		})
	}
}

func (cluster *randomFleet) drawValue(values ...int) int {
	return values[cluster.random.IntN(len(values))]
}

func (cluster *randomFleet) addNodes(facts fleet.Facts) {
	firstRegion := cluster.drawValue(1, 2, 3)
	regionCount := cluster.drawValue(1, 1, 2, 3, 5, 7, 12)
	firstOwner := cluster.drawValue(1, 11)
	ownerCount := cluster.drawValue(0, 0, 1, 2, 5, 6, 7)
	nodes := make([]fleet.Node, cluster.drawValue(10, 20, 40, 60, 84, 90, 200, 500))
	cluster.t.Logf("add %d nodes with facts %d in %d regions from %d, of %d owners from %d",
		len(nodes), facts, regionCount, firstRegion, ownerCount, firstOwner)
	firstAlias := len(cluster.listNodes(func(fleet.Facts) bool { return true })) + 1
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias: ids.NodeAlias(firstAlias + index), Subnet: fleet.SubnetID(firstAlias + index),
			Region: fleet.RegionID(firstRegion + index%regionCount), Facts: facts,
			// No node is empty, so no piece moves for vetting.
			Space: fleet.Space{FreeBytes: 9e11, UsedBytes: 1e11},
		}
		if ownerCount > 0 {
			nodes[index].Owner = fleet.OwnerID(firstOwner + index/regionCount%ownerCount)
		}
	}
	cluster.changeNodes(nodes...)
}

func (cluster *randomFleet) changeFacts(added, removed fleet.Facts, includes func(*fleet.Node) bool) {
	var nodes []fleet.Node
	for node := range cluster.nodes.AllNodes() {
		if includes(node) {
			changed := *node
			changed.Facts = node.Facts&^removed | added
			nodes = append(nodes, changed)
		}
	}
	cluster.t.Logf("%d nodes gain facts %d and lose facts %d", len(nodes), added, removed)
	cluster.changeNodes(nodes...)
}

func (cluster *randomFleet) changeFleet() {
	region := fleet.RegionID(cluster.drawValue(1, 2, 3))
	includes := func(node *fleet.Node) bool { return node.Region == region }
	if percent := cluster.drawValue(0, 0, 5, 15, 30); percent > 0 {
		includes = func(*fleet.Node) bool { return cluster.random.IntN(100) < percent }
	}
	switch cluster.random.IntN(10) {
	case 0:
		cluster.changeFacts(0, fleet.Unvetted, includes)
	case 1:
		cluster.changeFacts(fleet.Disqualified|fleet.OfflineBeyondEveryGrace, 0, includes)
	case 2:
		cluster.changeFacts(fleet.Exiting, 0, includes)
	case 3:
		cluster.changeFacts(fleet.Full, 0, includes)
	case 4:
		cluster.changeFacts(fleet.OfflineBeyondEveryGrace, 0, includes)
	case 5:
		cluster.changeFacts(fleet.Offline, 0, includes)
		cluster.checkFleet()
		cluster.changeFacts(0, fleet.Offline, func(node *fleet.Node) bool {
			return !node.Facts.HasAny(fleet.OfflineBeyondGrace)
		})
	case 6:
		cluster.addNodes(0)
	default:
		cluster.addNodes(fleet.Unvetted)
	}
}

func (cluster *randomFleet) listNodes(includes func(fleet.Facts) bool) (nodes []*fleet.Node) {
	for node := range cluster.nodes.AllNodes() {
		if includes(node.Facts) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (cluster *randomFleet) listHolders(slots *record.Slots, includes func(fleet.Facts) bool) (nodes []*fleet.Node) {
	for _, slot := range slots {
		if node := cluster.nodes.GetNode(slot.Alias); node != nil && includes(node.Facts) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// countOutsideLargest returns the number of nodes outside the lostCount largest regions, at most regionCap of each.
func countOutsideLargest(nodes []*fleet.Node, lostCount, regionCap int) (nodeCount int) {
	sizes := map[fleet.RegionID]int{}
	for _, node := range nodes {
		sizes[node.Region]++
	}
	for _, size := range slices.Sorted(maps.Values(sizes))[:max(len(sizes)-lostCount, 0)] {
		nodeCount += min(size, regionCap)
	}
	return nodeCount
}

func countVettedNodes(nodes []*fleet.Node) (vettedCount int) {
	for _, node := range nodes {
		if !node.Facts.HasAny(fleet.Unvetted) {
			vettedCount++
		}
	}
	return vettedCount
}

func (cluster *randomFleet) checkFleet() {
	cluster.AdvanceTime(time.Millisecond)
	cluster.selector = placement.NewSelector(fleet.View{Nodes: cluster.nodes})
	cluster.assessor = ranking.NewAssessor(fleet.View{Nodes: cluster.nodes})
	cluster.t.Logf("the goals are %+v", cluster.selector.GetGoals())
	cluster.checkUpload()
	for _, id := range cluster.segmentIDs {
		cluster.checkRepair(id)
	}
}

// checkUpload derives from docs/repair.md whether the fleet must take an upload.
func (cluster *randomFleet) checkUpload() {
	goals := cluster.selector.GetGoals()
	healthy := cluster.listNodes(fleet.Facts.IsHealthy)
	targets := cluster.listNodes(fleet.Facts.IsSelectable)
	hasRegionRule := countOutsideLargest(healthy, 2, len(healthy)) > 0 &&
		countOutsideLargest(healthy, 1, len(healthy)) >= ids.MinimumCommitPieces
	registered := cluster.listNodes(func(facts fleet.Facts) bool { return !facts.IsFinal() })
	hasVettedRule := countVettedNodes(registered) >= ids.TotalPieces &&
		countVettedNodes(healthy) >= ids.MinimumCommitPieces
	isSufficient := func(nodes []*fleet.Node, regionCap int) bool {
		return countOutsideLargest(nodes, 0, regionCap) >= ids.MinimumCommitPieces &&
			(!hasRegionRule || countOutsideLargest(nodes, 1, max(regionCap, ids.RequiredPieces)) >= ids.RequiredPieces) &&
			(!hasVettedRule || countVettedNodes(nodes) >= ids.RequiredPieces)
	}
	upload, err := cluster.selector.SelectForUpload(cluster.random)
	if err != nil {
		// Only full nodes can leave too little room under the caps.
		hasFullNodes := len(targets) < len(healthy)
		unowned := slices.DeleteFunc(targets, func(node *fleet.Node) bool { return node.Owner != fleet.NoOwner })
		if isSufficient(unowned, goals.HealthCaps.Region) || (!hasFullNodes && isSufficient(healthy, len(healthy))) {
			cluster.t.Fatalf("SelectForUpload returned %v, expected an upload", err)
		}
		return
	}
	cluster.checkOwnerRoom(upload.Nodes)
	slots := cluster.commitUpload(upload.Nodes)
	if holders := cluster.listHolders(slots, fleet.Facts.IsHealthy); !isSufficient(holders, ids.TotalPieces) {
		cluster.t.Fatalf("the upload has the slots %v, expected it to survive its region and its unvetted holders", slots)
	}
	if stored := cluster.listHolders(slots, fleet.Facts.IsHealthy); len(stored) != len(upload.Nodes) {
		cluster.t.Fatalf("the shard kept %d pieces, expected %d", len(stored), len(upload.Nodes))
	}
	cluster.checkExcessPieces(upload.Nodes)
}

// checkExcessPieces requires that an upload of over 60 pieces has none that adds neither health nor one of 35 survivors.
func (cluster *randomFleet) checkExcessPieces(nodes []*fleet.Node) {
	goals := cluster.selector.GetGoals()
	layout := goals.NewLayout()
	for _, node := range nodes {
		layout.AddHolder(node)
	}
	health := layout.GetHealth(goals.Caps)
	for _, node := range nodes {
		layout.RemoveHolder(node)
		survivorCount := layout.GetSurvival().CountSurvivors(goals.UploadFailures)
		if len(nodes) > goals.SettledHealth && layout.GetHealth(goals.Caps) == health && survivorCount >= ids.MinimumCommitPieces {
			cluster.t.Fatalf("the upload of %d pieces has a health of %d and %d survivors without node %d, expected no piece there",
				len(nodes), health, survivorCount, node.Alias)
		}
		layout.AddHolder(node)
	}
}

// checkLastOwners fills most nodes except those of the owners 1 and 11, and commits one more upload.
func (cluster *randomFleet) checkLastOwners() {
	cluster.changeFacts(fleet.Full, 0, func(node *fleet.Node) bool {
		return node.Owner%10 != 1 && cluster.random.IntN(100) < 90
	})
	cluster.selector = placement.NewSelector(fleet.View{Nodes: cluster.nodes})
	if upload, err := cluster.selector.SelectForUpload(cluster.random); err == nil {
		cluster.checkOwnerRoom(upload.Nodes)
		cluster.AdvanceTime(time.Millisecond)
		cluster.commitUpload(upload.Nodes)
	}
}

// checkVettedOutage takes all vetted nodes offline beyond every grace. After their return, each segment that had 29
// vetted pieces must have 29 again, unless only a health of 60, or 31 pieces outside its largest region, remain.
func (cluster *randomFleet) checkVettedOutage() {
	isRegistered := func(node *fleet.Node) bool { return !node.Facts.IsFinal() }
	isVetted := func(node *fleet.Node) bool { return isRegistered(node) && !node.Facts.HasAny(fleet.Unvetted) }
	repairSegments := func() (isIndependent []bool) {
		cluster.selector = placement.NewSelector(fleet.View{Nodes: cluster.nodes})
		cluster.assessor = ranking.NewAssessor(fleet.View{Nodes: cluster.nodes})
		for _, id := range cluster.segmentIDs {
			cluster.checkRepair(id)
			holders := cluster.listHolders(&cluster.readSegment(id).Slots, fleet.Facts.IsHealthy)
			isIndependent = append(isIndependent, countVettedNodes(holders) >= ids.RequiredPieces)
		}
		return isIndependent
	}
	cluster.changeFacts(0, fleet.Full|fleet.OfflineBeyondEveryGrace, isRegistered)
	wasIndependent := repairSegments()
	cluster.changeFacts(fleet.OfflineBeyondEveryGrace, 0, isVetted)
	repairSegments()
	cluster.changeFacts(0, fleet.OfflineBeyondEveryGrace, isVetted)
	for index, isIndependent := range repairSegments() {
		segment := cluster.readSegment(cluster.segmentIDs[index])
		counts := cluster.assessor.CountSlots(segment)
		holders := cluster.listHolders(&segment.Slots, fleet.Facts.IsHealthy)
		isAtLimit := counts.Health <= cluster.assessor.BackgroundThreshold ||
			countOutsideLargest(holders, 1, ids.TotalPieces) == placement.GuaranteedPieceCount
		if cluster.selector.GetGoals().UploadFailures.HasAny(placement.UnvettedFailure) && wasIndependent[index] && !isIndependent && !isAtLimit {
			cluster.t.Fatalf("the segment has %d vetted pieces after the outage, expected at least 29: %+v",
				countVettedNodes(holders), counts)
		}
	}
}

// checkOwnerRoom requires that the nodes of an accepted upload suffice under an owner cap that ignores full nodes.
func (cluster *randomFleet) checkOwnerRoom(nodes []*fleet.Node) {
	emptyFleet := fleettest.ModifyNodes(cluster.selector.GetView(), func(node *fleet.Node) {
		node.Facts &^= fleet.Full
	})
	ownerCap := cmp.Or(placement.NewGoals(emptyFleet).CommitOwnerCap, ids.TotalPieces)
	nodeCounts := map[fleet.OwnerID]int{}
	pieceCount := len(nodes)
	for _, node := range nodes {
		if node.Owner != fleet.NoOwner {
			nodeCounts[node.Owner]++
			pieceCount = min(pieceCount, len(nodes)-nodeCounts[node.Owner]+ownerCap)
		}
	}
	if pieceCount < ids.MinimumCommitPieces {
		cluster.t.Fatalf("an owner cap of %d admits %d pieces, expected a refusal of the upload", ownerCap, pieceCount)
	}
}

func (cluster *randomFleet) commitUpload(nodes []*fleet.Node) *record.Slots {
	segment, err := record.Decode(ids.SegmentID{}, cluster.encodeRecord(1, len(nodes)))
	cluster.expectError(err, nil)
	for number, node := range nodes {
		segment.Slots[number].Alias = node.Alias
	}
	encoded, err := segment.Encode()
	cluster.expectError(err, nil)
	put := cluster.newPut(fmt.Sprint(len(cluster.segmentIDs)), &shardpb.NewContent{Record: encoded})
	cluster.expectMutation(put, nil)
	cluster.segmentIDs = append(cluster.segmentIDs, put.GetId())
	return &cluster.readSegment(put.GetId()).Slots
}

// checkRepair runs the jobs of one segment until it needs none.
func (cluster *randomFleet) checkRepair(id []byte) {
	const maxJobCount = 10
	before := cluster.readSegment(id)
	segment := before
	plan := cluster.assessor.PlanSlots(&segment.Slots, 0)
	if plan.Counts.IsUnrecoverable() {
		return
	}
	for jobCount := 0; plan.Action.IsQueued(); jobCount++ {
		if jobCount == maxJobCount {
			cluster.t.Fatalf("the segment is queued after %d jobs: %+v", jobCount, plan)
		}
		previousSlots := &segment.Slots
		cluster.runJob(segment, plan)
		segment = cluster.readSegment(id)
		previous := plan
		plan = cluster.assessor.PlanSlots(&segment.Slots, 0)
		// The order of the goals: 31 survivors, a health of 60, 35 survivors, and the highest health.
		gainsSurvivors := func(maxCount int) bool {
			return cluster.countSurvivors(&segment.Slots, maxCount) > cluster.countSurvivors(previousSlots, maxCount)
		}
		minHealth := previous.Counts.Health
		if gainsSurvivors(placement.GuaranteedPieceCount) {
			minHealth = min(minHealth, cluster.assessor.Threshold)
		} else if gainsSurvivors(ids.MinimumCommitPieces) {
			minHealth = min(minHealth, cluster.assessor.BackgroundThreshold)
		}
		lowersHealth := plan.Counts.Health < minHealth
		if lowersHealth || plan.Counts.Retrievable < previous.Counts.Retrievable {
			cluster.t.Fatalf("the job %+v lowered the counts to %+v", previous, plan.Counts)
		}
	}
	cluster.checkFinalHealth(&segment.Slots, plan.Assessment)
	cluster.checkVettedPieces(&before.Slots, &segment.Slots)
	cluster.checkDominantRegion(&before.Slots, &segment.Slots)
	keptCount := cluster.assessor.AssessSlots(&before.Slots, 0).Counts.Kept
	if plan.Counts.Kept < keptCount && plan.Counts.Health > cluster.assessor.BackgroundThreshold {
		cluster.t.Fatalf("jobs replaced some of %d kept slots and left %+v, expected a health of at most 60",
			keptCount, plan.Counts)
	}
}

// countSurvivors sums the pieces that remain after each failure, up to maxCount of each.
func (cluster *randomFleet) countSurvivors(slots *record.Slots, maxCount int) (survivorCount int) {
	goals := cluster.selector.GetGoals()
	layout := goals.NewLayout()
	for _, node := range cluster.listHolders(slots, fleet.Facts.IsHealthy) {
		layout.AddHolder(node)
	}
	for _, failure := range placement.AllFailures {
		survivorCount += min(layout.GetSurvival().CountSurvivors(failure&goals.Failures), maxCount)
	}
	return survivorCount
}

// checkDominantRegion requires that no job takes a region beyond the 45 pieces of an upload, or beyond 49 for the
// last of 35 survivors of another failure. It exempts a segment that needs the pieces for the first 31 of those, cannot
// survive that region anyway, or has no room elsewhere.
func (cluster *randomFleet) checkDominantRegion(before, after *record.Slots) {
	goals := cluster.selector.GetGoals()
	holders := cluster.listHolders(after, fleet.Facts.IsHealthy)
	if !goals.Failures.HasAny(placement.RegionFailure) || goals.Caps.Region < ids.TotalPieces {
		return
	}
	layout := goals.NewLayout()
	addedCounts := map[fleet.RegionID]int{}
	pieceCounts := map[fleet.RegionID]int{}
	previousHolders := cluster.listHolders(before, fleet.Facts.IsHealthy)
	for _, node := range holders {
		layout.AddHolder(node)
		pieceCounts[node.Region]++
		if !slices.Contains(previousHolders, node) {
			addedCounts[node.Region]++
		}
	}
	maxPieceCount := ids.TotalPieces - ids.MinimumCommitPieces
	switch survivorCount := layout.GetSurvival().CountSurvivors(goals.Failures &^ placement.RegionFailure); {
	case survivorCount <= placement.GuaranteedPieceCount:
		return
	case survivorCount <= ids.MinimumCommitPieces:
		maxPieceCount = ids.TotalPieces - placement.GuaranteedPieceCount
	}
	for region, addedCount := range addedCounts {
		hasRoom := func(node *fleet.Node) bool {
			return node.Region != region && layout.HasRoom(node) && layout.HasOwnerRoom(node)
		}
		isOutside := func(node *fleet.Node) bool { return node.Region != region }
		previousCount := len(slices.DeleteFunc(slices.Clone(previousHolders), isOutside))
		canSurvive := ids.TotalPieces-previousCount >= ids.RequiredPieces
		if canSurvive && pieceCounts[region] > maxPieceCount && slices.ContainsFunc(cluster.listNodes(fleet.Facts.IsSelectable), hasRoom) {
			cluster.t.Fatalf("%d new pieces gave region %d %d, expected at most %d while other regions have room",
				addedCount, region, pieceCounts[region], maxPieceCount)
		}
	}
}

// runJob selects and commits as a worker does, whose pieces are stored in any order.
func (cluster *randomFleet) runJob(segment *record.Segment, plan ranking.Plan) {
	targets := plan.SelectTargets(&segment.Slots, cluster.selector, cluster.random)
	change := SegmentChange{Segment: segment.ID, Deadline: cluster.GetTime()}
	for _, index := range cluster.random.Perm(len(targets)) {
		if targets[index] != nil {
			replacement := Replacement{NewSlotRef(segment, plan.Slots[index]), targets[index].Alias}
			change.Replacements = append(change.Replacements, replacement)
		}
	}
	if len(change.Replacements) < plan.MinTargetCount {
		return
	}
	outcomes, err := ChangeSegments(cluster.t.Context(), cluster, ChangeBatch{Segments: []SegmentChange{change}})
	cluster.expectError(err, nil)
	if outcomes[0].CountReplaced() == 0 {
		cluster.t.Fatalf("the shard refused every piece of %+v: %v", plan, outcomes)
	}
}

func (cluster *randomFleet) checkFinalHealth(slots *record.Slots, assessment ranking.Assessment) {
	counts := assessment.Counts
	healthy := cluster.listNodes(fleet.Facts.IsHealthy)
	hasFullNodes := len(cluster.listNodes(fleet.Facts.IsSelectable)) < len(healthy)
	roomCount := countOutsideLargest(healthy, 0, cluster.selector.GetGoals().HealthCaps.Region)
	isInjured := counts.Health+counts.Kept < cluster.assessor.Threshold
	if isInjured && !hasFullNodes && roomCount >= cluster.assessor.Threshold {
		cluster.t.Fatalf("the segment stays injured with room for %d pieces: %+v", roomCount, assessment)
	}
	hasGuarantee := placement.CheckTwoRegionGuarantee(cluster.selector.GetView()) == nil
	pieceCount := countOutsideLargest(cluster.listHolders(slots, isHealthyOrWithinGrace), 2, ids.TotalPieces)
	isSettled := assessment.Priority == ranking.PriorityNone && counts.Exiting == 0
	if hasGuarantee && isSettled && pieceCount < placement.GuaranteedPieceCount {
		cluster.t.Fatalf("%d pieces are outside the two largest regions, expected at least 31", pieceCount)
	}
}

func isHealthyOrWithinGrace(facts fleet.Facts) bool {
	return facts.IsHealthy() || facts.IsWithinGrace()
}

// checkVettedPieces requires that no job makes a segment depend on unvetted nodes while the fleet has 80 vetted ones,
// and enough of them have room. A health of 60 takes precedence, and so do offline slots beyond the grace or those
// that an urgent repair replaces. checkVettedOutage covers their return.
func (cluster *randomFleet) checkVettedPieces(before, after *record.Slots) {
	isBeyondGrace := func(facts fleet.Facts) bool { return facts.IsOnlyOffline() && !facts.IsWithinGrace() }
	previous := cluster.assessor.AssessSlots(before, 0)
	hasReplacedSlotsUrgently := previous.Priority == ranking.PriorityUrgent &&
		previous.Counts.Kept > cluster.assessor.AssessSlots(after, 0).Counts.Kept
	if countVettedNodes(cluster.listNodes(isHealthyOrWithinGrace)) < ids.TotalPieces ||
		len(cluster.listHolders(after, isBeyondGrace)) > 0 || hasReplacedSlotsUrgently ||
		cluster.assessor.AssessSlots(after, 0).Counts.Health == cluster.assessor.BackgroundThreshold {
		return
	}
	listedCount := countVettedNodes(cluster.listHolders(before, func(fleet.Facts) bool { return true }))
	remainingCount := countVettedNodes(cluster.listHolders(after, isHealthyOrWithinGrace))
	targetCount := countVettedNodes(cluster.listNodes(func(facts fleet.Facts) bool { return facts&^fleet.Offline == 0 }))
	isUnvetted := func(facts fleet.Facts) bool { return facts.HasAny(fleet.Unvetted) }
	previousHolders := cluster.listHolders(before, isUnvetted)
	hasUnvettedTarget := slices.ContainsFunc(cluster.listHolders(after, isUnvetted), func(node *fleet.Node) bool {
		return !slices.Contains(previousHolders, node)
	})
	if hasUnvettedTarget && min(listedCount, targetCount) >= ids.RequiredPieces && remainingCount < ids.RequiredPieces {
		cluster.t.Fatalf("jobs left %d of %d vetted pieces with %d vetted targets, expected at least 29: %+v became %+v",
			remainingCount, listedCount, targetCount,
			cluster.assessor.AssessSlots(before, 0), cluster.assessor.AssessSlots(after, 0))
	}
}

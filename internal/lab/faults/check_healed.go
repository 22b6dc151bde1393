package faults

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const verdictFacts = fleet.Suspended | fleet.Disqualified

// waitForHealth reports a violation unless the cluster recovers within HealTimeout.
func (r *run) waitForHealth(ctx context.Context) {
	startedAt := time.Now()
	r.wasEmptyWhileUnserving = map[string]bool{}
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	err := poll.WaitUntil(ctx, pollInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, 2*observationTimeout)
		defer cancel()
		err := r.checkHealth(ctx)
		if err != nil {
			r.report.LastToHeal = err.Error()
		}
		return err
	})
	r.report.expect(CheckLiveness, err == nil, "the cluster did not recover in %s: %v", r.options.HealTimeout, err)
	r.report.HealSeconds = time.Since(startedAt).Seconds()
}

func (r *run) checkHealth(ctx context.Context) error {
	for _, process := range r.environment.processes {
		if process.MetricsAddress != "" {
			if _, err := process.FetchPage(ctx, "/ready"); err != nil {
				return err
			}
		}
	}
	nodes, err := r.Admin.ListNodes(ctx)
	if err != nil {
		return err
	}
	// The next loop ends at the first node that has not recovered, so it may not reach a cheater.
	for _, node := range nodes {
		if name := r.nodes[node.Alias].Name; slices.Contains(r.schedule.Cheaters, name) {
			r.recordCheater(name, node.Facts, node.PieceCount)
		}
	}
	exitingNodes := r.schedule.ListTargets(schedule.KindExit)
	for _, node := range nodes {
		name := r.nodes[node.Alias].Name
		isRecovered := node.State == fleet.StateOnline && node.AuditsPending == 0
		switch {
		case slices.Contains(r.schedule.Cheaters, name):
			isRecovered = r.isCaught(name, node.Facts)
		case r.isDamaged[node.Alias]:
			isRecovered = true
		case slices.Contains(exitingNodes, name):
			isRecovered = node.State == fleet.StateExited
		}
		if !isRecovered {
			return fmt.Errorf("%s is %s with %d pieces, %d pending challenges and %d failed audits",
				name, node.State, node.PieceCount, node.AuditsPending, node.AuditsFailed)
		}
	}
	status, err := r.Admin.GetStatus(ctx)
	if err == nil && (!status.IsComplete() || status.Segments.BelowThreshold > 0) {
		return fmt.Errorf("segments %+v, repair %+v, alerts %v", status.Segments, status.Repair, status.Alerts)
	}
	if err == nil {
		r.report.SegmentsRepaired = status.Repair.SegmentsRepaired
	}
	return err
}

// checkVerdicts relies on the failure count, which never decreases.
func (r *run) checkVerdicts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	nodes, err := r.Admin.ListNodes(ctx)
	for _, node := range nodes {
		name := r.nodes[node.Alias].Name
		hasVerdict := node.Facts.HasAny(verdictFacts)
		if slices.Contains(r.schedule.Cheaters, name) {
			isCaught := r.isCaught(name, node.Facts)
			r.report.expect(CheckCheaterCaught, isCaught, "the cheater %s", r.describeNode(ctx, node, !isCaught))
		} else if isPenalised := hasVerdict || node.AuditsFailed > 0; !r.isDamaged[node.Alias] {
			r.report.expect(CheckHonestNode, !isPenalised, "the honest %s", r.describeNode(ctx, node, isPenalised))
		}
	}
	return err
}

func (r *run) describeNode(ctx context.Context, node admin.Node, includesHistory bool) string {
	text := fmt.Sprintf("%s is %s after %d passed and %d failed audits",
		r.nodes[node.Alias].Name, node.State, node.AuditsPassed, node.AuditsFailed)
	if includesHistory {
		audit, _ := r.getNodeAudit(ctx, node.Alias) // The description is useful without it.
		text += fmt.Sprintf(": %.1500v", audit.GetHistory())
	}
	return text
}

// checkPieces reads every piece that the records list on an honest node.
func (r *run) checkPieces(ctx context.Context) error {
	defer r.BypassLinks()()
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	readRecords := verify.NewClusterSource(r.Router, verify.Scope{})
	result, err := verify.VerifySegments(
		ctx,
		verify.Config{Cluster: r.Fleet, Pool: pool},
		func(ctx context.Context, visit func([]record.View) error) error {
			return readRecords(ctx, func(page []record.View) (err error) {
				for index := range page {
					if page[index], err = r.removeDamagedHolders(page[index]); err != nil {
						return err
					}
				}
				return visit(page)
			})
		},
	)
	if err == nil {
		r.report.countCases(CheckPiecesPresent, int(result.VerifiedPieces))
		r.report.expect(
			CheckPiecesPresent,
			result.MissingPieces+result.CorruptPieces+result.UnreadPieces == 0 && result.Unrecoverable == 0,
			"the pieces listed on honest nodes gave %+v",
			result,
		)
	}
	return err
}

func (r *run) removeDamagedHolders(view record.View) (record.View, error) {
	segment := view.ToSegment()
	for number, slot := range segment.Slots {
		// Reconciliation marks the pieces that honest nodes have collected since the backup.
		if r.isDamaged[slot.Alias] || r.isRestored && slot.Lost {
			segment.Slots[number] = record.Slot{}
		}
	}
	encoded, err := segment.Encode()
	if err != nil {
		return view, err
	}
	return record.NewView(segment.ID, encoded)
}

var (
	crashPattern    = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)
	fullDiskPattern = regexp.MustCompile(`no space left on device`)
	// Every process has valid credentials.
	denialPattern = regexp.MustCompile(`(?m)^.*(permission denied|unauthenticated).*`)
	filterPattern = regexp.MustCompile(`trashed=(\d+) restored=\d+ purged=(\d+)`)
)

// checkLogs looks for crashes and denials, and counts the work of garbage collection.
func (r *run) checkLogs() error {
	for name, process := range r.environment.processes {
		content, err := os.ReadFile(r.GetLogPath(name))
		if err != nil {
			return err
		}
		for _, crash := range crashPattern.FindAll(content, -1) {
			r.report.expect(
				CheckNoCrash,
				process.Role == devcluster.RoleCoordinator && fullDiskPattern.Match(crash),
				"%s logged %q",
				name,
				crash,
			)
		}
		denial := denialPattern.Find(content)
		r.report.expect(CheckNoWrongRefusal, denial == nil, "%s logged %.400s", name, denial)
		for _, match := range filterPattern.FindAllStringSubmatch(string(content), -1) {
			trashedCount, _ := strconv.Atoi(match[1]) // The pattern matches only digits.
			purgedCount, _ := strconv.Atoi(match[2])
			r.report.PiecesTrashed += trashedCount
			r.report.PiecesPurged += purgedCount
		}
	}
	return nil
}

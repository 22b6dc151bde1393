package accounting

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const month = millisecondsPerMonth * time.Millisecond

// fixture is a ledger in which every node and account holds one terabyte in a million items.
type fixture struct {
	*Service
	t     testing.TB
	group *testGroup
	// report is that of each of two shards.
	report *repairpb.ShardReport
}

// testGroup has a wall clock that only the test changes, and lets it act around each proposal.
type testGroup struct {
	*replicationtest.Group
	wallTime time.Time
	// beforePropose, if set, fails the proposal by returning an error.
	beforePropose     func() error
	proposalDurations []time.Duration
}

func (group *testGroup) GetWallTime() time.Time { return group.wallTime }

func (group *testGroup) Propose(ctx context.Context, command []byte) (any, error) {
	if group.beforePropose != nil {
		if err := group.beforePropose(); err != nil {
			return nil, err
		}
	}
	startedAt := time.Now()
	result, err := group.Group.Propose(ctx, command)
	group.proposalDurations = append(group.proposalDurations, time.Since(startedAt))
	return result, err
}

func newFixture(t testing.TB, nodeCount, accountCount int) *fixture {
	core := control.NewState()
	state := Register(core)
	control.AddModule(core, control.TagAudit, factModule{})
	groups := replicationtest.NewGroups(0, func(ids.GroupID) replication.StateMachine { return core })
	report := &repairpb.ShardReport{
		Nodes:    &repairpb.NodeUsage{PieceCounts: []uint64{0}, PieceBytes: []uint64{0}},
		Accounts: &repairpb.AccountUsage{},
	}
	group := &testGroup{
		Group: groups.GetTestGroup(ids.ControlGroup), wallTime: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC),
	}
	f := &fixture{t: t, group: group, report: report, Service: NewService(Config{
		Groups: groups, State: state,
		FetchReports: func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
			return []*repairpb.ShardReport{report, report}, nil
		},
	})}
	f.Service.group = group
	digest := control.DigestJoinSecret(nil)
	f.proposeOperatorCommand(
		&controlpb.OperatorCommand{
			Operation: &controlpb.OperatorCommand_CreateJoinToken{
				CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest},
			},
		},
	)
	for index := range nodeCount {
		id := ids.NodeID{byte(index), byte(index >> 8)}
		f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			NodeId: id[:], TokenDigest: digest, Address: fmt.Sprint("127.0.0.1:", index+1), ObservedIp: "127.0.0.1",
		}}})
		report.Nodes.PieceCounts = append(report.Nodes.PieceCounts, 500_000)
		report.Nodes.PieceBytes = append(report.Nodes.PieceBytes, bytesPerTerabyte/2)
	}
	for index := range uint64(accountCount) {
		f.proposeOperatorCommand(
			&controlpb.OperatorCommand{
				Operation: &controlpb.OperatorCommand_CreateAccount{
					CreateAccount: &controlpb.CreateAccount{Name: fmt.Sprint("account-", index)},
				},
			},
		)
		usage := report.Accounts
		usage.AccountIds = append(usage.AccountIds, index+1)
		usage.SegmentCounts = append(usage.SegmentCounts, 500_000)
		usage.PlaintextBytes = append(usage.PlaintextBytes, bytesPerTerabyte/2)
	}
	f.recordAfter(0)
	return f
}

func (f *fixture) requireNoError(_ any, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) proposeCommand(command *controlpb.Command) {
	f.requireNoError(control.ProposeCore(f.t.Context(), f.group.Group, command))
}

func (f *fixture) proposeOperatorCommand(command *controlpb.OperatorCommand) {
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
}

func (f *fixture) setSetting(name, value string) {
	f.proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{
		SetSettings: &controlpb.SetSettings{Overrides: map[string]string{name: value}},
	}})
}

func (f *fixture) recordAfter(duration time.Duration) {
	f.group.AdvanceTime(duration)
	f.requireNoError(nil, f.recordInterval(f.t.Context(), f.config.State.getOpenPeriod(), false))
}

func (f *fixture) reloadState() {
	core := control.NewState()
	f.config.State = Register(core)
	control.AddModule(core, control.TagAudit, factModule{})
	f.group.Reload(core)
}

func (f *fixture) getFirstEntry(periodNumber uint64, kind ledgerpb.PartyKind) *ledgerpb.Entry {
	statement, err := f.GetStatement(
		f.t.Context(), &ledgerpb.GetStatementRequest{PeriodNumber: periodNumber, Kind: kind},
	)
	f.requireNoError(nil, err)
	return statement.Lines[0].Entry
}

func TestMonthAtChangingPricesIsExactAndClosesItself(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.setSetting("accounting.period", "30d")
	const intervalCount = 1000
	for index := range intervalCount {
		if index == intervalCount/2 {
			f.setSetting("accounting.node_pay_per_tb_month", "2.5")
			f.reloadState()
		}
		f.recordAfter(month / intervalCount)
	}
	f.reloadState()
	status := &nodepb.GetStatusResponse{}
	f.config.State.FillNodeStatus(1, status)
	earnings := status.Earnings
	if earnings.ClosedMicrounits != 2_000_000 || earnings.PeriodMicrounits != 0 ||
		status.PaidBytes != bytesPerTerabyte {
		t.Errorf("node status is %v, expected one terabyte and 2.00 in closed periods", status)
	}
	charge := GetMicrounits(f.getFirstEntry(1, ledgerpb.PartyKind_PARTY_KIND_ACCOUNT))
	if charge.Int64() != 11_000_000 {
		t.Errorf("the charge is %d microunits, expected 6.00 for bytes and 5.00 for segments", charge)
	}
	if usedBytes := f.config.State.core.GetAccount(1).UsedBytes; usedBytes != bytesPerTerabyte {
		t.Errorf("the account uses %d bytes, expected %d", usedBytes, bytesPerTerabyte)
	}
}

// Facts change, and leaders fail, before and between the entries of an interval.
func TestNodeEarnsForExactlyItsPaidTime(t *testing.T) {
	f := newFixture(t, 1, 1)
	random := rand.New(rand.NewPCG(4, 4))
	errLeaderFailed := errors.New("the leader has failed")
	isOnline := true
	var paidMilliseconds, totalMilliseconds uint64
	// paidUntil maps a control time in milliseconds to the paid time before it.
	paidUntil := map[int64]uint64{}
	f.group.beforePropose = func() error {
		for range random.IntN(4) {
			isOnline = random.IntN(2) == 0
			f.setOnline(isOnline)
			step := random.Uint64N(10_000)
			f.group.AdvanceTime(time.Duration(step) * time.Millisecond)
			totalMilliseconds += step
			if isOnline {
				paidMilliseconds += step
			}
		}
		paidUntil[f.group.GetTime().Milliseconds()] = paidMilliseconds
		if random.IntN(5) == 0 {
			return errLeaderFailed
		}
		return nil
	}
	for range 1000 {
		err := f.recordInterval(t.Context(), f.config.State.getOpenPeriod(), false)
		if errors.Is(err, errLeaderFailed) {
			f.reloadState()
			continue
		}
		f.requireNoError(nil, err)
		f.requireMeteredTime(getNodeParty(1), paidUntil[f.config.State.getOpenPeriod().EndTime])
	}
	f.group.beforePropose = nil
	f.recordAfter(0) // May complete a pending interval.
	f.recordAfter(0)
	f.requireMeteredTime(getNodeParty(1), paidMilliseconds)
	f.requireMeteredTime(party{kindAccount, 1}, totalMilliseconds)
}

// setOnline changes the first node.
func (f *fixture) setOnline(isOnline bool) {
	update := &controlpb.UpdateLiveness{Offline: []uint32{1}}
	if isOnline {
		update = &controlpb.UpdateLiveness{Online: []uint32{1}}
	}
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_UpdateLiveness{UpdateLiveness: update}})
}

func (f *fixture) requireMeteredTime(owner party, milliseconds uint64) {
	f.t.Helper()
	actual := DecodeInteger(f.config.State.entries[owner].GetByteMilliseconds())
	if expected := multiplyExactly(bytesPerTerabyte, milliseconds); actual.Cmp(expected) != 0 {
		f.t.Fatalf("party %v has %d byte-milliseconds, expected %d", owner, actual, expected)
	}
}

func TestRepeatedAndPausedIntervalsAreRejected(t *testing.T) {
	f := newFixture(t, 1, 0)
	stale := f.config.State.getOpenPeriod()
	f.recordAfter(time.Hour)
	if err := f.recordInterval(t.Context(), stale, true); !errors.Is(err, controlerror.ErrConflict) {
		t.Errorf("a repeated interval returned %v, expected %v", err, controlerror.ErrConflict)
	}
	f.setSetting("accounting.paused", "true")
	if _, err := f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{PeriodNumber: 1}); !errors.Is(err, ErrPaused) {
		t.Errorf("a close while paused returned %v, expected %v", err, ErrPaused)
	}
}

func TestLargestInputsDoNotOverflow(t *testing.T) {
	const largest = math.MaxUint64
	entry := new(accumulator).accrueEntry(
		nil, holding{byteCount: largest}, millisecondsPerMonth, prices{perTerabyte: largest},
	)
	expected := new(big.Int).Quo(multiplyExactly(largest, largest), big.NewInt(bytesPerTerabyte))
	if actual := GetMicrounits(entry); actual.Cmp(expected) != 0 || saturateInt64(actual) != math.MaxInt64 {
		t.Errorf("the amount is %d, expected %d", actual, expected)
	}
}

// The longest entry of an interval is the time for which the control group applies nothing else.
func BenchmarkRecordInterval(b *testing.B) {
	f := newFixture(b, 20_000, 60_000)
	for _, closesPeriod := range []bool{false, true} {
		b.Run(fmt.Sprint("closesPeriod=", closesPeriod), func(b *testing.B) {
			f.group.proposalDurations = nil
			for b.Loop() {
				f.group.AdvanceTime(time.Minute)
				f.requireNoError(nil, f.recordInterval(b.Context(), f.config.State.getOpenPeriod(), closesPeriod))
			}
			durations := slices.Sorted(slices.Values(f.group.proposalDurations))
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "ms/median-entry")
			b.ReportMetric(slices.Max(durations).Seconds()*1000, "ms/longest-entry")
		})
	}
}

func multiplyExactly(left, right uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(left), new(big.Int).SetUint64(right))
}

package reachability

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

type linkFault struct {
	delay time.Duration
	// ownDelay is what the coordinator states.
	ownDelay time.Duration
	err      error
}

// fakeCluster has the coordinators a, b and c.
type fakeCluster struct {
	mutex      sync.Mutex
	faults     map[string]linkFault
	lastReport []string
	// reportedCount is the number of reports that named a coordinator.
	reportedCount int
}

type fakeConnection struct {
	grpc.ClientConnInterface
	cluster *fakeCluster
	name    string
}

func (*fakeCluster) ListMembers() []string { return []string{"a", "b", "c"} }

func (c *fakeCluster) GetConnection(_ context.Context, name string) (grpc.ClientConnInterface, error) {
	return fakeConnection{cluster: c, name: name}, nil
}

func (c fakeConnection) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c.cluster.mutex.Lock()
	c.cluster.lastReport = request.(*clusterpb.ReportLinksRequest).UnreachableCoordinators
	if len(c.cluster.lastReport) > 0 {
		c.cluster.reportedCount++
	}
	fault := c.cluster.faults[c.name]
	c.cluster.mutex.Unlock()
	if err := poll.SleepFor(ctx, time.Millisecond+fault.delay); err != nil {
		return err
	}
	response.(*clusterpb.ReportLinksResponse).OwnDelayNanos = int64(fault.ownDelay)
	return fault.err
}

// getReportAfterFaults returns the last report 5 s after faults have replaced the earlier ones.
func (c *fakeCluster) getReportAfterFaults(faults map[string]linkFault) []string {
	c.mutex.Lock()
	c.faults = faults
	c.mutex.Unlock()
	time.Sleep(5 * time.Second)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastReport
}

func TestOnlyLinksThatAreWorseThanTheOthersAreReported(t *testing.T) {
	slow := linkFault{delay: 300 * time.Millisecond}
	refusing := linkFault{err: status.Error(codes.Unavailable, "")}
	for name, test := range map[string]struct {
		faults   map[string]linkFault
		expected []string
	}{
		"silent":             {map[string]linkFault{"b": {delay: time.Hour}}, []string{"b"}},
		"refusing":           {map[string]linkFault{"b": refusing}, []string{"b"}},
		"slow":               {map[string]linkFault{"b": slow}, []string{"b"}},
		"one of two slow":    {map[string]linkFault{"a": refusing, "b": slow}, []string{"a"}},
		"overloaded":         {map[string]linkFault{"b": {delay: slow.delay, ownDelay: slow.delay / 3}}, nil},
		"all slow, unevenly": {map[string]linkFault{"a": slow, "b": slow, "c": {delay: 4 * slow.delay}}, nil},
		"all slow":           {map[string]linkFault{"a": slow, "b": slow, "c": slow}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := &fakeCluster{}
				go ReportLinks(t.Context(), cluster, FailedAndSlowLinks)
				before := cluster.getReportAfterFaults(nil)
				during := cluster.getReportAfterFaults(test.faults)
				after := cluster.getReportAfterFaults(nil)
				if before != nil || after != nil || !slices.Equal(during, test.expected) {
					t.Errorf("reports were %v, %v and %v, expected [], %v and []", before, during, after, test.expected)
				}
			})
		})
	}
}

func TestWorkerReportsATimeoutButNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		go ReportLinks(t.Context(), cluster, FailedLinks)
		delayed := cluster.getReportAfterFaults(map[string]linkFault{"b": {delay: time.Second}})
		timedOut := cluster.getReportAfterFaults(map[string]linkFault{"b": {delay: time.Hour}})
		if delayed != nil || !slices.Equal(timedOut, []string{"b"}) {
			t.Errorf("reports were %v and %v, expected [] and [b]", delayed, timedOut)
		}
	})
}

func TestBusyWorkerReportsOnlyALinkThatNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		go ReportLinks(t.Context(), cluster, FailedLinks)
		// These are round trips of one overloaded worker to healthy coordinators.
		faults := map[string]linkFault{"a": {delay: 900 * time.Millisecond}, "b": {delay: 4400 * time.Millisecond}}
		faults["c"] = linkFault{delay: 2100 * time.Millisecond}
		cluster.getReportAfterFaults(faults)
		time.Sleep(time.Minute)
		cluster.mutex.Lock()
		if cluster.reportedCount != 0 {
			t.Errorf("%d reports named a coordinator, expected none", cluster.reportedCount)
		}
		faults["b"] = linkFault{delay: time.Hour}
		cluster.mutex.Unlock()
		time.Sleep(15 * time.Second)
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		if !slices.Equal(cluster.lastReport, []string{"b"}) {
			t.Errorf("the report is %v, expected [b]", cluster.lastReport)
		}
	})
}

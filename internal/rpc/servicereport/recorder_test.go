package servicereport

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestRecorderScoresOnlyFirstAttempts(t *testing.T) {
	var recorder Recorder
	for _, read := range []Read{
		{Result: Served, IsCustomer: true, RequestedBytes: 1, VerifiedBytes: 1},
		{Result: Unserved, RequestedBytes: 10},
		{Result: Refused, IsBackground: true, RequestedBytes: 5},
		{Result: Busy, IsBackground: true, RequestedBytes: 100},
		{Result: Served, IsRetry: true, RequestedBytes: 10, VerifiedBytes: 10},
		{Result: Unserved, IsRetry: true, RequestedBytes: 100},
		{Result: Abandoned, RequestedBytes: 2000, VerifiedBytes: 1000},
		{Result: Abandoned, IsUrgent: true, RequestedBytes: 3000},
	} {
		recorder.RecordRead(7, read)
	}
	recorder.RecordRead(8, Read{Result: Abandoned, RequestedBytes: 1})
	expected := &auditpb.NodeReads{
		Alias: 7, ServedCount: 1, UnservedCount: 2, BusyCount: 1, RefusedCount: 1, RefusedBytes: 5,
		ServedBytes: 1, UnservedBytes: 115, CustomerBytes: 1, OtherBytes: 1010,
		UnservedBackgroundCount: 1, UnservedBackgroundBytes: 100, UrgentBytes: 3000,
	}
	if actual := recorder.TakeSums(); len(actual) != 1 || !proto.Equal(actual[0], expected) {
		t.Fatalf("sums are %v, expected %v", actual, expected)
	}
	if actual := recorder.TakeSums(); len(actual) != 0 {
		t.Fatalf("the second TakeSums returned %v, expected nothing", actual)
	}
}

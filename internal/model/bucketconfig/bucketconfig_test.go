package bucketconfig

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	governance = pb.RetentionMode_RETENTION_MODE_GOVERNANCE
	compliance = pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	enabled    = pb.Versioning_VERSIONING_ENABLED
	suspended  = pb.Versioning_VERSIONING_SUSPENDED
)

func TestMergeKeepsVersioningAndObjectLock(t *testing.T) {
	type configuration = pb.BucketConfiguration
	lock := &pb.ObjectLock{DefaultMode: compliance, DefaultDays: 1}
	for _, test := range []struct{ older, newer, expected *configuration }{
		{nil, &configuration{Revision: 2}, &configuration{Revision: 2}},
		{&configuration{Versioning: enabled}, &configuration{Revision: 2}, &configuration{Revision: 2, Versioning: enabled}},
		{
			&configuration{Versioning: enabled}, &configuration{Revision: 2, Versioning: suspended},
			&configuration{Revision: 2, Versioning: suspended},
		},
		{
			&configuration{Versioning: enabled, ObjectLock: lock}, &configuration{Revision: 2, Versioning: suspended},
			&configuration{Revision: 2, Versioning: enabled, ObjectLock: lock},
		},
		{
			&configuration{Versioning: enabled, ObjectLock: lock}, &configuration{Revision: 2, Versioning: enabled, ObjectLock: &pb.ObjectLock{}},
			&configuration{Revision: 2, Versioning: enabled, ObjectLock: &pb.ObjectLock{}},
		},
	} {
		for _, merged := range []*configuration{Merge(test.older, test.newer), Merge(test.newer, test.older)} {
			if !proto.Equal(merged, test.expected) || !IsCovered(merged, test.older) || !IsCovered(merged, test.newer) {
				t.Errorf("the merge of %v and %v is %v, expected %v, which covers both", test.older, test.newer, merged, test.expected)
			}
		}
	}
}

func TestCommonLockPromisesNoMoreThanEitherLock(t *testing.T) {
	twoYears := &pb.ObjectLock{DefaultMode: compliance, DefaultYears: 2}
	for _, test := range []struct{ other, expected *pb.ObjectLock }{
		{nil, nil},
		{&pb.ObjectLock{}, &pb.ObjectLock{}},
		{&pb.ObjectLock{DefaultMode: governance, DefaultYears: 9}, &pb.ObjectLock{DefaultMode: governance, DefaultYears: 2}},
		{&pb.ObjectLock{DefaultMode: compliance, DefaultDays: 9}, &pb.ObjectLock{DefaultMode: compliance, DefaultDays: 9}},
		{&pb.ObjectLock{DefaultMode: compliance, DefaultDays: 999}, &pb.ObjectLock{DefaultMode: compliance, DefaultDays: 730}},
	} {
		if common := GetCommonLock(twoYears, test.other); !proto.Equal(common, test.expected) {
			t.Errorf("the common lock of %v and %v is %v, expected %v", twoYears, test.other, common, test.expected)
		}
	}
}

package metadata

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const modelSegmentSize = objectlimit.MinPartSize

var modelKeys = []string{"a", "a\x00", "a/", "a/b", "a/b/c", "a/é", "a0", "b//", "b/\U0010ffff", "\U0010ffff"}

// sentMutation is a mutation that the model may deliver late or repeatedly.
type sentMutation struct {
	mutation *shardpb.Mutation
	// applyToModel performs the first delivery and returns its expected error.
	applyToModel func() error

	isDelivered bool
	result      *shardpb.Result
	err         error
}

// objectModel maps each key to its segments, and checks a shard against that map.
type objectModel struct {
	*testShard
	random  *rand.Rand
	objects map[string][]ids.SegmentID
	sent    []*sentMutation
}

func (model *objectModel) deliver(sent *sentMutation) {
	model.t.Helper()
	result, err := model.propose(sent.mutation)
	switch {
	case model.GetTime() > clustertime.Time(sent.mutation.GetDeadline()):
		model.expectError(err, objecterror.ErrTicketExpired)
	case !sent.isDelivered:
		sent.isDelivered, sent.result, sent.err = true, result, sent.applyToModel()
		model.expectError(err, sent.err)
	case !errors.Is(err, sent.err) || !proto.Equal(result, sent.result):
		model.t.Fatalf("repetition returned %v and %v, expected %v and %v", result, err, sent.result, sent.err)
	}
}

// send delivers mutation now, or leaves it for a later replay.
func (model *objectModel) send(mutation *shardpb.Mutation, applyToModel func() error) {
	sent := &sentMutation{mutation: mutation, applyToModel: applyToModel}
	model.sent = append(model.sent, sent)
	if model.random.IntN(4) > 0 {
		model.deliver(sent)
	}
}

func (model *objectModel) sendPut(key string) {
	var mutation *shardpb.Mutation
	var segments []ids.SegmentID
	switch model.random.IntN(3) {
	case 0:
		mutation = model.newPut(key, nil)
	case 1:
		mutation = model.newPut(key, &shardpb.NewContent{Record: model.encodeRecord(modelSegmentSize, 80)})
		segments = []ids.SegmentID{ids.SegmentID(mutation.GetId())}
	default:
		var content *shardpb.NewContent
		content, segments = model.createStream(1+model.random.IntN(3), modelSegmentSize)
		mutation = model.newPut(key, content)
	}
	conditions := []*metadatapb.Conditions{nil, nil, {IfNoneMatch: "*"}, {IfMatch: "*"}, {IfMatch: "other"}}[model.random.IntN(5)]
	mutation.GetCommitObject().Conditions = conditions
	model.send(mutation, func() error {
		switch _, exists := model.objects[key]; {
		case !exists && conditions.GetIfMatch() != "":
			return objecterror.ErrObjectNotFound
		case exists && (conditions.GetIfNoneMatch() != "" || conditions.GetIfMatch() == "other"):
			return objecterror.ErrPreconditionFailed
		}
		model.objects[key] = segments
		return nil
	})
}

// sendMultipart uploads parts, some twice, and completes a subset of them.
func (model *objectModel) sendMultipart(key string) {
	uploadID := model.createUpload(key)
	parts := map[uint32][]ids.SegmentID{}
	for range 1 + model.random.IntN(6) {
		number := 1 + 3*model.random.Uint32N(5)
		var content *shardpb.NewContent
		content, parts[number] = model.createStream(1+model.random.IntN(2), modelSegmentSize)
		model.expectMutation(model.newPart(key, uploadID, number, content), nil)
	}
	numbers := slices.Sorted(maps.Keys(parts))
	numbers = numbers[model.random.IntN(len(numbers)):]
	model.send(model.newCompletion(key, uploadID, numbers...), func() error {
		model.objects[key] = nil
		for _, number := range numbers {
			model.objects[key] = append(model.objects[key], parts[number]...)
		}
		return nil
	})
}

func (model *objectModel) checkObject(key string) {
	object, err := ReadVersion(model.CloneStore(), testBucket, key, "")
	segments, exists := model.objects[key]
	if !exists {
		model.expectError(err, objecterror.ErrObjectNotFound)
		return
	}
	model.expectError(err, nil)
	var visited []ids.SegmentID
	model.expectError(object.VisitSegments(func(view record.View) error {
		visited = append(visited, view.GetID())
		return nil
	}), nil)
	if !slices.Equal(visited, segments) || object.Info.GetSize() != uint64(len(segments))*modelSegmentSize {
		model.t.Fatalf("key %q has %d bytes in %v, expected %v", key, object.Info.GetSize(), visited, segments)
	}
	for index, id := range segments {
		start := uint64(index) * modelSegmentSize
		for _, offset := range []uint64{start, start + modelSegmentSize - 1} {
			if view, found, err := object.FindSegment(offset); err != nil || view.GetID() != id || found != start {
				model.t.Fatalf("FindSegment(%d) returned %s at %d and %v, expected %s at %d",
					offset, view.GetID(), found, err, id, start)
			}
		}
	}
}

func (model *objectModel) checkListing() {
	pick := func(values ...string) string { return values[model.random.IntN(len(values))] }
	query := ListQuery{
		Bucket:     testBucket,
		Prefix:     pick("", "a", "a/", "b/"),
		Delimiter:  pick("", "/", "b/"),
		StartAfter: pick("", pick(modelKeys...)),
		Limit:      1 + model.random.IntN(5),
	}
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(model.objects)) {
		rest, hasPrefix := strings.CutPrefix(key, query.Prefix)
		if directory, _, isGrouped := strings.Cut(rest, query.Delimiter); isGrouped && query.Delimiter != "" {
			key = query.Prefix + directory + query.Delimiter
		}
		if hasPrefix && key > query.StartAfter && !slices.Contains(expected, key) {
			expected = append(expected, key)
		}
	}
	page, err := ListObjects(model.CloneStore(), query)
	model.expectError(err, nil)
	actual := page.GetCommonPrefixes()
	for _, object := range page.GetObjects() {
		actual = append(actual, object.GetKey())
	}
	slices.Sort(actual)
	if !slices.Equal(actual, expected[:min(len(expected), query.Limit)]) ||
		page.GetIsTruncated() != (len(expected) > query.Limit) {
		model.t.Fatalf("query %#v returned %q (truncated: %t), expected the start of %q",
			query, actual, page.GetIsTruncated(), expected)
	}
}

func (model *objectModel) runStep() {
	key := modelKeys[model.random.IntN(len(modelKeys))]
	switch choice := model.random.IntN(20); {
	case choice < 6:
		model.sendPut(key)
	case choice < 8:
		model.sendMultipart(key)
	case choice < 11:
		model.send(model.newDelete(key), func() error { delete(model.objects, key); return nil })
	case choice < 17 && len(model.sent) > 0:
		sent := model.sent[len(model.sent)-1-model.random.IntN(min(len(model.sent), 20))]
		model.deliver(sent)
		key = sent.mutation.GetKey()
	case choice == 17:
		model.Reload(NewStateMachine(StateMachineConfig{}))
	default:
		model.sweepAfter([]time.Duration{0, ticketTTL / 3, ticketTTL / 3, 2 * idleTimeout}[model.random.IntN(4)])
	}
	model.checkObject(key)
	model.checkListing()
}

func TestDelayedAndReplayedWritesMatchTheModel(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			model := &objectModel{
				testShard: newTestShard(t),
				random:    rand.New(rand.NewPCG(seed, 0)),
				objects:   map[string][]ids.SegmentID{},
			}
			for range 300 {
				model.runStep()
			}
			model.sweepAfter(2 * idleTimeout)
			actual := model.countRows(tableSegment)
			expected := len(slices.Concat(slices.Collect(maps.Values(model.objects))...))
			if actual != expected {
				t.Fatalf("the shard has %d segments, expected the %d of its objects", actual, expected)
			}
			for _, key := range modelKeys {
				model.checkObject(key)
				model.expectMutation(model.newDelete(key), nil)
			}
			model.sweepAfter(maxRetentionPeriod)
			model.expectNoDataRows()
		})
	}
}

package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// changeCallsPerCoordinator concurrent pages carry 2,000 writes a second from one coordinator at a round trip of 1 s.
const changeCallsPerCoordinator = 4

// ChangeRange asks for the rows that a group's entries after a position have written.
type ChangeRange struct {
	// After is advanced by ChangeFetcher.FetchChanges.
	After        *pb.ViewPosition
	ThroughIndex uint64
	// Source names the coordinator to ask first. It has applied ThroughIndex.
	Source string
}

// ChangeFetcher reads the change buffers of coordinators.
type ChangeFetcher struct {
	// Coordinators is keyed by name, and has connections with the admin role.
	Coordinators map[string]grpc.ClientConnInterface
	// Timeout bounds each call, which transfers about changePageBytes. A call continues for up to cutTimeoutFactor times
	// that while LeadsAnyGroup holds, because the slow start of a new connection takes several round trips.
	Timeout time.Duration
	// LeadsAnyGroup may be nil.
	LeadsAnyGroup func(name string) bool
	// Store receives the rows of a group in order, as kv.AppendChange encodes them. Its calls do not overlap.
	Store func(group ids.GroupID, rows []byte) error

	mutex      sync.Mutex
	storeError error
}

// FetchChanges passes ranges to Store. It returns the groups whose next entries no coordinator that answers has in
// its buffer. If the error is nil, all other ranges are complete.
func (fetcher *ChangeFetcher) FetchChanges(ctx context.Context, ranges []ChangeRange) (lostGroups []ids.GroupID, err error) {
	type sequenceKey struct {
		source string
		index  int
	}
	sequences := map[sequenceKey][]ChangeRange{}
	rangeCounts := map[string]int{}
	for _, requested := range ranges {
		key := sequenceKey{requested.Source, rangeCounts[requested.Source] % changeCallsPerCoordinator}
		rangeCounts[requested.Source]++
		sequences[key] = append(sequences[key], requested)
	}
	var fetches sync.WaitGroup
	for key, sourceRanges := range sequences {
		fetches.Go(func() {
			sourceLostGroups, sourceError := fetcher.fetchFromAny(ctx, key.source, sourceRanges)
			fetcher.mutex.Lock()
			defer fetcher.mutex.Unlock()
			lostGroups = append(lostGroups, sourceLostGroups...)
			err = errors.Join(err, sourceError)
		})
	}
	fetches.Wait()
	if fetcher.storeError != nil {
		return nil, fetcher.storeError
	}
	return lostGroups, err
}

// fetchFromAny asks the other coordinators for the entries from before source's last restart or snapshot.
func (fetcher *ChangeFetcher) fetchFromAny(ctx context.Context, source string, ranges []ChangeRange) ([]ids.GroupID, error) {
	lostGroups, err := fetcher.fetchFrom(ctx, source, ranges)
	if err != nil || len(lostGroups) == 0 {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(fetcher.Coordinators)) {
		if name != source {
			_, _ = fetcher.fetchFrom(ctx, name, ranges) // The last call reports what remains.
		}
	}
	return fetcher.fetchFrom(ctx, source, ranges)
}

// fetchFrom repeats the call while it makes progress, and returns the groups that remain incomplete.
func (fetcher *ChangeFetcher) fetchFrom(ctx context.Context, name string, ranges []ChangeRange) ([]ids.GroupID, error) {
	// fragments has the start of each group's next entry.
	fragments := map[uint32][]byte{}
	for {
		request := &pb.ReadChangesRequest{}
		var incompleteGroups []ids.GroupID
		for _, requested := range ranges {
			if requested.After.Index < requested.ThroughIndex {
				request.Ranges = append(request.Ranges, &pb.ChangeRange{
					After: requested.After, ThroughIndex: requested.ThroughIndex, EntryOffset: new(uint64(len(fragments[requested.After.Group]))),
				})
				incompleteGroups = append(incompleteGroups, ids.GroupID(requested.After.Group))
			}
		}
		if len(incompleteGroups) == 0 {
			return nil, nil
		}
		response, err := fetcher.readPage(ctx, name, request)
		if err == nil {
			err = fetcher.storeChanges(request.Ranges, joinFragments(fragments, response.Changes))
		}
		if err != nil {
			return nil, fmt.Errorf("read the changes of coordinator %s: %w", name, err)
		}
		if len(response.Changes) == 0 {
			return incompleteGroups, nil
		}
	}
}

func (fetcher *ChangeFetcher) readPage(ctx context.Context, name string, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeoutFactor*fetcher.Timeout)
	defer cancel()
	var response *pb.ReadChangesResponse
	err := runUntilDeadline(ctx, fetcher.LeadsAnyGroup, name, time.Now().Add(fetcher.Timeout), func(ctx context.Context) (err error) {
		response, err = pb.NewCoordinatorAdminClient(fetcher.Coordinators[name]).ReadChanges(ctx, request)
		return err
	})
	return response, err
}

// joinFragments adds the fragments in received to fragments, and returns the complete entries.
func joinFragments(fragments map[uint32][]byte, received []*pb.GroupChanges) (complete []*pb.GroupChanges) {
	for _, changes := range received {
		if earlier, hasEarlier := fragments[changes.Group]; hasEarlier {
			changes.Rows = append(earlier, changes.Rows...)
			delete(fragments, changes.Group)
		}
		if changes.IsFragment {
			fragments[changes.Group] = changes.Rows
		} else {
			complete = append(complete, changes)
		}
	}
	return complete
}

// storeRows passes rows to Store in parts that exceed changePageBytes by at most one row.
func (fetcher *ChangeFetcher) storeRows(group ids.GroupID, rows []byte) error {
	for len(rows) > 0 {
		remainder := rows
		for len(remainder) > 0 && len(rows)-len(remainder) < changePageBytes {
			var err error
			if _, remainder, err = kv.ParseChange(remainder); err != nil {
				return fmt.Errorf("changes of group %s: %w", group, err)
			}
		}
		if err := fetcher.Store(group, rows[:len(rows)-len(remainder)]); err != nil {
			return err
		}
		rows = remainder
	}
	return nil
}

func (fetcher *ChangeFetcher) storeChanges(ranges []*pb.ChangeRange, received []*pb.GroupChanges) error {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	for _, changes := range received {
		index := slices.IndexFunc(ranges, func(requested *pb.ChangeRange) bool { return requested.After.Group == changes.Group })
		if index < 0 || changes.ThroughIndex <= ranges[index].After.Index || changes.ThroughIndex > ranges[index].ThroughIndex {
			return fmt.Errorf("index %d of group %d is in no requested range", changes.ThroughIndex, changes.Group)
		}
		if fetcher.storeError == nil {
			fetcher.storeError = fetcher.storeRows(ids.GroupID(changes.Group), changes.Rows)
		}
		if fetcher.storeError != nil {
			return fetcher.storeError
		}
		ranges[index].After.Index = changes.ThroughIndex
	}
	return nil
}

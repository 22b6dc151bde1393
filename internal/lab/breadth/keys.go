package breadth

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
)

const (
	keyPrefix           = "keys/"
	keysPerDirectory    = 100
	creationConcurrency = 512
)

// keyGroup is the keys that one interface deletes. Both lists are in ascending order.
type keyGroup struct {
	prefix            string
	keys, directories []string
}

func newKeyGroup(groupIndex, keyCount int) keyGroup {
	group := keyGroup{prefix: fmt.Sprintf("%s%d/", keyPrefix, groupIndex)}
	for index := range keyCount {
		if index%keysPerDirectory == 0 {
			group.directories = append(group.directories, fmt.Sprintf("%s%07d/", group.prefix, index/keysPerDirectory))
		}
		group.keys = append(
			group.keys, fmt.Sprintf("%s%02d", group.directories[len(group.directories)-1], index%keysPerDirectory),
		)
	}
	return group
}

// checkListing requires a listing to return exactly expected.
func checkListing(ctx context.Context, via access, prefix, delimiter string, expected []string) error {
	actual := make([]string, 0, len(expected))
	if err := via.listNames(ctx, prefix, delimiter, func(name string) { actual = append(actual, name) }); err != nil {
		return err
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("listing of %q with delimiter %q has %d names, which differ from the %d expected",
			prefix, delimiter, len(actual), len(expected))
	}
	return nil
}

// measureKeys creates empty objects, lists all of them through each interface, and
// deletes an equal part through each.
func (run *benchmark) measureKeys(ctx context.Context) error {
	var groups []keyGroup
	var keys []string
	directoryCount := 0
	for index := range run.Interfaces {
		group := newKeyGroup(index, (run.KeyCount+index)/len(run.Interfaces))
		groups = append(groups, group)
		keys = append(keys, group.keys...)
		directoryCount += len(group.directories)
	}
	err := run.measureRow(Row{Interface: "client", Operation: "create-empty", Entries: len(keys)}, 1, func(int) error {
		return workload.ForEachIndex(len(keys), creationConcurrency, func(index int) error {
			_, err := run.bed.Client.Put(ctx, testbed.Bucket, keys[index], bytes.NewReader(nil), 0, client.PutOptions{})
			return err
		})
	})
	if err != nil {
		return err
	}
	for _, name := range run.Interfaces {
		if err := run.measureRow(Row{Interface: name, Operation: "list", Entries: len(keys)}, 1, func(int) error {
			return checkListing(ctx, run.accesses[name], keyPrefix, "", keys)
		}); err != nil {
			return err
		}
		err := run.measureRow(
			Row{Interface: name, Operation: "list-delimiter", Entries: directoryCount},
			1,
			func(int) error {
				return workload.ForEachIndex(len(groups), 1, func(index int) error {
					return checkListing(ctx, run.accesses[name], groups[index].prefix, "/", groups[index].directories)
				})
			},
		)
		if err != nil {
			return err
		}
	}
	for index, name := range run.Interfaces {
		err := run.measureRow(
			Row{Interface: name, Operation: "delete", Entries: len(groups[index].keys)},
			1,
			func(int) error {
				return run.accesses[name].deletePrefix(ctx, groups[index].prefix)
			},
		)
		if err != nil {
			return err
		}
	}
	return run.measureRow(Row{Interface: "client", Operation: "list-after-delete"}, 1, func(int) error {
		return checkListing(ctx, clientAccess{run.bed.Client}, keyPrefix, "", nil)
	})
}

package workload

import (
	"context"
	"fmt"
	"net/url"
	"slices"
)

// listedKeyCount consecutive keys differ only in their last digit.
const listedKeyCount = 10

// Lister is the part of *s3client.Client that lists.
type Lister interface {
	ListPage(ctx context.Context, bucket string, query url.Values) ([]string, error)
}

// List lists the keys around index. Each must be present or absent as Get would allow.
func (objects *Objects) List(ctx context.Context, store Lister, index int) error {
	firstIndex := index - index%listedKeyCount
	oldestVersions := make([]int, min(listedKeyCount, objects.CountKeys()-firstIndex))
	for offset := range oldestVersions {
		oldestVersions[offset] = objects.getState(firstIndex + offset).acknowledgedVersion
	}
	firstKey := formatKey(firstIndex)
	keys, err := store.ListPage(ctx, objects.bucket, url.Values{"prefix": {firstKey[:len(firstKey)-1]}})
	if err != nil {
		return err
	}
	for offset, oldestVersion := range oldestVersions {
		key := formatKey(firstIndex + offset)
		state := objects.getState(firstIndex + offset)
		isListed := slices.Contains(keys, key)
		allowedVersions := slices.Clone(state.failedVersions)
		for version := oldestVersion; version <= state.startedVersion; version++ {
			allowedVersions = append(allowedVersions, version)
		}
		matchesVersion := func(version int) bool {
			return isListed == (version != 0 && !slices.Contains(state.deleteVersions, version))
		}
		if !slices.ContainsFunc(allowedVersions, matchesVersion) {
			return fmt.Errorf("list %s (found: %t), expected version %d to %d: %w",
				key, isListed, oldestVersion, state.startedVersion, ErrWrongAnswer)
		}
	}
	return nil
}

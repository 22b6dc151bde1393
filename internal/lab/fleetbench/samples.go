package fleetbench

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/lab/measure"
)

// sampleFile is the content of a samples file. Columns of small integers compress to
// about 5 bytes a request, so that millions of requests can be collected from the hosts.
type sampleFile struct {
	WrongAnswerCount int64
	// GapMilliseconds is the time since the previous request, or since 1970 for the first.
	GapMilliseconds, LatencyMicroseconds []int64
	IsWrite, HasFailed                   []bool
}

func saveSamples(path string, samples measure.Samples, wrongAnswerCount int64) error {
	content := sampleFile{WrongAnswerCount: wrongAnswerCount}
	var previousMilliseconds int64
	for _, sample := range slices.SortedFunc(slices.Values(samples), func(a, b measure.Sample) int { return a.ScheduledAt.Compare(b.ScheduledAt) }) {
		content.GapMilliseconds = append(content.GapMilliseconds, sample.ScheduledAt.UnixMilli()-previousMilliseconds)
		content.LatencyMicroseconds = append(content.LatencyMicroseconds, sample.Latency.Microseconds())
		content.IsWrite, content.HasFailed = append(content.IsWrite, sample.IsWrite), append(
			content.HasFailed, sample.HasFailed,
		)
		previousMilliseconds = sample.ScheduledAt.UnixMilli()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(content), compressor.Close(), file.Close())
}

func loadSamples(path string) (samples measure.Samples, wrongAnswerCount int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	var content sampleFile
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&content)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("parse samples file %s: %w", path, err)
	}
	if count := len(
		content.GapMilliseconds,
	); len(content.LatencyMicroseconds) != count || len(content.IsWrite) != count ||
		len(content.HasFailed) != count {
		return nil, 0, fmt.Errorf("samples file %s has columns of different lengths, expected %d rows in each",
			path, count)
	}
	var milliseconds int64
	for index, gap := range content.GapMilliseconds {
		milliseconds += gap
		samples = append(samples, measure.Sample{
			ScheduledAt: time.UnixMilli(milliseconds),
			Latency:     time.Duration(content.LatencyMicroseconds[index]) * time.Microsecond,
			IsWrite:     content.IsWrite[index],
			HasFailed:   content.HasFailed[index],
		})
	}
	return samples, content.WrongAnswerCount, nil
}

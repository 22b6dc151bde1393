package objects

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/client"
)

type entryType string

const (
	bucketEntry       entryType = "bucket"
	prefixEntry       entryType = "prefix"
	objectEntry       entryType = "object"
	deleteMarkerEntry entryType = "delete_marker"
)

// entry is one line of ls, and one element of its JSON array.
type entry struct {
	Type entryType `json:"type"`
	// Name is the bucket name, the common prefix or the whole key.
	Name       string    `json:"name"`
	Size       int64     `json:"size"`
	ModifiedAt time.Time `json:"modified_at,omitzero"`
	ETag       string    `json:"etag,omitempty"`
	// These are set with --versions.
	VersionID string `json:"version_id,omitempty"`
	IsLatest  *bool  `json:"is_latest,omitempty"`
}

func newListCommand() *cobra.Command {
	var isRecursive, includesVersions, isJSON bool
	command := &cobra.Command{
		Use:   "ls [-r] [nimbara://BUCKET[/PREFIX]]",
		Short: "List buckets, or the objects whose keys start with PREFIX",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var prefix remotePath
			if len(arguments) == 1 && arguments[0] != scheme {
				if prefix, err = parseRemotePath(arguments[0]); err != nil {
					return err
				}
			}
			printer := &entryPrinter{output: bufio.NewWriter(command.OutOrStdout()), isJSON: isJSON}
			return withClient(command.Context(), func(cluster *client.Client) (err error) {
				if prefix.bucket == "" {
					err = listBuckets(command.Context(), cluster, printer)
				} else {
					err = listObjects(command.Context(), cluster, prefix, isRecursive, includesVersions, printer)
				}
				if err != nil {
					return err
				}
				return printer.finish()
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "list every key instead of grouping keys by /")
	command.Flags().BoolVar(&includesVersions, "versions", false, "list all versions and delete markers, newest first")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON array")
	return command
}

func listBuckets(ctx context.Context, cluster *client.Client, printer *entryPrinter) error {
	buckets, err := cluster.ListBuckets(ctx)
	if err != nil {
		return err
	}
	var entries []entry
	for _, bucket := range buckets {
		entries = append(entries, entry{Type: bucketEntry, Name: bucket.Name, ModifiedAt: bucket.CreatedAt})
	}
	return printer.printEntries(entries)
}

func listObjects(
	ctx context.Context, cluster *client.Client, prefix remotePath, isRecursive, includesVersions bool,
	printer *entryPrinter,
) error {
	options := client.ListOptions{Prefix: prefix.key, Delimiter: "/"}
	if isRecursive {
		options.Delimiter = ""
	}
	for page, err := range listPages(ctx, cluster, prefix.bucket, options, includesVersions) {
		if err != nil {
			return err
		}
		var entries []entry
		for _, name := range page.CommonPrefixes {
			entries = append(entries, entry{Type: prefixEntry, Name: name})
		}
		for _, object := range page.Objects {
			entries = append(entries, newObjectEntry(object, includesVersions))
		}
		slices.SortStableFunc(entries, func(left, right entry) int { return strings.Compare(left.Name, right.Name) })
		if err := printer.printEntries(entries); err != nil {
			return err
		}
	}
	return nil
}

func newObjectEntry(object client.Object, includesVersion bool) entry {
	listed := entry{
		Type: objectEntry, Name: object.Key, Size: object.Size, ModifiedAt: object.ModifiedAt, ETag: object.ETag,
	}
	if object.IsDeleteMarker {
		listed.Type = deleteMarkerEntry
	}
	if includesVersion {
		listed.VersionID = object.VersionID
		listed.IsLatest = new(!object.IsNoncurrent)
	}
	return listed
}

// entryPrinter streams a listing of any length. Write errors are reported by
// output.Flush.
type entryPrinter struct {
	output     *bufio.Writer
	isJSON     bool
	entryCount int
}

func (printer *entryPrinter) printEntries(entries []entry) error {
	for _, listed := range entries {
		if !printer.isJSON {
			fmt.Fprintln(printer.output, listed.formatLine())
			continue
		}
		encoded, err := json.Marshal(listed)
		if err != nil {
			return errors.Join(err, printer.output.Flush())
		}
		separator := ","
		if printer.entryCount == 0 {
			separator = "["
		}
		fmt.Fprintf(printer.output, "%s\n  %s", separator, encoded)
		printer.entryCount++
	}
	return printer.output.Flush()
}

func (printer *entryPrinter) finish() error {
	if printer.isJSON && printer.entryCount == 0 {
		fmt.Fprintln(printer.output, "[]")
	} else if printer.isJSON {
		fmt.Fprintln(printer.output, "\n]")
	}
	return printer.output.Flush()
}

func (listed entry) formatLine() string {
	name := quoteIfUnprintable(listed.Name)
	if listed.VersionID != "" {
		name = fmt.Sprintf("%-32s  %s", listed.VersionID, name)
	}
	modifiedAt := listed.ModifiedAt.Local().Format(time.DateTime)
	switch listed.Type {
	case bucketEntry:
		return fmt.Sprintf("%s  %s", modifiedAt, name)
	case prefixEntry:
		return fmt.Sprintf("%19s  %13s  %s", "", "PREFIX", name)
	case deleteMarkerEntry:
		return fmt.Sprintf("%s  %13s  %s", modifiedAt, "DELETE_MARKER", name)
	default:
		return fmt.Sprintf("%s  %13d  %s", modifiedAt, listed.Size, name)
	}
}
